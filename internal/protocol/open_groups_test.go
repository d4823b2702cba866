package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// Each test here shows an open bug in how a group gets over a restart, a new disk or a change of its members.

// Group 0 lists a part from an epoch that it has lost with two of its disks. vessel's store lacks the part, so nothing is locked.
func TestAPartThatNoStoreHoldsDoesNotHoldUpARetirement(t *testing.T) {
	withOpenBug(t, "open-17", "an operator forces its transaction", func(t *testing.T, isControl bool) {
		c, data, part := newContest(1, 2), volume{}, nthPart(1)
		member := func(i int) *acceptor.Acceptor { return c.acceptors[i].Machine.(*acceptor.Acceptor) }
		first := c.serveVolume(data, 0)
		c.heal()
		c.run(time.Second)
		part.ID.Epoch = member(0).Status().Notice.Epoch
		c.remove(first)
		for _, a := range c.acceptors[1:3] {
			a.synced = 0
			c.restart(a)
		}
		c.heal()
		c.accept(part, c.acceptors[:3]...)
		next := c.serveVolume(data, 0)
		c.run(10 * time.Second)
		if !next.Machine.(*participant.Participant).Lacks(part) || !member(0).Inspect(part.ID).Undecidable {
			t.Fatal("the set-up did not lead to a missing part that the group cannot decide")
		}
		for i := 0; i < 3 && isControl; i++ {
			member(i).Force(c.now, part.ID, false, func(refusal error) {
				if refusal != nil {
					t.Error(refusal)
				}
			})
			c.run(100 * time.Millisecond)
		}
		retiring := c.layout.Groups[0]
		retiring.Stage, retiring.Successor = protocol.Retiring, 1
		if err := member(0).Amend(c.now, protocol.Layout{Groups: []protocol.Group{retiring}}, func(protocol.Layout) {}); err != nil {
			t.Fatal(err)
		}
		if c.run(time.Minute); !member(3).Layout().Retired(0) {
			t.Errorf("after a minute the group has not retired: %+v", member(0).Status().Handover)
		}
	})
}

// The members restart one at a time, long after t1's epoch has closed.
func TestARestartOfEveryMemberAfterAReplacementHoldsUpNoLookup(t *testing.T) {
	withOpenBug(t, "open-29", "only A restarts", func(t *testing.T, isControl bool) {
		r := mistypeBeforeAReplacement(t, 1)
		r.run(10 * time.Second)
		for _, name := range []string{"A", "B", "C2"} {
			if name == "A" || !isControl {
				r.down(name)
				r.up(name)
			}
			r.run(5 * time.Second)
		}
		r.lookUp()
		r.requireAbortTold()
	})
}

// Of six, F gets a new disk, which only D and E meet. E and F are out of reach when t1's series opens, and F is back when D dies.
func TestAnEvenGroupCountsANewDiskInASeriesThatOpenedAfterIt(t *testing.T) {
	withOpenBug(t, "open-18", "everybody has met the new disk", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{members: 6})
		r.down("F")
		r.wipe("F")
		for _, name := range []string{"A", "B", "C"} {
			r.cuts[[2]*process{r.process("F"), r.process(name)}] = !isControl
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
	})
}

// While C is away, vessel asks about a transaction that nobody has submitted, and port vetoes its part.
func TestEveryVetoIsPrunedInTheEnd(t *testing.T) {
	t.Parallel()
	veto := func(r *rig, epoch protocol.Epoch) protocol.Part {
		r.down("C")
		r.run(time.Second)
		roster := (&protocol.Submit{Ops: []protocol.Op{{Service: "port"}, {Service: "vessel"}}}).Roster()
		part, vessel := protocol.Part{ID: roster.ID(epoch), Service: "port"}, r.process("vessel")
		for _, l := range vessel.links {
			vessel.Send(l.peer, protocol.Ask{ID: part.ID, Roster: roster})
		}
		if r.run(5 * time.Second); !slices.Contains(r.process("port").store.memory.vetoed, part) {
			r.t.Fatal("the set-up did not lead to a veto")
		}
		return part
	}
	requirePruned := func(r *rig, part protocol.Part) {
		if r.run(3 * rigRetention); !r.process("port").store.memory.isBelowFloor(part) {
			r.t.Error("everybody has talked for three times the retention, and port must still keep its veto")
		}
	}
	t.Run("in an invented epoch", func(t *testing.T) {
		withOpenBug(t, "open-42", "the epoch is real", func(t *testing.T, isControl bool) {
			r := startRig(t, rigSetup{})
			epoch := r.process("A").acceptor().Status().Notice.Epoch
			if !isControl {
				epoch.Number += 1_000_000
			}
			part := veto(r, epoch)
			r.up("C")
			requirePruned(r, part)
		})
	})
	t.Run("in a series that is dropped while port is away", func(t *testing.T) {
		withOpenBug(t, "open-42", "port stays", func(t *testing.T, isControl bool) {
			r := startRig(t, rigSetup{})
			part := veto(r, r.process("A").acceptor().Status().Notice.Epoch)
			if r.up("C"); !isControl {
				r.isolate("port")
			}
			r.run(3 * rigRetention)
			r.heal()
			requirePruned(r, part)
		})
	})
}
