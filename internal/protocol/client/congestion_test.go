package client

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow/routing"
)

// queuedLinks is a client's network, on which whatever is sent to the peer stuck stays in a queue.
type queuedLinks struct {
	stuck protocol.Peer
	asked []protocol.Peer
}

func (n *queuedLinks) RoundTrip(protocol.Peer) time.Duration { return time.Millisecond }
func (n *queuedLinks) Distance(protocol.Peer) time.Duration  { return 0 }

func (n *queuedLinks) Send(to protocol.Peer, m protocol.Message) {
	if _, ok := m.(protocol.Ask); ok {
		n.asked = append(n.asked, to)
	}
}

func (n *queuedLinks) Behind(now protocol.Time, p protocol.Peer) time.Duration {
	if p == n.stuck {
		return now
	}
	return 0
}

// After a failover, thousands of large transactions can be queued on one lossy link.
func TestAQuestionDoesNotQueueBehindItsOwnTransaction(t *testing.T) {
	net := &queuedLinks{stuck: 1}
	c := New(3, net, func([]protocol.Epoch) {})
	for m := range protocol.Member(3) {
		c.Connected(0, protocol.Peer(m)+1, protocol.Identity{Role: protocol.RoleAcceptor, Member: m})
		c.Receive(0, protocol.Peer(m)+1, protocol.Notice{Version: 1, Serving: true})
	}
	c.Start(0, &Call{Submit: protocol.Submit{Ops: []protocol.Op{{Service: "yard"}}}, Done: func(Result) {}})
	for now := protocol.Time(0); now <= routing.MaxAskInterval; now += 10 * time.Millisecond {
		c.Tick(now)
	}
	if len(net.asked) == 0 || net.asked[0] == net.stuck {
		t.Errorf("it asked the peers %v, and only peer %d is congested", net.asked, net.stuck)
	}
}

func TestOneCongestedAcceptorDoesNotHoldUpTheLine(t *testing.T) {
	b := newBench()
	b.stuck = 1
	for range 100 {
		b.submit()
	}
	if len(b.sent) != 100 || b.sent[99].to == b.stuck {
		t.Errorf("%d of 100 were sent, the last to peer %d", len(b.sent), b.sent[len(b.sent)-1].to)
	}
}
