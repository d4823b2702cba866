package sim

import (
	"net/netip"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A processor makes a process short of CPU. Like a [transport.Loop], the process reads a batch of
// packets and takes a turn. It then stands still for as long as that would have taken.
type processor struct {
	slowdown int // against a whole core
	socket   []arrival
	messages int // received in this turn
}

type arrival struct {
	from   netip.AddrPort
	packet []byte
}

const (
	batchPackets = 64
	// The real socket holds 16 MiB, and the kernel counts about 2 KiB for a packet.
	socketPackets = 8192

	// What these cost on a whole core, with the answers that they cause.
	packetCost, messageCost = 4 * us, 2 * us
)

// messagesIn charges for a run, or its answer, as for the messages that it stands for.
func messagesIn(m protocol.Message) int {
	switch m := m.(type) {
	case protocol.Run:
		return m.Commits.Count()
	case protocol.RunAccepted:
		return len(m.Digests)
	}
	return 1
}

func (c *processor) receive(p *process, from netip.AddrPort, packet []byte) {
	if len(c.socket) < socketPackets {
		c.socket = append(c.socket, arrival{from, packet})
	}
	c.work(p)
}

func (c *processor) work(p *process) {
	if p.paused || len(c.socket) == 0 {
		return
	}
	batch := c.socket[:min(len(c.socket), batchPackets)]
	c.socket, c.messages = c.socket[len(batch):], 0
	for _, a := range batch {
		p.node.Endpoint.Receive(p.clock(), a.from, a.packet)
	}
	p.turn()
	cost := time.Duration(c.slowdown) * (packetCost*time.Duration(len(batch)) + messageCost*time.Duration(c.messages))
	p.paused = true
	p.w.after(p.w.between(cost/2, 2*cost), func() {
		p.resume()
		if c.work(p); !p.paused {
			p.turn()
		}
	})
}
