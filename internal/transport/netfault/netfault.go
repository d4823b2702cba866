// Package netfault gives one lab process a faulty network and wall clock.
//
// Every lab process has a loopback address of its own, so a link is a pair of
// addresses. Faults are applied by the sender, to real packets, below the
// transport's encryption and loss recovery. A packet for a TCP connection meets the same faults
// before it is framed, so TCP is no way round them.
package netfault

import (
	"context"
	"github.com/keelwright/keelwright/internal/knob"
	"hash/fnv"
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/fewmap"
	"github.com/keelwright/keelwright/internal/transport"
)

// A Network is one process's view of the network. It is safe for concurrent use.
type Network struct {
	ip   netip.Addr
	seed uint64
	born time.Time // slots of loss count from then

	packets, bytes atomic.Uint64
	clockOffset    atomic.Int64

	mu       sync.Mutex
	fallback Conditions
	byIP     map[netip.Addr]Conditions
	links    fewmap.Map[netip.Addr, *Link]
}

// New returns a perfect network for the process at ip. All processes may share
// a seed: each link draws from a stream of its own.
func New(ip netip.Addr, seed uint64) *Network {
	return &Network{ip: ip, seed: seed, born: time.Now()}
}

// Env returns the seams to pass to transport.WithEnv. Sockets are bound to the
// process's address, whatever host they ask for.
func (n *Network) Env() transport.Env {
	return transport.Env{
		ListenUDP: n.listen,
		DialTCP: func(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
			return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: n.ip.AsSlice()}}).DialContext(ctx, "tcp", to.String())
		},
		Intercept: func(socket transport.PacketWriter) transport.PacketWriter {
			return &writer{network: n, socket: socket}
		},
		WallClock: func() time.Time {
			return time.Now().Round(0).Add(time.Duration(n.clockOffset.Load()))
		},
	}
}

// Set replaces the conditions on everything that this process sends: byIP for
// the destinations it names, and fallback for the rest. Packets that are
// already delayed still arrive.
func (n *Network) Set(fallback Conditions, byIP map[netip.Addr]Conditions) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.fallback, n.byIP = fallback, maps.Clone(byIP)
	for ip, link := range n.links.All() {
		link.Conditions = n.conditions(ip)
	}
}

// SetClockOffset puts the wall clock ahead of the true one by d.
func (n *Network) SetClockOffset(d time.Duration) { n.clockOffset.Store(int64(d)) }

// Sent counts the packets and UDP payload bytes sent so far, before any loss.
func (n *Network) Sent() (packets, bytes uint64) { return n.packets.Load(), n.bytes.Load() }

// SentTo counts those of the packets that were for one address.
func (n *Network) SentTo(ip netip.Addr) (packets uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if link := n.links.Get(ip); link != nil {
		packets = link.sent
	}
	return packets
}

func (n *Network) listen(addr string) (*net.UDPConn, error) {
	local, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return nil, err
	}
	return net.ListenUDP("udp", &net.UDPAddr{IP: n.ip.AsSlice(), Port: local.Port})
}

func (n *Network) conditions(to netip.Addr) Conditions {
	if c, ok := n.byIP[to]; ok {
		return c
	}
	return n.fallback
}

// fate counts a packet and appends the delay of each copy that will arrive.
func (n *Network) fate(p transport.Packet, now time.Time, delays []time.Duration) []time.Duration {
	n.packets.Add(1)
	n.bytes.Add(uint64(len(p.Data)))
	to := transport.Plain(p.Addr).Addr()

	n.mu.Lock()
	defer n.mu.Unlock()
	link := n.links.Get(to)
	if link == nil {
		name := fnv.New64a()
		name.Write([]byte(n.ip.String() + ">" + to.String()))
		link = NewLink(n.conditions(to), n.seed, name.Sum64())
		n.links.Set(to, link)
	}
	link.sent++
	if link.NoUDP && !transport.OverTCP(p.Addr) {
		return delays
	}
	if knob.On(knob.NoLoss) {
		return append(delays, 0)
	}
	return link.FateAt(now.Sub(n.born), delays)
}
