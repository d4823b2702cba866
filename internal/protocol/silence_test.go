package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// After a majority has restarted, silence is not an abort; see package dispute.

func (r *rig) forceCommit() {
	r.t.Helper()
	if err := r.force(r.submits["t1"].ID, true, "A", "B", "C"); err != nil {
		r.t.Error(err)
	}
	r.run(time.Second)
}

// Only port has applied t1, and it stays away for longer than the retention.
func TestSilenceIsNoAbortHoweverLongItLasts(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	commitAndLoseEveryRecord(r, "port")
	r.run(10 * time.Second)
	r.lookUp()
	r.submitAgain()
	r.run(3 * rigRetention)
	r.requireOneOutcome()

	r.up("port")
	r.run(10 * time.Second)
	r.forceCommit()
	r.require("vessel applies t1")
	r.requireOneOutcome()
}

// commitAndLoseAAndC has port apply t1 without B. All but B then go down, and A and C lose their last writes.
func (r *rig) commitAndLoseAAndC() {
	r.isolate("B")
	r.backUp()
	r.delay("vessel", "Decision")
	r.submit("A")
	r.require("port applies t1")
	r.down("A", "C", "port", "vessel", "client")
	r.lose()
	r.process("A").log, r.process("C").log = r.process("A").backup, r.process("C").backup
}

// A majority restarts while the third member is away. vessel asks one that has yet to hear from that member.
func TestSilenceIsNoAbortAtAMemberThatCannotTellWhoHasRestarted(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	r.commitAndLoseAAndC()
	r.heal()
	r.up("A", "C")
	r.run(10 * time.Second)

	r.down("A", "C")
	r.cuts[[2]*process{r.process("B"), r.process("vessel")}] = true
	r.up("A", "vessel")
	r.run(10 * time.Second)
	r.requireOneOutcome()
}

// The same, but vessel asks the member that did not restart. It has lost touch with C, and not heard that C did.
func TestSilenceIsNoAbortAtAMemberThatHasMissedARestart(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	r.commitAndLoseAAndC()
	vessel := r.process("vessel")
	r.cuts = map[[2]*process]bool{{r.process("B"), r.process("C")}: true, {r.process("A"), vessel}: true, {r.process("C"), vessel}: true}
	r.up("A", "C")
	r.run(10 * time.Second)
	r.requireAbortAt("B")

	r.up("vessel")
	r.run(10 * time.Second)
	r.requireOneOutcome()
}

// Every disk is whole. P4 holds however long a service was away, with no operator.
func TestSilenceKeepsLocksOnlyUntilEveryServiceIsBack(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*rig){
		"vessel waits":                  func(r *rig) { r.up("vessel"); r.run(10 * time.Second) },
		"for longer than the retention": func(r *rig) { r.up("vessel"); r.run(3 * rigRetention) },
		"both are away for that long":   func(r *rig) { r.run(3 * rigRetention); r.up("vessel") },
		"and never there at the same time": func(r *rig) {
			for _, name := range []string{"port", "vessel"} {
				r.up(name)
				r.run(2 * rigRetention)
				r.down(name)
				r.run(20 * time.Second)
			}
			r.up("vessel")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRig(t, rigSetup{})
			id := r.presumeAbort()
			if meanwhile(r); r.saw("vessel discards t1") {
				t.Fatal("vessel has discarded its part, and port may have applied its own")
			}
			r.up("port")
			r.run(5 * time.Second)
			r.require("port discards t1", "vessel discards t1")
			if r.run(2 * rigRetention); !r.process("port").store.memory.isBelowFloor(protocol.Part{ID: id, Service: "port"}) {
				t.Error("nothing is held, and the services must still keep their records")
			}
		})
	}
}

// port is gone for good, so nobody can dispute anything.
func TestSilenceCanBeEndedByAnOperatorAtOnce(t *testing.T) {
	t.Parallel()
	for want, commit := range map[string]bool{"vessel applies t1": true, "vessel discards t1": false} {
		r := startRig(t, rigSetup{})
		id := r.presumeAbort()
		r.up("vessel")
		r.run(5 * time.Second)
		for _, p := range r.processes[:3] {
			if pending, _ := p.acceptor().Pending(r.now, 0, 10); len(pending) != 1 || pending[0].ID != id || !slices.Equal(pending[0].Awaited, []string{"port"}) {
				t.Errorf("%s does not show that t1 waits for port: %+v", p.name, pending)
			}
		}
		if err := r.force(id, commit, "A", "B", "C"); err != nil {
			t.Error(err)
		}
		if r.run(time.Second); r.force(id, !commit, "A", "B", "C") == nil {
			t.Error("it was forced both ways")
		}
		r.require(want)
		r.up("port")
		r.lookUp()
		r.requireOneOutcome()
	}
}

// The list that lacks t1's commit is dropped, since vessel's store seemed to hold nothing. The acceptor that vessel then
// asks has only ever had the tombstone.
func TestSilenceOfADroppedListIsNoAbort(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*rig) (answering []string){
		"at a member that had it": func(*rig) []string { return []string{"A", "B", "C"} },
		"at a new disk": func(r *rig) []string {
			r.down("B")
			r.wipe("B")
			r.up("B")
			for _, name := range []string{"A", "C"} {
				r.cuts[[2]*process{r.process(name), r.process("vessel")}] = true
			}
			return []string{"A", "B", "C"}
		},
		"at a successor": func(r *rig) []string {
			r.retireInto(1)
			r.run(30 * time.Second)
			r.down("A", "B", "C")
			return []string{"D", "E", "F"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRig(t, rigSetup{groups: 2})
			id := commitAndLoseEveryRecord(r, "vessel")
			r.run(10 * time.Second)
			r.say("vessel", protocol.Settled{})
			if r.run(2 * rigRetention); r.process("A").acceptor().Inspect(id).Outcome != protocol.Expired {
				t.Fatal("the set-up did not lead to a dropped list")
			}
			answering := change(r)
			r.run(10 * time.Second)
			r.up("vessel")
			r.run(10 * time.Second)
			r.requireOneOutcome()
			if err := r.force(id, true, answering...); err != nil {
				t.Error(err)
			}
			r.require("vessel applies t1")
		})
	}
}

func TestACommitThatOnlyItsClientKnowsOutlastsEveryDisksLastWrites(t *testing.T) {
	withOpenBug(t, "core-8", "port has heard of the commit", func(t *testing.T, isControl bool) { loseAToldCommit(t, isControl).requireOneOutcome() })
}

func TestAnOutcomeThatNoDiskHasSplitsNothing(t *testing.T) {
	t.Parallel()
	if r := loseAToldCommit(t, false); r.saw("port applies t1") {
		r.require("vessel applies t1")
	} else {
		r.require("port discards t1", "vessel discards t1")
	}
}

// loseAToldCommit has every acceptor lose t1's commit, while both services are down.
func loseAToldCommit(t *testing.T, portHasHeard bool) *rig {
	r := startRig(t, rigSetup{})
	r.backUp()
	if r.delay("vessel", "Decision"); !portHasHeard {
		r.delay("port", "Decision")
	}
	r.submit("A")
	r.require("client is told t1 committed")
	r.process("port").store.disk = r.process("port").store.memory.clone()
	r.down("port", "vessel")
	r.loseEveryLastWrite()
	r.run(10 * time.Second)
	r.up("port", "vessel")
	r.run(5 * time.Second)
	return r
}

// Every disk loses the opening of t1's series, and all that followed. port has forgotten t1, so the services cannot
// decide it, though they are all there.
func TestAnOperatorCanReleaseWhatTheServicesCannotDecide(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	r.backUp()
	r.down("A")
	r.up("A")
	r.run(5 * time.Second)
	r.delay("vessel", "Decision")
	r.delay("A B C", "Ask")
	id := r.submit("A")
	r.run(30 * time.Second)
	if !r.process("port").store.memory.isBelowFloor(protocol.Part{ID: id, Service: "port"}) {
		t.Fatal("the set-up did not lead port's floor past t1")
	}

	r.loseEveryLastWrite()
	r.down("C") // so the others take vessel's word that the epoch exists
	r.run(10 * time.Second)
	r.up("C")
	r.run(10 * time.Second)
	r.forceCommit()
	r.require("vessel applies t1")
}
