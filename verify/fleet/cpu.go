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

// A cpu makes the work of one shard of an acceptor's link take time.
type cpu struct {
	member *member
	socket []transport.Packet
	freeAt time.Duration
}

func (c *cpu) enqueue(packet transport.Packet) {
	if len(c.socket) < socketPackets {
		c.socket = append(c.socket, packet)
	}
}

// turn reads as much as a [transport.Loop] would, and returns how soon the next is due. The state machine runs beside the
// shards, but none sends or reads more until it has finished what it was given.
func (c *cpu) turn(p *process) time.Duration {
	w := p.w
	batch := c.socket[:min(len(c.socket), max(batchPackets, 2*p.node.Endpoint.Stats().Sessions))]
	for _, packet := range batch {
		p.node.Endpoint.Receive(p.clock(), packet.Addr, packet.Data)
	}
	c.socket = c.socket[len(batch):]
	spent := time.Duration(len(batch)) * w.scaled(readCost)
	next := p.step(func(to netip.AddrPort, packet []byte) {
		spent += w.scaled(sendCost)
		p.emitIn(max(spent, c.member.busyUntil-w.now), to, packet)
	})
	w.tally.links[c.member.self] += spent
	w.tally.longestTurn = max(w.tally.longestTurn, spent)
	if c.freeAt = max(w.now+max(spent, pollInterval), c.member.busyUntil); len(c.socket) > 0 {
		return 0
	}
	return next
}

// handshakeThreads has the time at which each is free.
type handshakeThreads []time.Duration

// step returns how long one takes, with its wait for a thread.
func (h handshakeThreads) step(now, cost time.Duration) time.Duration {
	thread := &h[slices.Index(h, slices.Min(h))]
	*thread = max(*thread, now) + cost
	return *thread - now
}

func threadTime() time.Duration {
	var t unix.Timespec
	must(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}
