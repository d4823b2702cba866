package protocol_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// Every acceptor has the commit on a whole disk, and nobody lies. Only vessel's store has gone back in time,
// as after a failover to an asynchronous standby. That may cost vessel its part, and must cost nobody else theirs.
func TestAServiceThatLostItsPartCannotUndoASavedCommit(t *testing.T) {
	withControl(t, "A returns too", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		vessel := r.process("vessel").store
		before := vessel.disk.clone()
		r.delay("port vessel", "Decision")
		r.submit("A")
		r.require("client is told t1 committed")

		r.down("A", "B", "vessel")
		r.lose()
		vessel.memory, vessel.disk = before.clone(), before
		if r.up("B"); isControl {
			r.up("A")
		}
		r.up("vessel")
		r.run(5 * time.Second)
		r.lookUp()
		r.requireOneOutcome()
	})
}

// A waits for vessel's vote, while B and C save a commit without it. Then C goes, and vessel's store loses its part.
// So it vetoes when A presses it, and A has an abort for the ballot in which the commit was chosen.
func TestAPressedVetoCannotUndoASavedCommit(t *testing.T) {
	withControl(t, "vessel keeps its part", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		vessel := r.process("vessel").store
		before := vessel.disk.clone()
		r.holds = []filter{
			{from: []string{"vessel"}, to: []string{"A"}, kinds: []string{"Vote"}},
			{to: []string{"A"}, kinds: []string{"Phase2a", "Decision"}},
			{to: []string{"port", "vessel"}, kinds: []string{"Decision"}},
		}
		id := r.submit("A")
		r.cuts[[2]*process{r.process("client"), r.process("A")}] = true
		r.rewire()
		r.run(500 * time.Millisecond)
		r.require("client is told t1 committed")

		if r.down("C"); !isControl {
			vessel.memory, vessel.disk = before.clone(), before
		}
		r.run(4 * time.Second)
		accepted := r.process("A").acceptor().Inspect(id).Accepted
		if !isControl && (accepted == nil || !accepted.Ballot.IsZero() || accepted.Votes.Outcome() != protocol.Aborted) {
			t.Fatalf("the set-up did not lead to an abort in ballot 0, but to %v", accepted)
		}
		r.lose()
		r.run(5 * time.Second)
		r.require("port applies t1")
		r.requireOneOutcome()
	})
}

// vessel is started on the wrong directory, or a second replica is given a store of its own. The empty store holds
// nothing, and says so in the service's name. The real store is never harmed.
func TestAnEmptyStoreCannotSettleForTheRealOne(t *testing.T) {
	withControl(t, "vessel is only away", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.run(30 * time.Second) // the real store has settled some epochs
		r.delay("vessel", "Decision")
		r.submit("A")
		r.require("client is told t1 committed", "port applies t1")
		r.down("vessel")
		r.lose()

		vessel := r.process("vessel")
		real := vessel.store
		if !isControl {
			vessel.store = &store{owner: vessel}
			r.up("vessel")
		}
		r.run(2 * rigRetention)
		r.down("vessel")
		vessel.store = real
		r.up("vessel")
		r.run(5 * time.Second)
		r.requireOneOutcome()
	})
}

// The copy has all that is needed to apply the part. The acceptors no longer know the outcome, so it must not be guessed.
func TestARestoredStoreDoesNotDiscardACommittedPart(t *testing.T) {
	withControl(t, "the copy is restored within the retention", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		vessel := r.process("vessel").store
		r.delay("vessel", "Decision")
		r.submit("A")
		backup := vessel.disk.clone()
		r.lose()
		r.run(30 * time.Second)
		r.require("client is told t1 committed", "port applies t1", "vessel applies t1")
		if !isControl {
			r.run(2 * rigRetention)
		}
		r.down("vessel")
		vessel.memory, vessel.disk = backup.clone(), backup
		r.up("vessel")
		r.run(5 * time.Second)
		r.requireOneOutcome()
	})
}

// This one passes. It shows what no design can do. If vessel's store goes back in time along with the acceptors' disks
// that are in reach, a commit that was told leaves all of them as does a transaction that vessel never heard of. That
// second history has no bad disk, so P4 demands a decision and P1 an abort.
func TestACommitThatBothDisksAndAStoreLostLooksLikeNoCommit(t *testing.T) {
	for _, x := range []struct{ name, cutOff, old, inReach string }{
		{"one old disk, and an acceptor away", "C", "B", "B C"},
		{"every disk loses its last writes", "", "A B C", "A B C"},
	} {
		history := func(committed bool) (disks [][]byte, stores []contents) {
			r := startRig(t, rigSetup{})
			if x.cutOff != "" {
				r.isolate(x.cutOff)
			}
			for _, p := range r.processes[:3] {
				p.backup = p.log.clone()
			}
			vessel := r.process("vessel").store
			before := vessel.disk.clone()
			if r.delay("port vessel", "Decision"); !committed {
				r.delay("vessel", "Prepare")
			}
			r.submit("A")
			if r.down("A", "B", "C", "port", "vessel"); committed {
				r.require("client is told t1 committed")
				vessel.disk = before
				for name := range strings.FieldsSeq(x.old) {
					r.process(name).log = r.process(name).backup
				}
			}
			for name := range strings.FieldsSeq(x.inReach) {
				disks = append(disks, bytes.Join(r.process(name).log.records, nil))
			}
			return disks, []contents{r.process("port").store.disk, vessel.disk}
		}
		disks1, stores1 := history(true)
		disks2, stores2 := history(false)
		if !reflect.DeepEqual(disks1, disks2) || !reflect.DeepEqual(stores1, stores2) || len(stores1[0].held) != 1 {
			t.Errorf("%s: the two histories can be told apart", x.name)
		}
	}
}

// The services that are whole need not wait for the missing acceptor, if the answers in reach prove the commit without vessel's.
func TestARestoredStoreDoesNotHoldUpACommitThatOthersProve(t *testing.T) {
	// restoreVessel commits t1, stops A, and has vessel lose its part.
	restoreVessel := func(t *testing.T, notTold string) *rig {
		r := startRig(t, rigSetup{})
		vessel := r.process("vessel").store
		before := vessel.disk.clone()
		r.delay(notTold, "Decision")
		r.submit("A")
		r.run(time.Second / 10)
		r.require("client is told t1 committed")
		r.down("A", "vessel")
		r.lose()
		vessel.memory, vessel.disk = before.clone(), before
		r.lines = nil
		return r
	}
	t.Run("port has applied its part", func(t *testing.T) {
		r := restoreVessel(t, "vessel")
		r.isolate("port")
		r.down("B")
		r.up("B", "vessel")
		r.submitAgain()
		r.run(time.Second) // vessel's veto is heard first
		r.heal()
		r.run(5 * time.Second)
		r.require("client is told t1 committed")
	})
	t.Run("a majority has not restarted", func(t *testing.T) {
		r := restoreVessel(t, "port vessel")
		r.down("port")
		for _, name := range []string{"B", "C"} { // a ballot was begun and given up, so ballot 0 cannot be repeated
			p := r.process(name)
			link := p.links[slices.IndexFunc(p.links, func(l *link) bool { return l.other(p).log != nil })]
			p.Send(link.peer, protocol.Phase1a{ID: r.submits["t1"].ID, Ballot: protocol.Ballot{Round: 1, Owner: 1}})
		}
		r.up("vessel")
		r.submitAgain()
		r.run(5 * time.Second)
		r.require("client is told t1 committed")
		r.up("port")
		r.run(5 * time.Second)
		r.require("port applies t1")
	})
}

// C drops the list on the others' word, without reading it. It must still know that the list named vessel.
func TestARestoredStoreDoesNotDiscardOnTheWordOfAnAcceptorThatWasAway(t *testing.T) {
	r := startRig(t, rigSetup{})
	vessel := r.process("vessel").store
	r.delay("vessel", "Decision")
	id := r.submit("A")
	backup := vessel.disk.clone()
	r.lose()
	r.run(30 * time.Second)
	r.down("C")
	r.run(2 * rigRetention)
	r.up("C")
	r.run(time.Second)
	if got := r.process("C").acceptor().Inspect(id).Outcome; got != protocol.Expired {
		t.Fatalf("C has the outcome %v", got)
	}

	// That is said only to a member which needs it, and not in every heartbeat.
	r.delay("C", "Series")
	r.run(100 * time.Millisecond)
	for _, d := range r.held {
		if s := d.message.(protocol.Series); len(s.Named) > 0 {
			t.Errorf("%s still tells C of %v", d.from.name, s.Named)
		}
	}

	r.down("A", "B", "vessel")
	vessel.memory, vessel.disk = backup.clone(), backup
	r.up("vessel")
	r.run(5 * time.Second)
	r.requireOneOutcome()
}

// restoreAfterTheRetention commits t1, lets its list be dropped, and stops vessel with a copy of its store that holds the part.
func (r *rig) restoreAfterTheRetention() {
	vessel := r.process("vessel").store
	r.delay("vessel", "Decision")
	r.submit("A")
	backup := vessel.disk.clone()
	r.lose()
	r.run(30*time.Second + 2*rigRetention)
	r.require("client is told t1 committed", "port applies t1", "vessel applies t1")
	r.down("vessel")
	vessel.memory, vessel.disk = backup.clone(), backup
}

// commitAnother commits a transaction of vessel alone, in the series that A has open.
func (r *rig) commitAnother(name string) {
	m := protocol.Submit{Nonce: protocol.Nonce{1}, Ops: []protocol.Op{{Service: "vessel"}}}
	m.ID = protocol.Mint(r.process("A").acceptor().Status().Notice.Epoch, m.Nonce, m.Ops)
	r.names[m.ID] = name
	r.call(m)
	r.run(time.Second)
	r.require("vessel applies " + name)
}

// A store lists all that it holds, also to a process whose credential names another service: one that shares
// the database, or the same under a new name. That no list named that service says nothing of vessel's part.
func TestARestoredStoreDoesNotDiscardThePartOfAnotherCredential(t *testing.T) {
	withControl(t, "vessel opens the copy", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.restoreAfterTheRetention()
		if !isControl {
			r.process("vessel").who.Services = []string{"yard"}
		}
		r.up("vessel")
		r.run(5 * time.Second)
		r.requireOneOutcome()
	})
}

func TestAPartThatWaitsForAnOperatorCountsAsStuck(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	r.restoreAfterTheRetention()
	r.up("vessel")
	vessel := r.process("vessel")
	machine := vessel.machine.(*participant.Participant)
	machine.OnInDoubt = func(protocol.Part) {}
	if r.run(5 * time.Second); machine.Stuck() != 1 {
		t.Errorf("%d parts are stuck, want 1", machine.Stuck())
	}
	vessel.store.memory.held = nil // as a replica would, once it is forced
	if r.run(time.Second); machine.Stuck() != 0 {
		t.Errorf("%d parts are stuck, and none is held", machine.Stuck())
	}
}

// The acceptors refuse a service for which they keep too many lists, and an operator may take days to come.
func TestAPartThatWaitsForAnOperatorKeepsNoLaterLists(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	r.restoreAfterTheRetention()
	r.up("vessel")
	r.run(time.Second)
	r.commitAnother("t2")
	r.run(30*time.Second + 2*rigRetention)
	for _, s := range r.process("A").acceptor().Status().Services {
		if s.KeptLists > 0 {
			t.Errorf("%d lists are kept for %s", s.KeptLists, s.Name)
		}
	}
	if r.requireOneOutcome(); len(r.process("vessel").store.memory.held) != 1 {
		t.Error("the part has been released")
	}
}

// vessel was restored to before it prepared, so it vetoes a commit that B and C both have. B has restarted, but
// no old disk could hide an abort from a majority that has the commit in ballot 0.
func TestABareMajorityDecidesThoughAServiceContradictsIt(t *testing.T) {
	withControl(t, "A returns too", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		vessel := r.process("vessel").store
		before := vessel.disk.clone()
		r.delay("port vessel", "Decision")
		r.submit("A")
		r.require("client is told t1 committed")

		r.down("A", "B", "vessel")
		r.lose()
		vessel.memory, vessel.disk = before.clone(), before
		if r.up("B", "vessel"); isControl {
			r.up("A")
		}
		if r.run(5 * time.Second); !r.saw("port applies t1") {
			t.Error("a majority and both services have talked for five seconds, and port still holds its locks")
		}
	})
}

// The same, but C has missed the commit, and takes vessel's veto for an abort in ballot 0. Only A knows which of the two
// has a majority, so port waits for it.
func TestABallot0ThatARestoredStoreHasSplitWaitsOnlyForTheMissingAcceptor(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	vessel := r.process("vessel").store
	before := vessel.disk.clone()
	r.delay("port vessel", "Decision")
	r.delay("C", "Phase2a")
	id := r.submit("A")
	r.require("client is told t1 committed")

	r.down("A", "B", "vessel")
	r.lose()
	vessel.memory, vessel.disk = before.clone(), before
	r.up("B", "vessel")
	veto := protocol.Proposal{Votes: protocol.Votes{Services: r.services, Aborted: 2}} // as vessel's direct vote would make C accept
	b := r.process("B")
	b.Send(b.links[slices.IndexFunc(b.links, func(l *link) bool { return l.other(b).name == "C" })].peer, protocol.Phase2a{ID: id, Proposal: veto})
	r.requireWaitUntil(func() { r.up("A") }, "port applies t1")
}

// loseVesselsPartAmongFive has only some members accept t1's commit. All then stop, and vessel's store loses its part.
func loseVesselsPartAmongFive(t *testing.T, missedBy string) *rig {
	r := &rig{world: newWorld(5), t: t}
	vessel := r.process("vessel").store
	before := vessel.disk.clone()
	r.process("B").backup = r.process("B").log.clone()
	r.delay(missedBy, "Phase2a Decision")
	r.delay("port vessel", "Decision")
	if id := r.submit("A"); r.process("A").acceptor().Inspect(id).Accepted == nil && !r.saw("client is told t1 committed") {
		t.Fatal("the set-up did not have A accept the commit")
	}
	r.down("A", "B", "C", "D", "E", "vessel")
	r.lose()
	vessel.memory, vessel.disk = before.clone(), before
	return r
}

// Of five, A alone has t1's commit, E is away, and vessel has lost its part. Nothing was chosen, but see the next test.
func TestACommitThatARestoredStoreContradictsWaitsOnlyForTheMissingAcceptor(t *testing.T) {
	t.Parallel()
	r := loseVesselsPartAmongFive(t, "B C D E")
	for _, name := range []string{"A", "B", "C", "D", "vessel"} {
		r.start(r.process(name))
	}
	r.requireWaitUntil(func() { r.start(r.process("E")) }, "port discards t1", "port applies t1")
}

// Those in reach have the same as in the last test. But A, B and E had saved the commit, and B's disk is silently old.
func TestAVetoDoesNotOutweighACommitThatTheLeaderHasHeardOf(t *testing.T) {
	t.Parallel()
	r := loseVesselsPartAmongFive(t, "C D")
	r.require("client is told t1 committed")
	r.process("B").log = r.process("B").backup
	for _, name := range []string{"A", "B", "C", "D", "vessel"} {
		r.start(r.process(name))
	}
	r.run(10 * time.Second)
	r.start(r.process("E"))
	r.run(5 * time.Second)
	if r.requireOneOutcome(); !r.saw("port applies t1") {
		t.Error("every acceptor is back, and port has not applied its part")
	}
}

// A hangingStore's first Prepare passes the store's checks, and then waits until resume is called. It cannot be evicted.
type hangingStore struct {
	*store
	resume     func()
	looksAgain bool // at the floor, as the contract demands. Within the retention nothing depends on that
}

func (s *hangingStore) Prepare(part protocol.Part, payload []byte, roster protocol.Roster, priority uint64, span *protocol.Span, client string) {
	if s.resume != nil {
		s.store.Prepare(part, payload, roster, priority, span, client)
		return
	}
	s.resume = func() {
		if s.looksAgain && s.memory.isBelowFloor(part) {
			return
		}
		s.memory.held = append(s.memory.held, part)
		s.memory.setRecord(part, roster, protocol.Register{})
		s.disk = s.memory.clone()
	}
}

// Nothing is restored here. But a part that came to be held after its service had settled the epoch would look the same.
func TestAHandlerThatReturnsAfterTheRetentionNeedsNoOperator(t *testing.T) {
	withControl(t, "it returns within the retention", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		vessel := r.process("vessel")
		hanging := &hangingStore{store: vessel.store, looksAgain: !isControl}
		r.down("vessel")
		vessel.machine = vessel.newParticipant(3, hanging)
		r.rewire()
		r.run(time.Second)
		r.submit("A")
		r.run(30 * time.Second)
		r.require("port discards t1")
		if r.commitAnother("t2"); !isControl {
			r.run(30*time.Second + 2*rigRetention)
		}
		hanging.resume()
		r.down("vessel")
		r.up("vessel")
		if r.run(5 * time.Second); len(vessel.store.memory.held) > 0 || isControl && !r.saw("vessel discards t1") {
			t.Error("everybody has talked for five seconds, and vessel still holds its locks")
		}
	})
}
