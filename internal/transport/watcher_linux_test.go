package transport

import (
	"net"
	"testing"
	"time"
)

func TestAWatcherThatHangsHoldsUpNeitherItsSuccessorNorClose(t *testing.T) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	s, err := newSocket(conn)
	if err != nil {
		t.Fatal(err)
	}
	s.listen(true)
	hung := make(chan struct{})
	s.watch(func() bool {
		hung <- struct{}{}
		<-t.Context().Done()
		return false
	})
	<-hung

	read := make(chan int, 64)
	s.watch(func() bool {
		read <- len(s.read())
		return true
	})
	for range 20 { // each may come before, during or after the last call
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
