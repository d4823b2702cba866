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

// An epoch that never closes must not keep the log from being trimmed, however few records follow it.
func TestAnInventedEpochDoesNotPinTheLog(t *testing.T) {
	b := newBench()
	invented := protocol.Epoch{Series: protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1}
	b.hear(1, 1, protocol.Phase1a{ID: protocol.ID{Epoch: invented}, Ballot: protocol.Ballot{Round: 1}})
	promise := b.log.written
	b.Synced(b.now, promise)
	if keepFrom := b.Checkpoint(b.now); keepFrom > promise || b.ledger.epochs[invented] == nil {
		t.Fatalf("the promise is record %d, and the log is kept from %d while the epoch is in use", promise, keepFrom)
	}
	b.Synced(b.now, b.log.written)
	if keepFrom := b.Checkpoint(b.now + spillAfter); keepFrom <= promise || b.ledger.epochs[invented] != nil {
		t.Errorf("the idle epoch is in memory, or keeps the log from record %d", keepFrom)
	}
}

// The series names later incarnations of both peers than those that we last heard from, which therefore look lost in it.
func TestASeriesIsGivenUpOnlyOnTheWordOfItsLostDisks(t *testing.T) {
	b := newBench()
	for m := protocol.Member(1); m < 3; m++ {
		b.hear(1, m, protocol.Catalog{})
	}
	known := protocol.Series{
		ID:           protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1,
		Incarnations: []protocol.Incarnation{b.disk.Incarnation(), 11, 13}, Reach: 4,
	}
	b.hear(1, 1, protocol.Extend{Series: known})
	if b.run(); b.ledger.series[known.ID].Unrecoverable {
		t.Fatal("its epochs are given up for good, though neither peer has spoken of it")
	}
	for m := protocol.Member(1); m < 3; m++ {
		b.hear(1, m, known)
	}
	if b.run(); !b.ledger.series[known.ID].Unrecoverable {
		t.Error("both lost disks have spoken of it, and it is not given up")
	}
}
