package transport

import (
	"net"
	"testing"
	"time"
)

func listeningSocket(t *testing.T) *socket {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	s, err := newSocket(conn)
	if err != nil {
		t.Fatal(err)
	}
	s.listen(true)
	return s
}

func TestAWatcherThatHangsHoldsUpNeitherItsSuccessorNorClose(t *testing.T) {
	s := listeningSocket(t)
	hung := make(chan struct{})
	s.watch(func() bool {
		hung <- struct{}{}
		<-t.Context().Done()
		return false
	})
	<-hung
	watchAndClose(t, s, func() {})
}

func TestASocketIsStillReadWhileThereIsNoDescriptorToWatchItBy(t *testing.T) {
	s := listeningSocket(t)
	bell := s.bellFD
	s.bellFD = 1 << 30 // to copy it fails, as at the process's limit
	watchAndClose(t, s, func() {
		s.watching.Lock()
		defer s.watching.Unlock()
		s.bellFD = bell
	})
}

func watchAndClose(t *testing.T, s *socket, halfway func()) {
	read := make(chan int, 64)
	s.watch(func() bool {
		read <- len(s.read())
		return true
	})
	for i := range 20 { // each may come before, during or after the last call
		if i == 10 {
			halfway()
		}
		s.WritePackets([]Packet{{s.addr, []byte("x")}})
		for got := 0; got == 0; {
			select {
			case got = <-read:
			case <-time.After(time.Minute):
				t.Fatal("a packet woke nobody")
			}
		}
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
}
