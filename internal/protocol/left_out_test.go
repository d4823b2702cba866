package protocol_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// startWithoutC returns a rig whose open series leave out C, which has been cut off for a while.
func startWithoutC(t *testing.T, setup rigSetup) *rig {
	r := startRig(t, setup)
	r.isolate("C")
	r.run(2 * time.Second)
	return r
}

// rejoinC lets C hear of the series that leave it out. They stay the clients' for as long as no Extend arrives.
func (r *rig) rejoinC() {
	r.delay("A B C", "Extend")
	r.heal()
	r.run(100 * time.Millisecond)
}

func TestAServiceThatDiesWhileAMemberStaysAwayKeepsNoOthersLocks(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 5} {
		r := startWithoutC(t, rigSetup{members: members})
		r.delay("vessel", "Prepare")
		r.submit("A")
		r.down("vessel")
		r.lose()
		r.run(time.Second)
		r.require("port discards t1")
	}
}

// requireNoLocksKeptForADeadService has vessel die before it hears of t1.
func (r *rig) requireNoLocksKeptForADeadService() {
	r.delay("vessel", "Prepare")
	r.submit("A")
	r.down("vessel")
	r.lose()
	r.run(5 * time.Second)
	r.require("port discards t1")
}

// hangC stops C's syncs, and gives it something to sync.
func (r *rig) hangC() {
	r.process("C").stalled = true
	m := protocol.Submit{Nonce: protocol.Nonce{1}, Ops: []protocol.Op{{Service: "port"}}}
	m.ID = protocol.Mint(r.process("A").acceptor().Status().Notice.Epoch, m.Nonce, m.Ops)
	r.names[m.ID] = "t0"
	r.call(m)
}

// core-20003.
func TestAServiceThatDiesWhileAMembersDiskHangsKeepsNoOthersLocks(t *testing.T) {
	t.Parallel()
	for _, members := range []int{3, 5} {
		r := startRig(t, rigSetup{members: members})
		r.hangC()
		r.run(12 * time.Second)
		series := r.process("A").acceptor().Status().Notice.Epoch.Series
		if r.requireNoLocksKeptForADeadService(); r.process("A").acceptor().Status().Notice.Epoch.Series != series {
			t.Error("new series keep being opened while the disk hangs")
		}
	}
}

// Once C's disk works again, A and C must be able to commit in ballot 0.
func TestAMemberWhoseDiskHungIsTakenBack(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	r.hangC()
	r.run(12 * time.Second)
	r.process("C").stalled = false
	r.run(time.Second)
	r.delay("B", "Phase2a")
	r.delay("port vessel", "Inquiry")
	r.submit("A")
	r.run(time.Second)
	r.require("client is told t1 committed")
}

func TestAMemberIsLeftOutHalfASecondAfterItsDiskIsSeenToHang(t *testing.T) {
	withOpenBug(t, "core-20003", "it is cut off instead", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		if r.hangC(); isControl {
			r.isolate("C")
		}
		r.run(3 * time.Second)
		r.requireNoLocksKeptForADeadService()
	})
}

func TestAMemberThatHasKeptRestartingIsLeftOutAfterHalfASecond(t *testing.T) {
	withOpenBug(t, "core-20004", "it has not", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.run(6 * time.Second) // so that no series is earned back in the middle
		for i := 0; i < 7 && !isControl; i++ {
			r.down("C")
			r.up("C")
			r.run(500 * time.Millisecond)
		}
		r.run(2 * time.Second)
		r.down("C")
		r.run(1100 * time.Millisecond)
		r.requireNoLocksKeptForADeadService()
	})
}

// If A and C could commit in ballot 0, A's snapshot would leave B no trace of it.
func TestALeftOutMemberHasNoSayInBallotZero(t *testing.T) {
	t.Parallel()
	paths := map[string]time.Duration{"through the coordinator": 0, "on the direct path": 10 * time.Millisecond}
	for name, distance := range paths {
		t.Run(name, func(t *testing.T) {
			r := startWithoutC(t, rigSetup{})
			r.distance = distance
			r.rejoinC()
			r.delay("B", "Phase2a Phase1a DirectVote Gather")
			r.delay("port vessel", "Inquiry")
			r.submit("A")
			if r.run(time.Second); r.saw("client is told t1 committed") || r.saw("port applies t1") {
				t.Error("t1 has committed, though B knows nothing of it and no service has been asked")
			}
			r.lose()
			r.run(5 * time.Second)
			r.require("port applies t1", "vessel applies t1")
		})
	}
}

// A and C commit with the services' help, and then A forgets that. Only the services can tell A and B.
func TestALeftOutMembersCommitIsFoundThroughAnyService(t *testing.T) {
	t.Parallel()
	r, same := startWithoutC(t, rigSetup{}), startWithoutC(t, rigSetup{})
	for _, x := range []*rig{r, same} {
		x.rejoinC()
		x.delay("B", "Phase2a Phase1a Decision Close1a")
		x.delay("B C", "Position") // which would give the snapshot away
	}
	same.isolate("A")
	r.delay("port", "Decision")
	r.submit("A")
	r.run(time.Second)
	r.require("vessel applies t1")
	r.down("A", "vessel", "client")
	r.lose()
	r.delay("C", "Phase1a Close1a") // it only shows them that nobody has been replaced
	r.resume("A", same)
	r.rewire()
	r.run(100 * time.Millisecond)
	r.isolate("C")
	r.run(10 * time.Second)
	r.requireOneOutcome()
}

// A and B lose their last writes in one power cut, which is more than F bad disks. The services still show the commit.
func TestALeftOutSeriesAsksEveryServiceAfterARestart(t *testing.T) {
	t.Parallel()
	r := startWithoutC(t, rigSetup{})
	r.backUp()
	r.delay("port", "Decision")
	r.submit("A")
	r.require("vessel applies t1")
	r.down("A", "B", "vessel", "client")
	r.lose()
	for _, name := range []string{"A", "B"} {
		r.process(name).log = r.process(name).backup
	}
	r.up("A", "B")
	r.requireWaitUntil(func() { r.up("vessel") }, "port applies t1")
}

// This is why core-5103 stays. At the end A, B and port hold just what they do in its test, where they
// would have to commit.
func TestALeftOutSeriesIsNotDecidedByAReplacedMachineAndASnapshot(t *testing.T) {
	t.Parallel()
	r, same := startRig(t, rigSetup{spare: true}), startRig(t, rigSetup{spare: true})
	for _, x := range []*rig{r, same} {
		x.isolate("A")
		x.run(2 * time.Second)
	}
	same.isolate("B")
	r.delay("B", "Phase2a")
	r.submit("C")
	r.heal()
	r.replaceCAndAbort()
	r.resumeB(same)
	r.heal()
	r.up("vessel")
	r.run(10 * time.Second)
	r.requireOneOutcome()
}
