package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// In a group of six the zones are A and D, B and E, and C and F.
var six = rigSetup{members: 6, spare: true}

// With three acceptors port would keep its locks until vessel or C was back, and no epoch would close.
func TestAnEvenGroupKeepsNoLocksAndNoEpochsForAZoneThatHasDied(t *testing.T) {
	t.Parallel()
	for _, x := range []struct {
		setup rigSetup
		zone  []string
	}{{six, []string{"C", "F"}}, {rigSetup{members: 4}, []string{"C"}}} {
		r := startRig(t, x.setup)
		r.delay("vessel", "Prepare")
		id := r.submit("C")
		r.down(append(x.zone, "vessel")...)
		r.lose()
		r.run(2 * time.Second)
		r.require("port discards t1")

		r.run(2 * rigRetention)
		if st := r.process("A").acceptor().Status(); st.SpilledEpochs > 0 || st.ListsDropped == 0 {
			t.Errorf("%d epochs are spilled, and %d lists dropped", st.SpilledEpochs, st.ListsDropped)
		}
		if !r.process("port").store.memory.isBelowFloor(protocol.Part{ID: id, Service: "port"}) {
			t.Error("port must still keep its records of duplicates")
		}
	}
}

// commitWithoutBAndE has t1 saved by all but B and E. Only vessel hears of that, and goes down.
func (r *rig) commitWithoutBAndE() {
	r.backUp()
	r.delay("B E", "Phase2a")
	r.delay("port", "Decision")
	r.submit("C")
	r.require("client is told t1 committed", "vessel applies t1")
	r.down("vessel", "client")
}

// The zone that dies has half of those who saved the commit, and one of the other two forgets it.
func TestAnEvenGroupOutlastsAZoneAndAnOldDisk(t *testing.T) {
	t.Parallel()
	r := startRig(t, six)
	r.commitWithoutBAndE()
	r.down("A", "C", "F")
	r.lose()
	r.process("A").log = r.process("A").backup
	r.up("A")
	r.run(5 * time.Second)
	r.require("port applies t1")
}

// The same, but the other of those two comes back empty. Nobody in reach remembers the commit.
func TestAnEvenGroupDoesNotCountAnEmptyDisk(t *testing.T) {
	t.Parallel()
	r := startRig(t, six)
	r.commitWithoutBAndE()
	r.down("A", "C", "D", "F")
	r.lose()
	r.process("A").log = r.process("A").backup
	r.wipe("D")
	r.up("A", "D")
	r.run(20 * time.Second)
	r.requireOneOutcome()
	r.up("F")
	r.run(5 * time.Second)
	r.require("port applies t1")
}

// C and F alone have accepted t1's commit. C is replaced, and returns with F. They meet one member that is resumed from a
// snapshot and one that is empty, either of which is beyond the limit of a group of three.
func TestAnEvenGroupLetsNoReplacedMachineChooseAStrayCommit(t *testing.T) {
	t.Parallel()
	r, same := startRig(t, six), startRig(t, six)
	same.isolate("B")
	r.delay("A B D E", "Phase2a")
	r.submit("C")
	r.isolate("C")
	r.isolate("F")
	r.down("vessel")
	r.lose()
	r.up("C2")
	r.run(30 * time.Second)
	r.require("port discards t1")

	r.down("A", "B", "D", "E", "C2", "port", "client")
	r.resumeB(same)
	r.wipe("A")
	r.heal()
	r.up("A", "vessel")
	r.run(10 * time.Second)
	r.requireOneOutcome()
	r.down("C")
	r.up("D", "E")
	r.run(5 * time.Second)
	r.require("vessel discards t1")
}

// A replacement that has caught up must not pass for the disk that it replaced, which may still vote.
func TestAnEvenGroupNeverGivesASeatTwoDisks(t *testing.T) {
	t.Parallel()
	r := startRig(t, six)
	old := r.process("C").acceptor().Status().Incarnation
	r.isolate("C")
	r.up("C2")
	r.run(30 * time.Second)
	st := r.process("C2").acceptor().Status()
	if !st.Joined || st.MissingLists+st.EpochsBeforeRestart > 0 {
		t.Fatal("the replacement has not caught up")
	}
	if slices.Contains(st.Lineage, old) || slices.Contains(st.Lineage, 0) {
		t.Errorf("the new disk claims to hold %v", st.Lineage)
	}
}

// The client is told, a zone dies, and vessel comes back without its part.
func TestAnEvenGroupIsNotHeldUpByARestoredStore(t *testing.T) {
	t.Parallel()
	r := startRig(t, six)
	vessel := r.process("vessel").store
	before := vessel.disk.clone()
	r.delay("port vessel", "Decision")
	r.delay("B E", "Phase2a")
	r.submit("C")
	r.require("client is told t1 committed")
	r.down("C", "F", "vessel")
	r.lose()
	vessel.memory, vessel.disk = before.clone(), before
	r.up("vessel")
	r.submitAgain()
	r.run(5 * time.Second)
	r.require("port applies t1")
}

// No service is up, the client has only the id, and a machine has been replaced since.
func TestAnEvenGroupAnswersALookupWithoutAnyService(t *testing.T) {
	t.Parallel()
	r := startRig(t, six)
	r.delay("A B C D E F", "Vote")
	r.submit("C")
	r.down("C", "F", "port", "vessel", "client")
	r.lose()
	r.up("C2", "client")
	r.lookUp()
	r.requireAbortTold()
}

// vessel vetoes t1, on the direct path or through the coordinator. Phase 1 could not tell two values of ballot 0 apart.
func TestAnEvenGroupAbortsOnlyInABallotForTheAbort(t *testing.T) {
	t.Parallel()
	for _, distance := range []time.Duration{0, 100 * time.Millisecond} {
		r := startRig(t, six)
		r.distance = distance
		r.run(time.Second)
		vetoed := protocol.Mint(r.process("A").acceptor().Status().Notice.Epoch, protocol.Nonce{}, []protocol.Op{{Service: "port"}, {Service: "vessel"}})
		r.process("vessel").store.memory.vetoed = []protocol.Part{{ID: vetoed, Service: "vessel"}}
		id := r.submit("A")
		r.run(time.Second)
		r.require("port discards t1")
		for _, p := range r.processes[:6] {
			if a := p.acceptor().Inspect(id).Accepted; a != nil && (a.Ballot.IsZero() || !paxos.IsFor(a.Ballot, protocol.Aborted)) {
				t.Errorf("%s has accepted %+v", p.name, a)
			}
		}
	}
}

// Of the survivors only B has accepted t1's commit, so the closer's guess at the list is wrong. Were that ballot to propose what
// phase 1 finds, the closer could be resumed from a snapshot and propose another list in it.
func TestAnEvenGroupClosesOnlyInABallotForTheList(t *testing.T) {
	t.Parallel()
	r := startRig(t, six)
	r.delay("A D E F", "Phase2a")
	id := r.submit("C")
	r.down("port", "vessel", "client", "C", "F")
	r.delay("A B D E", "Close2a")
	proposed := false
	for range 300 {
		r.run(100 * time.Millisecond)
		for _, d := range r.held {
			m, ok := d.message.(protocol.Close2a)
			if ok && m.Epoch == id.Epoch && d.from.name != "B" {
				owner := paxos.OwnerFor(m.List, d.from.who.Member, d.from.acceptor().Status().Incarnation)
				if proposed = true; m.List.Outcome(id.Digest) != protocol.Committed || m.Ballot.Owner != owner {
					t.Fatalf("%s proposes %+v", d.from.name, m)
				}
			}
			if ok && !d.link.down {
				d.to.machine.Receive(r.now, d.link.peer, m)
			}
		}
		r.held = nil
	}
	if !proposed {
		t.Error("no list was proposed")
	}
}

// Silence is no abort in an even group either.
func TestAnEvenGroupHearsAWitnessOfLostWrites(t *testing.T) {
	t.Parallel()
	r := startRig(t, six)
	members := []string{"A", "B", "C", "D", "E", "F"}
	for _, p := range r.processes[:6] {
		p.backup = p.log.clone()
	}
	r.delay("vessel", "Decision")
	id := r.submit("A")
	r.require("port applies t1")
	r.process("port").store.disk = r.process("port").store.memory.clone()
	r.down(append(members, "port")...)
	r.lose()
	for _, p := range r.processes[:6] {
		p.log = p.backup
	}
	r.up(members...)
	r.run(2 * rigRetention)
	r.requireOneOutcome()
	if err := r.force(id, true, members...); err != nil {
		t.Error(err)
	}
	r.run(time.Second)
	r.require("vessel applies t1")
}

// Half of the disks are lost, which leaves the older series no majority.
func TestAnEvenGroupThatHasLostHalfItsDisksWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	r := startRig(t, six)
	r.delay("A B C D E F", "Vote Ask")
	id := r.submit("A")
	r.down("A", "B", "C")
	r.lose()
	r.wipe("A", "B", "C")
	r.up("A", "B", "C")
	if r.run(20 * time.Second); r.saw("port discards t1") || r.saw("port applies t1") {
		t.Fatalf("three disks have decided: %q", r.lines)
	}
	if err := r.force(id, false, "A", "B", "C", "D", "E", "F"); err != nil {
		t.Error(err)
	}
	r.require("port discards t1", "vessel discards t1")
}

func TestAnEvenGroupCountsANewDiskInASeriesThatOpenedAfterIt(t *testing.T) {
	t.Parallel()
	t.Run("control, everybody has met the new disk", func(t *testing.T) { decideWithANewDisk(t) })
	t.Run("only D and E have", func(t *testing.T) { decideWithANewDisk(t, "A", "B", "C") })
}

// Of six, F gets a new disk, which some do not meet. E and F are out of reach when t1's series opens, and F is back when D dies.
func decideWithANewDisk(t *testing.T, strangers ...string) {
	r := startRig(t, rigSetup{members: 6})
	r.down("F")
	r.wipe("F")
	for _, name := range strangers {
		r.cuts[[2]*process{r.process("F"), r.process(name)}] = true
	}
	r.up("F")
	r.run(5 * time.Second)
	r.isolate("F")
	r.down("D", "E")
	r.up("D")
	r.run(5 * time.Second)

	r.delay("A B C D E F", "Vote DirectVote")
	r.submit("A")
	r.down("D")
	r.lose()
	r.heal()
	if r.run(5 * time.Second); !r.saw("port applies t1") && !r.saw("port discards t1") {
		t.Error("a majority and both services have talked for five seconds, and port still holds its locks")
	}
}

// B, C and D save t1's commit. A has seen B's disk get further than its backup, and not C's.
func TestANoticedOldDiskDoesNotVoteBesideASilentOne(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{members: 4})
	r.backUp()
	r.run(rigRetention / 2)
	r.isolate("A")
	r.process("C").backup = r.process("C").log.clone()
	r.delay("port vessel", "Decision")
	r.submit("D")
	r.require("client is told t1 committed")
	r.down("B", "C", "D")
	r.lose()
	for _, name := range []string{"B", "C"} {
		r.process(name).log = r.process(name).backup
	}
	r.heal()
	r.up("B", "C")
	r.run(10 * time.Second)
	r.requireOneOutcome()
}
