package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Each test here shows an open bug in how a group gets over a restart, a new disk or a change of its members.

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

func TestAnEvenGroupCountsANewDiskThatNobodyHadMet(t *testing.T) {
	withOpenBug(t, "open-18", "D has", func(t *testing.T, isControl bool) {
		if isControl {
			decideWithANewDisk(t, "A", "B", "C")
		} else {
			decideWithANewDisk(t, "A", "B", "C", "D", "E")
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
