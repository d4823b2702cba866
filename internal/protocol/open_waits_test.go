package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/client"
)

// Each test here shows a wait that breaks the five seconds. Others show that the same waits are safe, and what ends them.

// port says that it has applied a part whose abort was presumed. Every disk is whole, and every acceptor can talk.
func TestAServiceThatLiesCannotKeepLocksWhileAllTheAcceptorsCanTalk(t *testing.T) {
	withOpenBug(t, "core-83", "port is honest", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		if id := r.presumeAbort(); isControl {
			r.up("port", "vessel")
		} else {
			r.disputeFalsely(id)
		}
		if r.run(5 * time.Second); !r.saw("vessel discards t1") {
			t.Error("vessel keeps its locks")
		}
	})
}

// After C is replaced, the new group aborts t1, and no store has heard of that. The old C could still commit it.
func TestALookupOfAnAbortThatNoStoreHasHeardOfIsAnsweredAfterAReplacement(t *testing.T) {
	withOpenBug(t, "core-91", "port is back", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{spare: true})
		if r.abortAfterAReplacement(); isControl {
			r.up("port")
		}
		r.up("client")
		r.lookUp()
		r.requireAbortTold()
	})
}

// A and B lose their disks twice while C is away. Between the two they open a series, and unless C's whole disk
// counts in that, no quorum is left.
func TestLocksAreReleasedInASeriesFromASecondFounding(t *testing.T) {
	for name, setup := range map[string]rigSetup{"formatted by init": {}, "begun on empty volumes": {emptyVolumes: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Fails(t, "core-20")
			r := startRig(t, setup)
			r.isolate("C")
			loseTwoDisks := func() {
				r.down("A", "B")
				r.lose()
				r.wipe("A", "B")
				r.up("A", "B")
			}
			loseTwoDisks()
			r.run(5 * time.Second)
			r.delay("A B", "Vote")
			r.submit("A")
			loseTwoDisks()
			r.heal()
			r.run(5 * time.Second)
			for _, name := range r.services {
				if len(r.process(name).store.memory.held) > 0 {
					t.Errorf("everybody has talked for five seconds, and %s still holds its locks", name)
				}
			}
			r.submit("A")
			if r.run(time.Second); !r.saw("client is told t1 committed") {
				t.Error("the group does not serve again")
			}
		})
	}
}

// vessel's store is restored after a commit. C has missed that, and takes vessel's veto for an abort in ballot 0. Only A knows which of the two
// has a majority, so port waits for it, although P4 says that it need not.
func TestABareMajorityDecidesThoughARestoredStoreHasSplitBallot0(t *testing.T) {
	withOpenBug(t, "core-14", "A returns too", func(t *testing.T, isControl bool) {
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
		if isControl {
			r.up("A")
		}
		if r.run(5 * time.Second); !r.saw("port applies t1") {
			t.Error("a majority and both services have talked for five seconds, and port still holds its locks")
		}
	})
}

// Of five, A alone has t1's commit, E is away, and vessel has lost its part. Nothing was chosen.
func TestAMajorityWithoutTheCommitOutweighsAMemberThatHasIt(t *testing.T) {
	withOpenBug(t, "core-123", "E returns too", func(t *testing.T, isControl bool) {
		r := loseVesselsPartAmongFive(t, "B C D E")
		for _, name := range []string{"A", "B", "C", "D", "E", "vessel"} {
			if name != "E" || isControl {
				r.start(r.process(name))
			}
		}
		if r.run(5 * time.Second); !r.saw("port discards t1") && !r.saw("port applies t1") {
			t.Error("a majority and both services have talked for five seconds, and port still holds its locks")
		}
	})
}

// Of four, D is down. B restarts from a disk that is old enough for its peers to notice, and so abstains.
func TestAnEvenGroupCountsAnOldDiskThoughItHasBeenNoticed(t *testing.T) {
	withOpenBug(t, "open-24", "B keeps its disk", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{members: 4})
		r.backUp()
		r.run(rigRetention / 2)
		r.delay("A B C D", "Vote DirectVote")
		r.submit("A")
		r.down("B", "D")
		if r.lose(); !isControl {
			r.process("B").log = r.process("B").backup
		}
		r.up("B")
		if r.run(5 * time.Second); !r.saw("port applies t1") && !r.saw("port discards t1") {
			t.Error("a majority and both services have talked for five seconds, and port still holds its locks")
		}
	})
}

func TestAServiceThatIsDownAfterABlackoutKeepsNoLockOfAnother(t *testing.T) {
	withOpenBug(t, "open-28", "vessel returns too", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.presumeAbort()
		if r.up("port"); isControl {
			r.up("vessel")
		}
		r.run(5 * time.Second)
		r.require("port discards t1")
	})
}

func TestAnOddGroupPrunesWhileAMemberIsAway(t *testing.T) {
	withOpenBug(t, "limit-25", "C is up", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		if !isControl {
			r.down("C")
		}
		id := r.submit("A")
		if r.run(2 * rigRetention); !r.process("port").store.memory.isBelowFloor(protocol.Part{ID: id, Service: "port"}) {
			t.Error("after twice the retention, port must still keep its record of the transaction")
		}
	})
}

// vessel's credential lies once, and never again, as if it had been revoked.
func TestALieKeepsNoLockOnceTheLiarIsGone(t *testing.T) {
	withOpenBug(t, "core-14", "C stays in touch", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.distance = 10 * time.Millisecond
		r.run(20 * time.Millisecond)
		vessel := r.process("vessel")
		vessel.stalled = true
		r.delay("port vessel", "Accepted")
		id := r.submit("A")
		for _, l := range vessel.links {
			if l.other(vessel).name != "A" {
				vessel.Send(l.peer, protocol.DirectVote{Vote: protocol.Vote{ID: id, Service: "vessel", Vetoed: true, Cause: protocol.Declined}})
			}
		}
		r.run(0)
		if r.lose(); !isControl {
			r.isolate("C")
		}
		vessel.stalled = false
		if r.run(5 * time.Second); len(r.process("port").store.memory.held) > 0 {
			t.Error("nobody has lied for five seconds, and port still holds its locks")
		}
	})
}

// The caller is told why there is no outcome, as TestALookupForAServiceThatDoesNotExistDoesNotHang shows.
func TestALookupForAServiceThatDoesNotExistGetsAnOutcome(t *testing.T) {
	withOpenBug(t, "open-21", "C is up", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		id := protocol.Mint(r.process("A").acceptor().Status().Notice.Epoch, protocol.Submit{}.Nonce, []protocol.Op{{Service: "prot"}})
		if !isControl {
			r.down("C")
		}
		var told protocol.Outcome
		r.process("client").machine.(*client.Client).Start(r.now, &client.Call{
			Submit: protocol.Submit{ID: id}, Done: func(x client.Result) { told = x.Outcome },
		})
		if r.run(5 * time.Second); told != protocol.Aborted {
			t.Errorf("after five seconds the outcome is %v", told)
		}
	})
}
