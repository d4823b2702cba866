package participant

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// askRecorder is a network that notes to whom an outcome is asked for.
type askRecorder struct {
	syncCounter
	asked map[protocol.Peer]bool
}

func (n *askRecorder) Send(to protocol.Peer, m protocol.Message) {
	if _, ok := m.(protocol.Ask); ok {
		n.asked[to] = true
	}
}

// After a blackout, the successor's members that knew that a group had retired may be dead or on old disks.
func TestTheSuccessorIsAskedOnlyWhileARetiringGroupIsSilent(t *testing.T) {
	const own, successor = protocol.Peer(1), protocol.Peer(2)
	net := &askRecorder{asked: map[protocol.Peer]bool{}}
	p := New(3, net, net, nil)
	for peer, group := range map[protocol.Peer]protocol.GroupID{own: 0, successor: 1} {
		p.Connected(0, peer, protocol.Identity{Role: protocol.RoleAcceptor, Group: group})
		p.Receive(0, peer, protocol.Notice{Version: 1, Serving: true})
	}
	p.Receive(0, successor, protocol.Layout{Groups: []protocol.Group{
		{ID: 0, Stage: protocol.Retiring, Successor: 1, Hosts: make([]protocol.Host, 3)},
		{ID: 1, Stage: protocol.Active, Hosts: make([]protocol.Host, 3)},
	}})
	p.Reviewed(0, []protocol.Part{{Service: "yard"}}, true)
	if p.Tick(flow.AskInterval); !net.asked[own] || net.asked[successor] {
		t.Fatalf("with the group serving, it asked %v", net.asked)
	}
	p.Disconnected(flow.AskInterval, own)
	if p.Tick(2 * flow.AskInterval); !net.asked[successor] {
		t.Error("with the group gone, it did not ask the successor")
	}
}

func TestOnlyWorkThatIsLateInItsLeaseAsksForItsOutcomeEarly(t *testing.T) {
	for age, want := range map[time.Duration]bool{500 * time.Millisecond: false, 2900 * time.Millisecond: true} {
		net := &askRecorder{asked: map[protocol.Peer]bool{}}
		p := New(3, net, net, nil)
		p.Connected(0, 1, protocol.Identity{Role: protocol.RoleAcceptor})
		p.Receive(0, 1, protocol.Notice{Version: 1, Serving: true})
		p.Receive(0, 1, protocol.Prepare{Op: protocol.Op{Service: "yard"}})
		p.SetWorkAge(protocol.Part{Service: "yard"}, age)
		if p.Tick(flow.AskInterval / 2); net.asked[1] != want {
			t.Errorf("with work that was %v old, asked = %v", age, net.asked[1])
		}
	}
}
