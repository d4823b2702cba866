package participant

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// recoverRecorder is a store that notes which parts it is asked to recover.
type recoverRecorder struct {
	syncCounter
	asked []protocol.Part
}

func (*recoverRecorder) Confirm(protocol.Part) {}

func (s *recoverRecorder) Recover(part protocol.Part, _ protocol.Register) {
	s.asked = append(s.asked, part)
}

// A bare majority cannot decide without the roster, and only a part that is still held has it.
func TestTheRosterIsSoughtInEveryPartOfATransaction(t *testing.T) {
	store := &recoverRecorder{}
	p := New(3, store, store, nil)
	yard, vessel := protocol.Part{Service: "yard"}, protocol.Part{Service: "vessel"}
	p.Reviewed(0, []protocol.Part{yard, vessel}, true)
	p.Recovered(0, yard, protocol.Record{State: protocol.PartCommitted}, true) // a replica applied it, and then died
	p.Tick(flow.AskInterval)
	if !slices.Contains(store.asked, vessel) {
		t.Errorf("it looked only in %v", store.asked)
	}
}

// A report can wait for its sync while the part is aborted and a late Prepare takes it again.
// It speaks of the first hold, and must not be traced as a vote for the second, which no sync covers.
func TestAReportOfAnAbortedPartIsNoVoteForItsNextPrepare(t *testing.T) {
	part := protocol.Part{Service: "yard"}
	recovered := func(p *Participant) { p.Recovered(0, part, protocol.Record{State: protocol.PartHeld}, true) }
	finished := func(p *Participant) { p.Finished(0, part, true) }
	for name, order := range map[string][]func(*Participant){
		"recovered first": {recovered, finished},
		"finished first":  {finished, recovered},
	} {
		t.Run(name, func(t *testing.T) {
			store, votes := &syncCounter{}, 0
			p := New(3, store, store, func(protocol.Part, bool) { votes++ })
			p.Connected(0, 1, protocol.Identity{Role: protocol.RoleAcceptor})
			p.add(part, waiting)
			p.recover(part, protocol.Register{}, 1)
			p.onDecision(protocol.Decision{ID: part.ID, Outcome: protocol.Aborted})
			for _, step := range order {
				step(p)
			}
			p.Tick(0)
			p.add(part, preparing)
			p.Prepared(0, part, nil)
			if p.Synced(0); votes != 0 {
				t.Fatalf("%d votes before a sync covered the second Prepare", votes)
			}
			p.Tick(0)
			if p.Synced(0); votes != 1 {
				t.Errorf("%d votes after it, want 1", votes)
			}
		})
	}
}

// The next phase's job would wait behind it.
func TestARepeatedInquiryIsNotPutToTheStoreAgain(t *testing.T) {
	part, first := protocol.Part{Service: "yard"}, protocol.Register{Promised: protocol.Ballot{Round: 2, Owner: 1}}
	second := protocol.Register{Promised: first.Promised, Accepted: first.Promised, Outcome: protocol.Committed}
	for raise, want := range map[protocol.Register]int{first: 1, second: 2} {
		store := &recoverRecorder{}
		p := New(3, store, store, nil)
		p.add(part, waiting)
		p.onInquiry(0, protocol.Inquiry{Service: part.Service, Raise: first})
		p.onInquiry(0, protocol.Inquiry{Service: part.Service, Raise: raise})
		if p.Recovered(0, part, protocol.Record{State: protocol.PartHeld, Register: first}, true); len(store.asked) != want {
			t.Errorf("the store was asked %d times, want %d", len(store.asked), want)
		}
	}
}

// reportCounter is a store and a network that counts the reports which are sent.
type reportCounter struct {
	recoverRecorder
	reports int
}

func (c *reportCounter) Send(_ protocol.Peer, m protocol.Message) {
	if _, ok := m.(protocol.Report); ok {
		c.reports++
	}
}

// The true group's abort and a replaced machine's commit arrive together.
func TestARegisterThatTakesACommitAfterItWasReadDoesNotCount(t *testing.T) {
	part, ballot := protocol.Part{Service: "yard"}, protocol.Ballot{Round: 2, Owner: 1}
	commit := protocol.Register{Promised: ballot, Accepted: ballot, Outcome: protocol.Committed}
	for abort, want := range map[string]int{"none": 1, "being obeyed": 0, "failed in the store": 0} {
		c := &reportCounter{}
		p := New(3, c, c, nil)
		p.Connected(0, 1, protocol.Identity{Role: protocol.RoleAcceptor})
		p.add(part, waiting).vote = &protocol.Vote{Prepared: true}
		if abort != "none" {
			p.onDecision(protocol.Decision{ID: part.ID, Outcome: protocol.Aborted, Why: protocol.Why{Presumed: true}})
		} else {
			p.recover(part, protocol.Register{}, 0)
		}
		p.onInquiry(0, protocol.Inquiry{Service: part.Service, Raise: commit})
		p.Recovered(0, part, protocol.Record{State: protocol.PartHeld}, true)
		if abort == "failed in the store" {
			p.Finished(0, part, false)
		}
		p.Recovered(0, part, protocol.Record{State: protocol.PartHeld, Register: commit}, true)
		p.Tick(0)
		if p.Synced(0); c.reports != want {
			t.Errorf("abort %s: %d reports, want %d", abort, c.reports, want)
		}
	}
}

// A store that could not be read has shown nothing, and is read again for the next answer.
func TestARegisterThatCannotBeReadKeepsItsPart(t *testing.T) {
	part, store := protocol.Part{Service: "yard"}, &recoverRecorder{}
	p := New(3, store, store, nil)
	s := p.add(part, waiting)
	for _, ok := range []bool{false, true} {
		p.onDecision(protocol.Decision{ID: part.ID, Outcome: protocol.Aborted, Why: protocol.Why{Presumed: true}})
		if p.Recovered(0, part, protocol.Record{State: protocol.PartHeld}, ok); s.aborted() != ok {
			t.Errorf("the store could be read: %v, and the part is discarded: %v", ok, s.aborted())
		}
	}
}

// A store has two parts of one transaction, and the acceptors repeat their answer between any two of its reads.
func TestTwoPartsInABusyStoreAreDiscardedThoughTheAbortIsRepeated(t *testing.T) {
	for name, abort := range map[string]protocol.Decision{
		"presumed": {Outcome: protocol.Aborted, Why: protocol.Why{Presumed: true}},
		"expired":  {Outcome: protocol.Expired, NoCommit: true},
	} {
		store := &recoverRecorder{}
		p := New(3, store, store, nil)
		p.Services = []string{"yard", "vessel"}
		p.add(protocol.Part{Service: "yard"}, waiting)
		s := p.add(protocol.Part{Service: "vessel"}, waiting)
		for i := range 2 {
			p.onDecision(abort)
			p.Recovered(0, store.asked[i], protocol.Record{State: protocol.PartHeld}, true)
		}
		if !s.aborted() {
			t.Errorf("%s: both registers have been read, and the parts are still held", name)
		}
	}
}

// Between the two reads, a replica accepts a replaced machine's commit for both parts, and applies the second.
func TestAPartIsKeptIfAReplicaHasAppliedTheOther(t *testing.T) {
	yard, vessel, store := protocol.Part{Service: "yard"}, protocol.Part{Service: "vessel"}, &recoverRecorder{}
	p := New(3, store, store, nil)
	s := p.add(yard, waiting)
	p.add(vessel, waiting)
	p.onDecision(protocol.Decision{Outcome: protocol.Aborted, Why: protocol.Why{Presumed: true}})
	p.Recovered(0, yard, protocol.Record{State: protocol.PartHeld}, true)
	if p.Recovered(0, vessel, protocol.Record{State: protocol.PartCommitted}, true); s.aborted() {
		t.Error("one part is applied, and the other discarded")
	}
}

// One acceptor cannot vouch for the abort, and the others then repeat it between any two of the store's reads.
func TestTwoPartsInABusyStoreAreDiscardedAfterAVagueAnswer(t *testing.T) {
	store := &recoverRecorder{}
	p := New(3, store, store, nil)
	p.Services = []string{"yard", "vessel"}
	p.add(protocol.Part{Service: "yard"}, waiting)
	s := p.add(protocol.Part{Service: "vessel"}, waiting)
	p.onDecision(protocol.Decision{Outcome: protocol.Expired})
	for i := range 2 {
		p.onDecision(protocol.Decision{Outcome: protocol.Expired, NoCommit: true})
		p.Recovered(0, store.asked[i], protocol.Record{State: protocol.PartHeld}, true)
	}
	if !s.aborted() {
		t.Error("both registers have been read, and the parts are still held")
	}
}

// The store is out of reach between the two reads, for so long that a replica finishes the second part and it is forgotten.
func TestAPartIsReadAgainIfTheOtherHasBeenForgotten(t *testing.T) {
	yard, vessel := protocol.Part{Service: "yard"}, protocol.Part{Service: "vessel"}
	abort := protocol.Decision{Outcome: protocol.Aborted, Why: protocol.Why{Presumed: true}}
	for accepted, discarded := range map[protocol.Outcome]bool{protocol.Committed: false, protocol.Undecided: true} {
		store := &recoverRecorder{}
		p := New(3, store, store, nil)
		s := p.add(yard, waiting)
		p.add(vessel, waiting)
		p.onDecision(abort)
		p.Recovered(0, yard, protocol.Record{State: protocol.PartHeld}, true)
		p.Recovered(0, vessel, protocol.Record{}, false)
		p.onDecision(abort)
		if p.Recovered(0, vessel, protocol.Record{State: protocol.PartForgotten}, true); s.aborted() {
			t.Fatal("one part may have been applied, and the other is discarded on an old read")
		}
		p.Recovered(0, yard, protocol.Record{State: protocol.PartHeld, Register: protocol.Register{Outcome: accepted}}, true)
		if s.aborted() != discarded {
			t.Errorf("its register says %v, and the part is discarded: %v", accepted, s.aborted())
		}
	}
}

// Both parts were found in the store, and a replica has applied vessel's. A part in hand would not be looked at.
func TestALatePrepareDoesNotEndTheLook(t *testing.T) {
	yard, vessel := protocol.Part{Service: "yard"}, protocol.Part{Service: "vessel"}
	abort := protocol.Decision{Outcome: protocol.Aborted, Why: protocol.Why{Presumed: true}}
	commit := protocol.Record{State: protocol.PartHeld, Register: protocol.Register{Outcome: protocol.Committed}}
	forgotten := func(p *Participant) { p.Recovered(0, vessel, protocol.Record{State: protocol.PartForgotten}, true) }
	late := func(part protocol.Part) func(*Participant) {
		return func(p *Participant) { p.onPrepare(0, protocol.Prepare{Op: protocol.Op{Service: part.Service}}) }
	}
	read := func(r protocol.Record) func(*Participant) {
		return func(p *Participant) { p.Recovered(0, yard, r, true) }
	}
	for name, steps := range map[string][]func(*Participant){
		"of the held part":      {late(yard), forgotten},
		"of the forgotten part": {read(protocol.Record{State: protocol.PartHeld}), late(vessel), forgotten},
		"once a commit is seen": {forgotten, read(commit), late(yard)},
	} {
		t.Run(name, func(t *testing.T) {
			store := &recoverRecorder{}
			p := New(3, store, store, nil)
			p.Connected(0, 1, protocol.Identity{Role: protocol.RoleAcceptor})
			s := p.add(yard, waiting)
			p.add(vessel, waiting)
			p.onDecision(abort)
			for _, step := range steps {
				step(p)
			}
			if p.onDecision(abort); s.aborted() {
				t.Error("one part is applied, and the other discarded")
			}
		})
	}
}
