package server

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/wire"
)

// A machineNet is the state machine's network. While the machine has a thread of its own it cannot touch
// the node, so its messages are kept for the link's next turn, and it goes by recent readings of the links.
type machineNet struct {
	node     protocol.Network
	deferred bool

	outputs  []output
	readings readings
	encoder  wire.Encoder
	decoder  wire.Decoder
}

type output struct {
	to      protocol.Peer
	message protocol.Message
}

// Send implements [protocol.Network].
func (n *machineNet) Send(to protocol.Peer, m protocol.Message) {
	if !n.deferred {
		n.node.Send(to, m)
	} else if m = n.detach(m); m != nil {
		n.outputs = append(n.outputs, output{to, m})
	}
}

// detach returns a message that another thread can encode while the machine goes on. Those of the commit
// path refer only to memory that never changes again. Any other may refer to live state, so it is copied.
//
// It returns nil for a message that cannot be read back, which no peer would have accepted either. Some
// quote what a peer has sent, so that must not stop the process.
func (n *machineNet) detach(m protocol.Message) (detached protocol.Message) {
	switch m.(type) {
	case protocol.Prepare, protocol.Phase2a, protocol.Phase2b, protocol.Decision, protocol.Refusal,
		protocol.Gather, protocol.Accepted, protocol.Request, protocol.Response:
		return m
	}
	n.encoder.Add(m)
	if n.decoder.Decode(n.encoder.Finish(nil), func(m protocol.Message) { detached = m }) != nil {
		return nil
	}
	return detached
}

// moveOutputs appends the messages that were kept to dst, and forgets them.
func (n *machineNet) moveOutputs(dst []output) []output {
	dst = append(dst, n.outputs...)
	clear(n.outputs)
	n.outputs = n.outputs[:0]
	return dst
}

// send returns outputs emptied, to be used again.
func send(node protocol.Network, outputs []output) []output {
	for _, o := range outputs {
		node.Send(o.to, o.message)
	}
	clear(outputs)
	return outputs[:0]
}

// RoundTrip implements [protocol.Network].
func (n *machineNet) RoundTrip(p protocol.Peer) time.Duration {
	if n.deferred {
		return n.readings[p].roundTrip
	}
	return n.node.RoundTrip(p)
}

// Distance implements [protocol.Network].
func (n *machineNet) Distance(p protocol.Peer) time.Duration {
	if n.deferred {
		return n.readings[p].distance
	}
	return n.node.Distance(p)
}

// Behind implements [protocol.Network].
func (n *machineNet) Behind(now protocol.Time, p protocol.Peer) time.Duration {
	if n.deferred {
		return n.readings[p].behind
	}
	return n.node.Behind(now, p)
}

// readings is what the link last measured of each session. It is never changed once it is made.
type readings map[protocol.Peer]reading

type reading struct{ roundTrip, distance, behind time.Duration }

const (
	// readingInterval is well below the shortest queue that the machine acts on, which is 20 ms.
	readingInterval = 5 * time.Millisecond
	// With many sessions the interval is this much for each, so that reading takes little of the link's time.
	readingIntervalPerPeer = 20 * time.Microsecond
)

// gauges takes the readings.
type gauges struct {
	peers map[protocol.Peer]struct{}
	due   protocol.Time
}

// read returns nil if the last readings are recent enough.
func (g *gauges) read(now protocol.Time, node protocol.Network) readings {
	if now < g.due {
		return nil
	}
	g.due = now + max(readingInterval, time.Duration(len(g.peers))*readingIntervalPerPeer)
	r := make(readings, len(g.peers))
	for p := range g.peers {
		r[p] = reading{node.RoundTrip(p), node.Distance(p), node.Behind(now, p)}
	}
	return r
}
