//go:build linux

package main

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelwright/keelwright/internal/transport"
)

// What an acceptor pays on one core. journal/thousands-of-processes.md has the measurements.
const (
	readCost, sendCost = 4 * us, 10 * us

	pollInterval = 150 * us
	// A socket holds 16 MiB, and the kernel counts about 2 KiB for a packet.
	socketPackets = 8192
	batchPackets  = 64
)

// A cpu makes an acceptor's work take time. Its one endpoint stands for all the shards of a real link, and is
// as quick as they are together. The state machine runs beside them.
type cpu struct {
	shards     int
	socket     []transport.Packet
	freeAt     time.Duration
	handshakes []time.Duration // when each of their threads is free
	stalled    time.Duration   // the state machine's work since the last turn
}

func newCPU(cores int) *cpu {
	return &cpu{shards: min(max(cores/2, 1), 4), handshakes: make([]time.Duration, transport.HandshakeThreads(cores))}
}

func (c *cpu) enqueue(packet transport.Packet) {
	if len(c.socket) < c.shards*socketPackets {
		c.socket = append(c.socket, packet)
	}
}

// turn reads as much as a [transport.Loop] would, and returns how soon the next is due.
func (c *cpu) turn(p *process) time.Duration {
	batch := c.socket[:min(len(c.socket), max(c.shards*batchPackets, 2*p.node.Endpoint.Sessions()))]
	for _, packet := range batch {
		p.node.Endpoint.Receive(p.clock(), packet.Addr, packet.Data)
	}
	c.socket = c.socket[len(batch):]
	spent := time.Duration(len(batch)) * readCost / time.Duration(c.shards)
	next := p.step(func(to netip.AddrPort, packet []byte) {
		spent += sendCost / time.Duration(c.shards)
		p.emitIn(max(spent, c.stalled), to, packet)
	})
	p.w.tally.link += spent * time.Duration(c.shards)
	p.w.tally.longestTurn = max(p.w.tally.longestTurn, spent)
	if c.freeAt, c.stalled = p.w.now+max(spent, c.stalled, pollInterval), 0; len(c.socket) > 0 {
		return 0
	}
	return next
}

// handshake returns how long a step takes, with its wait for a thread.
func (c *cpu) handshake(now, cost time.Duration) time.Duration {
	thread := &c.handshakes[slices.Index(c.handshakes, slices.Min(c.handshakes))]
	*thread = max(*thread, now) + cost
	return *thread - now
}

func threadTime() time.Duration {
	var t unix.Timespec
	must(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}
