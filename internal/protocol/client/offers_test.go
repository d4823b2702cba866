package client

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow/routing"
)

// swampedBench is a bench whose acceptors may be swamped.
type swampedBench struct {
	*bench
	swamped bool
}

func (swampedBench) HeldFor(protocol.Peer) protocol.Time { return 0 }
func (b swampedBench) Swamped(protocol.Peer) bool        { return b.swamped }

// refuseEverywhere submits a transaction, and returns the members to which it goes before it pauses.
func (b *bench) refuseEverywhere() (tried []protocol.Peer) {
	for b.submit(); len(b.sent) > 0; b.step(1, noRoom) {
		tried = append(tried, b.sent[0].to)
	}
	return tried
}

func TestRefusedWorkFindsTheMemberThatMayHaveRoom(t *testing.T) {
	for swamped, whenAllAreFull := range map[bool][]protocol.Peer{false: {1, 2}, true: {1}} {
		b := newBench()
		b.Router = routing.New(3, swampedBench{b, swamped}, b.reroute)
		b.connect()
		for i, want := range [][]protocol.Peer{{1, 2}, {1, 3}, whenAllAreFull} {
			if tried := b.refuseEverywhere(); !slices.Equal(tried, want) {
				t.Errorf("swamped: %t; transaction %d was tried at %v; want %v", swamped, i, tried, want)
			}
		}
	}
}

func TestCallersWaitAnewWhenAcceptorsServeWithNoEpoch(t *testing.T) {
	told := 0
	c := New(3, new(queuedLinks), func([]protocol.Epoch) { told++ })
	c.Connected(0, 1, protocol.Identity{Role: protocol.RoleAcceptor})
	c.Tick(0)
	c.Receive(0, 1, protocol.Notice{Version: 1, Serving: true})
	for range 3 {
		c.Tick(0)
	}
	if told != 1 {
		t.Errorf("the owner was told %d times; want once", told)
	}
}

func TestAGroupThatIsStuckHoldsUpNoOther(t *testing.T) {
	b := newBench()
	const otherPeer, otherGroup = 4, 1
	b.Connected(b.now, otherPeer, protocol.Identity{Role: protocol.RoleAcceptor, Group: otherGroup})
	epoch := protocol.Epoch{Series: protocol.Era{}.NewSeries(protocol.GroupID(otherGroup).Acceptor(0), 1)}
	b.Receive(b.now, otherPeer, protocol.Notice{Version: 1, Serving: true, Epoch: epoch})
	for range 2000 { // none is answered, so the line fills and sheds
		b.submit()
		b.step(0, nil)
	}
	if b.refused() == 0 {
		t.Fatal("the first group was not full")
	}
	b.sent = nil
	b.Start(b.now, &Call{Submit: protocol.Submit{ID: protocol.ID{Epoch: epoch}, Ops: []protocol.Op{{Service: "yard"}}}, Done: func(Result) {}})
	if len(b.sent) != 1 || b.sent[0].to != otherPeer || b.Capacity() != MaxSubmissions {
		t.Errorf("it sent %+v, and has room for %d", b.sent, b.Capacity())
	}
}
