package acceptor

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestChoresSkipAFinishedSeriesUntilItsReachGrows(t *testing.T) {
	b := newBench()
	known := protocol.Series{ID: protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1, Incarnations: make([]protocol.Incarnation, 3), Reach: 4, Dropped: protocol.Ranges{{From: 0, To: 4}}}
	liveAfterHearing := func() bool {
		b.hear(1, 1, known)
		b.Tick(b.now + maintenanceInterval)
		return slices.Contains(b.ledger.live, b.ledger.series[known.ID])
	}
	if liveAfterHearing() {
		t.Error("chores still look at a finished series")
	}
	if known.Reach = 8; !liveAfterHearing() {
		t.Error("nothing would close the series' new epochs")
	}
}

// manyRestarts returns an acceptor that has seen some series through to their end.
func manyRestarts(series int) *bench {
	b := newBench()
	for i := range series {
		id := protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | protocol.SeriesID(2*i+1)
		known := protocol.Series{ID: id, Incarnations: make([]protocol.Incarnation, 3), Reach: 4, Current: 4}
		b.hear(1, 1, known)
		b.ledger.series[id].expiry.Settle(protocol.ServiceFloor{Service: "yard", Below: 4}, b.revoked)
		known.Dropped = protocol.Ranges{{From: 0, To: 4}}
		b.hear(1, 1, known)
	}
	b.run()
	b.sent = nil
	return b
}

// tookTombstones returns the finished series that were sent, and forgets every message.
func (b *bench) tookTombstones() (sent []protocol.Series) {
	for _, m := range b.sent {
		if s, ok := m.(protocol.Series); ok && len(s.Dropped) > 0 {
			sent = append(sent, s)
		}
	}
	b.sent = nil
	return sent
}

func TestTombstonesTravelOnlyToAMemberThatLacksSome(t *testing.T) {
	const count = 10 * tombstonesPerRound
	b, blank := manyRestarts(count), newBench()
	reconnect := func(theirs protocol.Tombstones) {
		const peer = 1000
		b.Disconnected(b.now, peer)
		b.Connected(b.now, peer, protocol.Identity{Role: protocol.RoleAcceptor, Group: 1, Member: 2})
		b.Receive(b.now, peer, protocol.Hello{Incarnation: 2})
		b.Receive(b.now, peer, theirs)
	}

	reconnect(blank.catchUp.tombstones())
	for range 2 * count / tombstonesPerRound {
		b.Tick(b.now + maintenanceInterval)
		sent := b.tookTombstones()
		if len(sent) > tombstonesPerRound {
			t.Fatalf("%d tombstones were sent at once", len(sent))
		}
		for _, s := range sent {
			blank.hear(1, 1, s)
		}
	}
	for _, s := range b.ledger.history {
		if got := blank.Inspect(protocol.ID{Epoch: protocol.Epoch{Series: s.ID}}).Outcome; s.finished() && got != protocol.Expired {
			t.Fatalf("an emptied member says that a transaction of series %x is %v", s.ID, got)
		}
	}

	reconnect(blank.catchUp.tombstones())
	b.run()
	if sent := b.tookTombstones(); len(sent) > 0 {
		t.Errorf("%d tombstones were sent to a member that has them all", len(sent))
	}
}

func TestATombstoneIsOnlyANameAndAReach(t *testing.T) {
	b := manyRestarts(1)
	if r := b.ledger.history[0].record(); len(r.StoppedAt)+len(r.ClosedAt)+len(r.Settled) > 0 {
		t.Errorf("every checkpoint would write %+v", r)
	}
	b.Connected(b.now, 1000, protocol.Identity{Role: protocol.RoleParticipant})
	if floors, _ := took[protocol.Floors](b); len(floors.Below) > 0 {
		t.Errorf("every participant that connects is given the floors %v", floors)
	}
}

// In one message, the series that a long crash loop leaves would be more than the transport takes.
func TestANewDiskIsToldOfEverySeriesInPieces(t *testing.T) {
	const peer, count = 1000, 3000
	b, blank := manyRestarts(count), newBench()
	b.peers.own().Informed = true
	b.Connected(b.now, peer, protocol.Identity{Role: protocol.RoleAcceptor, Group: 1, Member: 2})
	b.sent = nil
	b.Receive(b.now, peer, protocol.Hello{Incarnation: 12})
	b.Receive(b.now, peer, protocol.Entrusted{Number: 1}) // the stores' record goes first
	b.run()

	blank.hear(1, 2, protocol.Catalog{})
	for _, m := range slices.Backward(b.sent) { // the link does not keep order
		if piece, ok := m.(protocol.Catalog); ok {
			if len(piece.Series) > count/4 || blank.peers.own().Informed {
				t.Fatalf("%d series came at once, to a disk that was informed: %v", len(piece.Series), blank.peers.own().Informed)
			}
			blank.hear(1, 1, piece)
		}
	}
	if !blank.peers.own().Informed || len(blank.ledger.history) < count {
		t.Errorf("it knows of %d series, and is informed: %v", len(blank.ledger.history), blank.peers.own().Informed)
	}
}

func TestARoundOfMaintenanceIsBoundedHoweverManySeriesAreOpen(t *testing.T) {
	const count = 2000
	b := newBench()
	for i := range count {
		id := protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | protocol.SeriesID(i+1)
		b.hear(1, 1, protocol.Series{ID: id, Incarnations: make([]protocol.Incarnation, 3), Reach: 4})
	}
	gossiped := map[protocol.SeriesID]bool{}
	for end := b.now + 3*reminderInterval; b.now < end; {
		b.sent = nil
		b.Synced(b.now, b.log.written)
		if b.Tick(b.now + maintenanceInterval); len(b.sent) > count/4 {
			t.Fatalf("one round sent %d messages", len(b.sent))
		}
		for _, m := range b.sent {
			if s, ok := m.(protocol.Series); ok {
				gossiped[s.ID] = true
			}
		}
	}
	if len(gossiped) < count {
		t.Errorf("only %d of %d series had a turn", len(gossiped), count)
	}
}
