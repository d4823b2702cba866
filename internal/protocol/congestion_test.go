package protocol

import (
	"testing"
	"time"
)

// queuedLinks is a client's network, on which whatever is sent to the peer stuck stays in a queue.
type queuedLinks struct {
	stuck Peer
	asked []Peer
}

func (n *queuedLinks) RoundTrip(Peer) time.Duration { return time.Millisecond }

func (n *queuedLinks) Send(to Peer, m Message) {
	if _, ok := m.(Ask); ok {
		n.asked = append(n.asked, to)
	}
}

func (n *queuedLinks) Behind(now Time, p Peer) time.Duration {
	if p == n.stuck {
		return now
	}
	return 0
}

// After a failover, thousands of large transactions can be queued on one lossy link.
func TestAQuestionDoesNotQueueBehindItsOwnTransaction(t *testing.T) {
	net := &queuedLinks{stuck: 1}
	c := NewClient(3, net, func([]Epoch) {})
	for m := range Member(3) {
		c.Connected(0, Peer(m)+1, Identity{Role: RoleAcceptor, Member: m})
		c.Receive(0, Peer(m)+1, Notice{Version: 1, Serving: true})
	}
	c.Start(0, &Call{Submit: Submit{Ops: []Op{{Service: "yard"}}}, Done: func(Result) {}})
	for now := Time(0); now <= maxAskInterval; now += 10 * time.Millisecond {
		c.Tick(now)
	}
	if len(net.asked) == 0 || net.asked[0] == net.stuck {
		t.Errorf("it asked the peers %v, and only peer %d is congested", net.asked, net.stuck)
	}
}
