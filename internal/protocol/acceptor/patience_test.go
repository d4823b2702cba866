package acceptor

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// othersEpoch returns an epoch of another member's series, which we know of.
func (b *bench) othersEpoch() protocol.Epoch {
	s := protocol.Series{ID: protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1, Incarnations: []protocol.Incarnation{b.disk.Incarnation(), 1, 2}, Reach: 4}
	b.hear(1, 1, s)
	return protocol.Epoch{Series: s.ID}
}

// sendsWithin reports whether a message of a type is sent in the given time from now.
func sendsWithin[M protocol.Message](b *bench, d time.Duration) bool {
	b.sent = nil
	for end := b.now + d; b.now < end; {
		b.Synced(b.now, b.log.written)
		b.Tick(b.now + maintenanceInterval)
	}
	_, sent := took[M](b)
	return sent
}

// Its next ballot would outbid the transaction in turn, and under load neither would ever finish.
func TestAnOutbidClosingLeavesTheTransactionTimeToFinish(t *testing.T) {
	b := newBench()
	e := b.othersEpoch()
	b.takeover.lag = 100 * time.Millisecond
	b.closer.startClosing(b.ledger.openEpoch(e))
	b.Tick(b.now)
	higher := protocol.Ballot{Round: b.closer.find(e).ballot.Round + 1, Owner: 1}
	b.hear(1, 1, protocol.Close1b{Epoch: e, Promised: higher})
	if sendsWithin[protocol.Close1a](b, 15*b.takeover.lag) {
		t.Error("the closing began another ballot within 15 phases' time")
	}
	if !sendsWithin[protocol.Close1a](b, time.Second) {
		t.Error("the closing did not go on")
	}
}

// Before it was resumed from a snapshot, the closer had proposed another list in the same ballot.
func TestAClosingCountsOnlyAcceptancesOfItsOwnList(t *testing.T) {
	b := newBench()
	e := b.othersEpoch()
	b.closer.startClosing(b.ledger.openEpoch(e))
	b.run()
	c, other := b.closer.find(e), protocol.List{Committed: []protocol.Digest{{1}}}
	for _, m := range []protocol.Message{protocol.Close1b{Epoch: e, Promised: c.ballot}, protocol.Close2b{Epoch: e, Ballot: c.ballot, Fingerprint: paxos.Fingerprint(other)}} {
		b.hear(1, 1, m)
		b.hear(1, 2, m)
		b.run()
	}
	if b.stats.EpochsClosed > 0 {
		t.Fatal("the epoch closed with a list that only the closer has")
	}
	if b.hear(1, 1, protocol.Close1b{Epoch: e, Promised: c.ballot, Accepted: c.ballot, List: other}); c.phase != paxos.Yielding {
		t.Error("the closer keeps to a ballot that can never finish")
	}
}

func TestABallotCountsOnlyAcceptancesOfItsOwnValue(t *testing.T) {
	b := newBench()
	id := protocol.ID{Epoch: b.othersEpoch()}
	c, open := b.underWay.begin(b.ledger.openEpoch(id.Epoch), id), protocol.Ballot{Round: 1, Owner: 1}
	b.leader.propose(c, protocol.Proposal{Ballot: open, Votes: protocol.Votes{Services: []string{"yard"}}})
	b.run()
	for _, aborted := range []bool{true, false} {
		b.hear(1, 1, protocol.Phase2b{ID: id, Ballot: open, Aborted: aborted})
		b.hear(1, 2, protocol.Phase2b{ID: id, Ballot: open, Aborted: aborted})
		if committed := b.stats.Committed > 0; committed == aborted {
			t.Errorf("the others have accepted the abort: %v, and it commits: %v", aborted, committed)
		}
	}
}

func TestThousandsOfRecoveriesLeaveAClosingInPeace(t *testing.T) {
	const service, recoveries = 1000, 3000
	b := newBench()
	e := b.othersEpoch()
	b.Connected(b.now, service, protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"yard"}})
	ids := make([]protocol.ID, recoveries)
	for i := range ids {
		ids[i].Epoch = e
		binary.BigEndian.PutUint16(ids[i].Digest[:], uint16(i))
		b.Receive(b.now, service, protocol.Ask{ID: ids[i]})
	}
	b.Tick(b.now)
	for _, id := range ids {
		b.hear(1, 1, protocol.Phase1b{ID: id, Closing: true})
		b.hear(1, 2, protocol.Phase1b{ID: id, Closing: true})
	}
	if sendsWithin[protocol.Phase1a](b, 1100*time.Millisecond) {
		t.Error("a recovery probed again, or began a ballot, before the closing had had its time")
	}
	if !sendsWithin[protocol.Phase1a](b, time.Second) {
		t.Error("no recovery went on when the closing did not end")
	}
}
