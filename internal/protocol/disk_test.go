package protocol

import "testing"

func TestAClientCannotDiscreditADisk(t *testing.T) {
	const client = 1000
	b := newBench()
	b.disk = newDisk(3)
	b.disk.restore(DiskRecord{Boots: []Position{{Boot: 5}}})
	b.disk.start(10, b.cfg.Rand)
	b.disk.describe(b.own())
	lie := Standing{Version: 1, Boot: 1, Seen: []Position{{Boot: 5, Index: 11}, {}, {}}}
	b.Connected(b.now, client, Identity{Role: RoleClient})
	b.Receive(b.now, client, lie)
	b.Receive(b.now, client, lie.Seen[0])
	if b.DiskIsOld() || b.Status().Forbidden != 2 {
		t.Errorf("a client was believed, or not counted: %+v", b.Status().Misconduct)
	}
	if b.hear(1, 1, lie); !b.DiskIsOld() {
		t.Error("a member was not believed")
	}
}
