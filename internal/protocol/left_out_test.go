package protocol_test

import (
	"testing"
	"time"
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

// If A and C could commit in ballot 0, A's snapshot would leave B no trace of it.
func TestALeftOutMemberHasNoSayInBallotZero(t *testing.T) {
	t.Parallel()
	for name, distance := range map[string]time.Duration{"through the coordinator": 0, "on the direct path": 10 * time.Millisecond} {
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

// This is why core-5103 stays. At the end A, B and port hold just what they do in its test, where they would have to commit.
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
