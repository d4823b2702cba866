package client

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow/routing"
)

// swampedLinks is a client's network whose acceptors may be swamped. It counts what they are sent.
type swampedLinks struct {
	queuedLinks
	swamped   bool
	submitted []protocol.Peer
}

func (n *swampedLinks) HeldFor(protocol.Peer) protocol.Time { return 0 }
func (n *swampedLinks) Swamped(protocol.Peer) bool          { return n.swamped }

func (n *swampedLinks) Send(to protocol.Peer, m protocol.Message) {
	if _, ok := m.(protocol.Submit); ok {
		n.submitted = append(n.submitted, to)
	}
	n.queuedLinks.Send(to, m)
}

func (n *swampedLinks) submit(done func(Result)) *Client {
	c := New(1, n, func([]protocol.Epoch) {})
	c.Connected(0, 1, protocol.Identity{Role: protocol.RoleAcceptor})
	c.Receive(0, 1, protocol.Notice{Version: 1, Serving: true})
	c.Start(0, &Call{Submit: protocol.Submit{Ops: []protocol.Op{{Service: "yard"}}}, MaxWait: time.Hour, Done: done})
	return c
}

func TestASwampedAcceptorIsAskedLateButInTime(t *testing.T) {
	for _, swamped := range []bool{false, true} {
		net := &swampedLinks{swamped: swamped}
		c, now := net.submit(func(Result) {}), protocol.Time(0)
		for ; len(net.asked) == 0 && now <= routing.MaxAskInterval; now += 10 * time.Millisecond {
			c.Tick(now)
		}
		if len(net.asked) == 0 || (now > routing.MaxAskInterval) != swamped {
			t.Errorf("swamped: %v; it asked %d times in %v", swamped, len(net.asked), now)
		}
	}
}

func TestASwampedAcceptorWithNoRoomIsTriedSeldom(t *testing.T) {
	for _, swamped := range []bool{false, true} {
		net, refused, answered := &swampedLinks{swamped: swamped}, false, 0
		c := net.submit(func(Result) { refused = true })
		for now := time.Millisecond; now <= 1100*time.Millisecond; now += time.Millisecond {
			for ; answered < len(net.submitted); answered++ {
				c.Receive(now, 1, noRoom(protocol.ID{}))
			}
			c.Tick(now)
		}
		if !refused || (answered <= 4) != swamped {
			t.Errorf("swamped: %v; it tried %d times, and was refused: %v", swamped, answered, refused)
		}
	}
}
