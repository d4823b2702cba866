package acceptor

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestEveryMemberOfASuccessorOfAnotherSizeGetsTheLists(t *testing.T) {
	const size = 6
	b := newBench()
	b.inherit()
	b.hear(2, 0, protocol.Layout{Groups: []protocol.Group{{ID: 2, Stage: protocol.Active, Hosts: make([]protocol.Host, size)}}})
	b.hear(1, 1, layoutOf(1, protocol.Retiring, 2))
	for m := protocol.Member(3); m < size; m++ {
		b.Connected(b.now, protocol.Peer(protocol.GroupID(2).Acceptor(m))+1, protocol.Identity{Role: protocol.RoleAcceptor, Group: 2, Member: m})
	}
	b.run()
	for m := range protocol.Member(size) {
		b.hear(2, m, protocol.HandoverAck{Series: 1, Has: protocol.Only(0)})
		b.run()
		if _, done := took[protocol.HandoverDone](b); done != (m == size-1) {
			t.Fatalf("after %d receipts of %d, it says that all is handed on: %v", m+1, size, done)
		}
	}
}

// A replaced machine can vote in an odd group's series, whoever has inherited them.
func TestASuccessorOfAnotherSizeKeepsTheOldGroupsRuleOfWitnesses(t *testing.T) {
	for _, c := range []struct {
		old, successor int
		needsWitness   bool
	}{{3, 6, true}, {6, 3, false}} {
		hosts := make([]protocol.Host, c.old)
		hosts[0].Generation = 1 << 32
		ws := witnesses{env: &env{cfg: Config{Group: 1, Size: c.successor}, layout: protocol.Layout{Groups: []protocol.Group{{Hosts: hosts}}}}}
		if got := ws.olderThanAReplacement(1); got != c.needsWitness {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
