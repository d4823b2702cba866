package acceptor

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// twoLostDisks has both other members come back empty. It returns a transaction from before.
func (b *bench) twoLostDisks(before func(protocol.ID)) protocol.ID {
	s := protocol.Series{ID: protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1, Incarnations: []protocol.Incarnation{b.disk.Incarnation(), 1, 2}, Reach: 4}
	b.hear(1, 1, s)
	id := protocol.ID{Epoch: protocol.Epoch{Series: s.ID}}
	b.hear(1, 1, protocol.Phase2a{ID: id, Proposal: protocol.Proposal{Votes: protocol.Votes{Services: []string{"yard"}}}})
	b.run()
	before(id)
	b.hear(1, 1, protocol.Hello{Version: 1, Incarnation: 11})
	b.hear(1, 2, protocol.Hello{Version: 1, Incarnation: 12})
	return id
}

func TestNothingIsForcedThatALostDisksAnswerMayYetDecide(t *testing.T) {
	const service = 1000
	for name, answer := range map[string]func(*bench, protocol.ID){
		"a ballot": func(b *bench, id protocol.ID) {
			b.Connected(b.now, service, protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"yard"}})
			b.Receive(b.now, service, protocol.Ask{ID: id})
			b.log.append(b.catchUp.diskRecord()) // our own answer waits for this
			b.leader.propose(b.underWay.find(id), *b.ledger.epoch(id.Epoch).Accepted(id.Digest))
			b.hear(1, 1, protocol.Phase2b{ID: id})
			b.Disconnected(b.now, service)
		},
		"a closing": func(b *bench, id protocol.ID) {
			b.closer.startClosing(b.ledger.epoch(id.Epoch))
			b.run()
			ballot := b.closer.find(id.Epoch).ballot
			for _, answer := range []protocol.Message{protocol.Close1b{Epoch: id.Epoch, Promised: ballot}, protocol.Close2b{Epoch: id.Epoch, Ballot: ballot, Fingerprint: paxos.Fingerprint(b.ledger.epoch(id.Epoch).Close1b(id.Epoch).List)}} {
				b.hear(1, 1, answer)
				b.hear(1, 2, answer)
			}
		},
	} {
		b := newBench()
		id := b.twoLostDisks(func(id protocol.ID) { answer(b, id) })
		if b.Inspect(id).Undecidable {
			t.Errorf("%s lacks only our own answer, and the operator may force an abort", name)
		}
		b.run()
		if got := b.Inspect(id).Outcome; got != protocol.Committed {
			t.Errorf("%s ended as %v", name, got)
		}
	}
}

func TestAClosingUnderWayDoesNotEndOnTheWordOfLostDisks(t *testing.T) {
	b := newBench()
	var ballot protocol.Ballot
	id := b.twoLostDisks(func(id protocol.ID) {
		b.closer.startClosing(b.ledger.epoch(id.Epoch))
		b.run()
		ballot = b.closer.find(id.Epoch).ballot
		b.hear(1, 1, protocol.Close1b{Epoch: id.Epoch, Promised: ballot})
	})
	b.hear(1, 2, protocol.Close1b{Epoch: id.Epoch, Promised: ballot})
	b.run()
	if m, ok := took[protocol.Close2a](b); ok {
		t.Errorf("it proposed %+v", m)
	}
}

// Enough of them would have the acceptor refuse all new work.
func TestALookupThatCanNeverEndIsNotTakenUp(t *testing.T) {
	const client = 1000
	b := newBench()
	id := b.twoLostDisks(func(protocol.ID) {})
	b.Connected(b.now, client, protocol.Identity{Role: protocol.RoleClient})
	b.Receive(b.now, client, protocol.Ask{ID: id})
	b.Disconnected(b.now, client)
	b.run()
	if _, pending := b.Pending(b.now, 0, 1); pending > 0 {
		t.Error("it is pending for good, though no service holds it")
	}
}

func TestAMemberCountsOnceAndAsWhatItWasWhenItAnswered(t *testing.T) {
	b := newBench()
	s := &series{Series: protocol.Series{Incarnations: []protocol.Incarnation{b.disk.Incarnation(), 1, 2}}}
	answers := b.peers.newTally()
	b.peers.count(&answers, s, 1)
	b.hear(1, 1, protocol.Hello{Version: 1, Incarnation: 11})
	b.peers.count(&answers, s, 1)
	if got := b.peers.answers(answers, s); got.Intact != 1 || got.Lost != 0 {
		t.Errorf("an unrestarted incarnation and the next one, on an empty disk, count as %+v", got)
	}
}

// Member 1 may have promised and then lost its disk. With member 2's loss that makes two.
func TestAnIncarnationThatIsYoungerThanAPhaseDoesNotCountInIt(t *testing.T) {
	b := newBench()
	s := protocol.Series{ID: protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1, Incarnations: []protocol.Incarnation{b.disk.Incarnation(), 1, 2}, Reach: 4}
	b.hear(1, 1, s)
	id := protocol.ID{Epoch: protocol.Epoch{Series: s.ID}}
	c := b.underWay.begin(b.ledger.openEpoch(id.Epoch), id)
	b.leader.beginBallot(c)
	b.run()
	first := c.Ballot()
	b.hear(1, 1, protocol.Phase1b{ID: id, Promised: first})
	b.hear(1, 2, protocol.Hello{Version: 1, Incarnation: 12})
	b.hear(1, 2, protocol.Phase1b{ID: id, Promised: first})
	if m, ok := took[protocol.Phase2a](b); ok {
		t.Errorf("it proposed %+v on a promise from before the loss", m)
	}
}

// Answers that were counted before the seats were known may come from two disks that were lost.
func TestAnswersFromBeforeASeriesWasKnownAreNoWideQuorum(t *testing.T) {
	b := newBench()
	b.peers.own().Informed = true
	b.hear(1, 1, protocol.Hello{Version: 1, Incarnation: 11, Informed: true})
	b.hear(1, 2, protocol.Hello{Version: 1, Incarnation: 12, Informed: true})
	id := protocol.ID{Epoch: protocol.Epoch{Series: protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1}}
	c := b.underWay.begin(b.ledger.adoptEpoch(id.Epoch), id)
	b.leader.beginBallot(c)
	b.run()
	first := c.Ballot()
	b.hear(1, 1, protocol.Phase1b{ID: id, Promised: first})
	b.ledger.merge(protocol.Series{ID: id.Epoch.Series, Incarnations: []protocol.Incarnation{b.disk.Incarnation(), 1, 2}, Reach: 4})
	b.hear(1, 2, protocol.Phase1b{ID: id, Promised: first})
	if m, ok := took[protocol.Phase2a](b); ok {
		t.Errorf("it proposed %+v on the word of two lost disks", m)
	}
}

// A spillingArchive is a bench's storage that keeps what is spilled.
type spillingArchive struct {
	*bench
	spilled map[protocol.Epoch]protocol.EpochRecord
}

func (a spillingArchive) Spill(r protocol.EpochRecord) { a.spilled[r.Epoch] = r }

func (a spillingArchive) Spilled(e protocol.Epoch) (protocol.EpochRecord, bool) {
	r, ok := a.spilled[e]
	return r, ok
}

// operator.go: "Neither overrules an outcome that the acceptors know."
func TestNothingIsForcedAgainstAnOutcomeInASpilledEpoch(t *testing.T) {
	for name, spill := range map[string]bool{"control": false, "spilled": true} {
		b := newBench()
		b.storage = spillingArchive{b, map[protocol.Epoch]protocol.EpochRecord{}}
		id := b.twoLostDisks(func(id protocol.ID) {
			b.underWay.begin(b.ledger.epoch(id.Epoch), id)
			b.hear(1, 1, protocol.Decision{ID: id, Outcome: protocol.Committed})
		})
		if spill {
			b.ledger.spill(b.ledger.epoch(id.Epoch))
		}
		if got := b.Inspect(id).Outcome; got != protocol.Committed {
			t.Fatalf("%s: the outcome is %v", name, got)
		}
		var refusal error
		if b.Force(b.now, id, false, func(err error) { refusal = err }); refusal != nil {
			continue
		}
		b.Connected(b.now, 1000, protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"yard"}})
		b.hear(1, 1, protocol.Phase1b{ID: id, Promised: forcedBallot})
		b.hear(1, 2, protocol.Phase1b{ID: id, Promised: forcedBallot})
		b.run()
		told, _ := took[protocol.Decision](b)
		t.Errorf("%s: the acceptor knows that it committed, took an order to abort, and told the service %v", name, told.Outcome)
	}
}

// forceWith orders an outcome, has the other members give some answers, and returns what the service is told.
func (b *bench) forceWith(id protocol.ID, commit bool, answers ...protocol.Message) (told protocol.Outcome, refusal error) {
	const service = 1000
	b.Force(b.now, id, commit, func(err error) { refusal = err })
	b.Connected(b.now, service, protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"yard"}})
	b.run()
	for i, m := range answers {
		b.hear(1, protocol.Member(i+1), m)
		b.run()
	}
	b.Disconnected(b.now, service)
	d, _ := took[protocol.Decision](b)
	return d.Outcome, refusal
}

// The last service came back after the command had looked, and member 2 decided the transaction with its help.
func TestNothingIsForcedAgainstAnOutcomeThatAnotherMemberHasJustFound(t *testing.T) {
	b := newBench()
	id := b.twoLostDisks(func(protocol.ID) {})
	told, refusal := b.forceWith(id, false, protocol.Phase1b{ID: id, Promised: forcedBallot}, protocol.Decision{ID: id, Outcome: protocol.Committed})
	if told == protocol.Aborted || refusal == nil {
		t.Errorf("the service was told %v, and the operator %v", told, refusal)
	}
}

func TestNothingIsForcedBothWays(t *testing.T) {
	b := newBench()
	id := b.twoLostDisks(func(protocol.ID) {})
	promise := protocol.Phase1b{ID: id, Promised: forcedBallot}
	for range 2 {
		if told, refusal := b.forceWith(id, true, promise, promise); told != protocol.Committed || refusal != nil {
			t.Fatalf("the service was told %v, and the operator %v", told, refusal)
		}
	}
	if told, refusal := b.forceWith(id, false, promise, promise); told == protocol.Aborted || refusal == nil {
		t.Errorf("after a commit was forced, the service was told %v, and the operator %v", told, refusal)
	}
}
