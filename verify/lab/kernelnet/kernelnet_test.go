//go:build etcd

// These tests need root and nftables. scripts/test provides them, and sets the tag.

package kernelnet

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

var a, b = netip.MustParseAddr("127.7.0.1"), netip.MustParseAddr("127.7.0.2")

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newNetwork(t *testing.T, rtoMin time.Duration) *Network {
	t.Helper()
	n, err := New([]netip.Addr{a, b}, rtoMin)
	must(t, err)
	t.Cleanup(n.Close)
	return n
}

func TestTCPTravelsInEthernetSizedPackets(t *testing.T) {
	n := newNetwork(t, 0)
	var listener net.Listener
	must(t, n.Do(func() (err error) {
		listener, err = net.Listen("tcp", b.String()+":0")
		return err
	}))
	defer listener.Close()
	out, err := DialerFrom(WithHost(WithNetwork(t.Context(), n), a))(t.Context(), listener.Addr().String())
	must(t, err)
	in, err := listener.Accept()
	must(t, err)
	defer in.Close()

	const size = 1 << 20
	go func() {
		_, _ = out.Write(make([]byte, size)) // a failure shows as a short count
		_ = out.Close()
	}()
	_, err = io.CopyN(io.Discard, in, size)
	must(t, err)
	packets, bytes, err := n.Sent()
	if err != nil || packets < size/1448 || bytes < size {
		t.Errorf("%d packets carried %d bytes, %v", packets, bytes, err)
	}
}

func TestLossIsByDirection(t *testing.T) {
	n := newNetwork(t, 0)
	sockets := map[netip.Addr]*net.UDPConn{}
	for _, host := range []netip.Addr{a, b} {
		must(t, n.Do(func() (err error) {
			sockets[host], err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, 9)))
			return err
		}))
		defer sockets[host].Close()
	}
	const sent = 200 // fewer than a socket's buffer holds
	arrivals := func(from, to netip.Addr) (count int) {
		for range sent {
			_, err := sockets[from].WriteToUDPAddrPort([]byte{0}, netip.AddrPortFrom(to, 9))
			must(t, err)
		}
		for ; ; count++ {
			must(t, sockets[to].SetReadDeadline(time.Now().Add(300*time.Millisecond)))
			if _, err := sockets[to].Read(make([]byte, 1)); err != nil {
				return count
			}
		}
	}
	must(t, n.Set([]Link{{a, b, 0.5}}))
	if there, back := arrivals(a, b), arrivals(b, a); there < 50 || there > 150 || back != sent {
		t.Errorf("of %d, %d arrived through half loss and %d through none", sent, there, back)
	}
	must(t, n.Set([]Link{{b, a, 1}}))
	if there, back := arrivals(a, b), arrivals(b, a); there != sent || back != 0 {
		t.Errorf("of %d, %d arrived through no loss and %d through a cut", sent, there, back)
	}
	if packets, _, err := n.Sent(); packets != 4*sent {
		t.Errorf("%d packets were counted, %v", packets, err)
	}
}
