package protocol

import "testing"

// twoLostDisks has both other members come back empty. It returns a transaction from before.
func (b *bench) twoLostDisks(before func(ID)) ID {
	s := Series{ID: SeriesID(GroupID(1).Acceptor(1))<<48 | 1, Seats: []Boot{b.disk.boot, 1, 2}, Reach: 4}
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
			b.Receive(b.now, service, Ask{id})
			b.log(b.diskRecord()) // our own answer waits for this
			b.propose(b.coordination(id), *b.epoch(id.Epoch).accepted(id.Digest))
			b.hear(1, 1, Phase2b{ID: id})
		},
		"a closing": func(b *bench, id ID) {
			b.hasten(b.epoch(id.Epoch))
			b.run()
			ballot := b.closing(id.Epoch).ballot
			b.hear(1, 1, Close1b{Epoch: id.Epoch, Promised: ballot})
			b.hear(1, 1, Close2b{id.Epoch, ballot})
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

// The epochs of two lost disks stay open for good. That says nothing of those disks' successors.
func TestEpochsThatNeverCloseLeaveLaterQuorumsWide(t *testing.T) {
	b := newBench()
	b.twoLostDisks(func(ID) {})
	later := &series{Series: Series{Seats: []Boot{b.disk.boot, 11, 12}}}
	b.hear(1, 1, Standing{Version: 2, Boot: 21, Lineage: []Boot{11}, Vouched: true})
	for b.now < 2*witnessWait {
		b.run()
	}
	var answers tally
	b.count(&answers, later, 0)
	b.count(&answers, later, 1)
	if b.isQuorum(answers, later) {
		t.Error("a restarted member's disk was trusted, with the third member there to ask")
	}
}

// Enough of them would have the acceptor refuse all new work.
func TestALookupThatCanNeverEndIsNotTakenUp(t *testing.T) {
	const client = 1000
	b := newBench()
	id := b.twoLostDisks(func(ID) {})
	b.Connected(b.now, client, Identity{Role: RoleClient})
	b.Receive(b.now, client, Ask{id})
	b.Disconnected(b.now, client)
	b.run()
	if _, pending := b.Pending(b.now, 0, 1); pending > 0 {
		t.Error("it is pending for good, though no service holds it")
	}
}
