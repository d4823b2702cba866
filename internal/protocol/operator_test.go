package protocol

import "testing"

// twoLostDisks has both other members come back empty. It returns a transaction from before.
func (b *bench) twoLostDisks(before func(ID)) ID {
	s := Series{ID: SeriesID(GroupID(1).Acceptor(1))<<48 | 1, Seats: []Boot{b.disk.currentBoot(), 1, 2}, Reach: 4}
	b.hear(1, 1, s)
	id := ID{Epoch: Epoch{Series: s.ID}}
	b.hear(1, 1, Phase2a{ID: id, Proposal: Proposal{Votes: Votes{Services: []string{"yard"}}}})
	b.run()
	before(id)
	b.hear(1, 1, Standing{Version: 1, Boot: 11})
	b.hear(1, 2, Standing{Version: 1, Boot: 12})
	return id
}

func TestNothingIsForcedThatALostDisksAnswerMayYetDecide(t *testing.T) {
	const service = 1000
	for name, answer := range map[string]func(*bench, ID){
		"a ballot": func(b *bench, id ID) {
			b.Connected(b.now, service, Identity{Role: RoleParticipant, Services: []string{"yard"}})
			b.Receive(b.now, service, Ask{ID: id})
			b.log(b.diskRecord()) // our own answer waits for this
			b.propose(b.coordination(id), *b.epoch(id.Epoch).accepted(id.Digest))
			b.hear(1, 1, Phase2b{ID: id})
			b.Disconnected(b.now, service)
		},
		"a closing": func(b *bench, id ID) {
			b.hasten(b.epoch(id.Epoch))
			b.run()
			ballot := b.closing(id.Epoch).ballot
			for _, answer := range []Message{Close1b{Epoch: id.Epoch, Promised: ballot}, Close2b{id.Epoch, ballot}} {
				b.hear(1, 1, answer)
				b.hear(1, 2, answer)
			}
		},
	} {
		b := newBench()
		id := b.twoLostDisks(func(id ID) { answer(b, id) })
		if b.Inspect(id).Undecidable {
			t.Errorf("%s lacks only our own answer, and the operator may force an abort", name)
		}
		b.run()
		if got := b.Inspect(id).Outcome; got != Committed {
			t.Errorf("%s ended as %v", name, got)
		}
	}
}

func TestAClosingUnderWayDoesNotEndOnTheWordOfLostDisks(t *testing.T) {
	b := newBench()
	var ballot Ballot
	id := b.twoLostDisks(func(id ID) {
		b.hasten(b.epoch(id.Epoch))
		b.run()
		ballot = b.closing(id.Epoch).ballot
		b.hear(1, 1, Close1b{Epoch: id.Epoch, Promised: ballot})
	})
	b.hear(1, 2, Close1b{Epoch: id.Epoch, Promised: ballot})
	b.run()
	if m, ok := took[Close2a](b); ok {
		t.Errorf("it proposed %+v", m)
	}
}

// Enough of them would have the acceptor refuse all new work.
func TestALookupThatCanNeverEndIsNotTakenUp(t *testing.T) {
	const client = 1000
	b := newBench()
	id := b.twoLostDisks(func(ID) {})
	b.Connected(b.now, client, Identity{Role: RoleClient})
	b.Receive(b.now, client, Ask{ID: id})
	b.Disconnected(b.now, client)
	b.run()
	if _, pending := b.Pending(b.now, 0, 1); pending > 0 {
		t.Error("it is pending for good, though no service holds it")
	}
}

func TestAMemberCountsOnceAndAsWhatItWasWhenItAnswered(t *testing.T) {
	b := newBench()
	s := &series{Series: Series{Seats: []Boot{b.disk.currentBoot(), 1, 2}}}
	answers := b.newTally()
	b.count(&answers, s, 1)
	b.hear(1, 1, Standing{Version: 1, Boot: 11})
	b.count(&answers, s, 1)
	if got := b.answers(answers, s); got.Seated != 1 || got.Unseated+got.Lost != 0 {
		t.Errorf("a seated boot and its emptied successor count as %+v", got)
	}
}

// Member 1 may have promised and then lost its disk. With member 2's loss that makes two.
func TestABootThatIsYoungerThanAPhaseDoesNotCountInIt(t *testing.T) {
	b := newBench()
	s := Series{ID: SeriesID(GroupID(1).Acceptor(1))<<48 | 1, Seats: []Boot{b.disk.currentBoot(), 1, 2}, Reach: 4}
	b.hear(1, 1, s)
	id := ID{Epoch: Epoch{Series: s.ID}}
	c := b.newCoordination(b.openEpoch(id.Epoch), id)
	b.beginBallot(c)
	b.run()
	first := c.ownBallot()
	b.hear(1, 1, Phase1b{ID: id, Promised: first})
	b.hear(1, 2, Standing{Version: 1, Boot: 12})
	b.hear(1, 2, Phase1b{ID: id, Promised: first})
	if m, ok := took[Phase2a](b); ok {
		t.Errorf("it proposed %+v on a promise from before the loss", m)
	}
}

// Answers that were counted before the seats were known may come from two disks that were lost.
func TestAnswersFromBeforeASeriesWasKnownAreNoWideQuorum(t *testing.T) {
	b := newBench()
	b.own().Informed = true
	b.hear(1, 1, Standing{Version: 1, Boot: 11, Informed: true})
	b.hear(1, 2, Standing{Version: 1, Boot: 12, Informed: true})
	id := ID{Epoch: Epoch{Series: SeriesID(GroupID(1).Acceptor(1))<<48 | 1}}
	c := b.newCoordination(b.adoptEpoch(id.Epoch), id)
	b.beginBallot(c)
	b.run()
	first := c.ownBallot()
	b.hear(1, 1, Phase1b{ID: id, Promised: first})
	b.merge(Series{ID: id.Epoch.Series, Seats: []Boot{b.disk.currentBoot(), 1, 2}, Reach: 4})
	b.hear(1, 2, Phase1b{ID: id, Promised: first})
	if m, ok := took[Phase2a](b); ok {
		t.Errorf("it proposed %+v on the word of two lost disks", m)
	}
}
