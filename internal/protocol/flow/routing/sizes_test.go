package routing

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestAProfileForThreeReachesAllOfAGroupOfAnotherSize(t *testing.T) {
	const peer = 1
	last := protocol.GroupID(1).Acceptor(5)
	rt := New(3, nil, func() {})
	rt.Connected(0, peer, protocol.Identity{Role: protocol.RoleAcceptor, Group: 1, Member: 5})
	rt.Hear(0, peer, protocol.Layout{Groups: []protocol.Group{{ID: 1, Stage: protocol.Active, Hosts: make([]protocol.Host, 6)}}})
	rt.Hear(0, peer, protocol.Notice{Version: 1, Serving: true})
	if got := rt.Next(protocol.Era{}.NewSeries(last, 1), 0); got != last || rt.SizeOf(1) != 6 {
		t.Errorf("it would ask acceptor %d, in a group of %d", got, rt.SizeOf(1))
	}
}
