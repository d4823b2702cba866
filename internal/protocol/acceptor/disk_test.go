package acceptor

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/membership"
)

func TestAClientCannotDiscreditADisk(t *testing.T) {
	const client = 1000
	b := newBench()
	b.disk = membership.NewDisk(3)
	b.disk.Restore(protocol.DiskRecord{Incarnations: []protocol.Position{{Incarnation: 5}}})
	b.disk.Start(10, b.cfg.Rand)
	b.disk.Describe(b.peers.own())
	lie := protocol.Hello{Version: 1, Incarnation: 1, Seen: []protocol.Position{{Incarnation: 5, Index: 11}, {}, {}}}
	b.Connected(b.now, client, protocol.Identity{Role: protocol.RoleClient})
	b.Receive(b.now, client, lie)
	b.Receive(b.now, client, lie.Seen[0])
	if b.DiskIsOld() || b.Status().Forbidden != 2 {
		t.Errorf("a client was believed, or not counted: %+v", b.Status().Misconduct)
	}
	if b.hear(1, 1, lie); !b.DiskIsOld() {
		t.Error("a member was not believed")
	}
}
