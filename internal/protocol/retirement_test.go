package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/protocol/participant"
)

// Two of three disks are lost, and the group is being retired when a service comes back. That is the same promise.
func TestRetiringAGroupThatLostTwoDisksDoesNotChangeAnOutcome(t *testing.T) {
	withControl(t, "the group is not retired", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{groups: 2})
		r.run(30 * time.Second) // the series has some lists to hand over
		r.abortAfterAStrayCommit(func() {})
		r.require("client is told t1 aborted (port timeout)", "port discards t1")

		r.down("vessel")
		r.wipe("A", "B")
		r.up("A", "B", "C")
		r.run(30 * time.Second)
		if !isControl {
			r.retireInto(1)
		}
		r.run(10 * time.Second)
		if r.process("port").store.memory.isBelowFloor(protocol.Part{ID: r.submits["t1"].ID, Service: "port"}) {
			t.Error("port has been told to forget t1, whose epoch never closed")
		}
		r.up("vessel")
		r.run(5 * time.Second)
		r.lookUp()
		r.requireOneOutcome()
	})
}

// "Expired" says that a transaction was decided, and long ago. One whose epoch was lost before it closed never was.
func TestASuccessorDoesNotSayExpiredOfAnEpochThatWasLost(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{groups: 2})
	r.run(30 * time.Second) // the series has some lists to hand over
	r.delay("A B C", "Submit")
	r.submit("C")
	r.down("A", "B", "client")
	r.lose()
	r.wipe("A", "B")
	r.up("A", "B", "client")
	r.run(30 * time.Second)
	r.retireInto(1)
	r.run(2 * rigRetention)
	if !r.process("D").acceptor().Layout().Retired(0) {
		t.Fatal("the group has not retired")
	}
	if r.lookUp(); r.saw("client is told t1 expired") {
		t.Error("the client is told that t1 has expired, though it was never decided")
	}
}

// Run again, `keelwright retire` chooses the youngest group that is healthy by then. No disk is bad. A group that is
// Recovering is refused every `keelwright replace`, and one with missing lists never finishes one.
func TestAGroupThatIsNoLongerTheSuccessorMissesNoLists(t *testing.T) {
	withControl(t, "the successor stays the same", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{groups: 3})
		r.run(30 * time.Second)
		r.delay("A B C", "Fetch") // an hour's lists take minutes to copy
		r.retireInto(1)
		r.run(30 * time.Second)
		if !isControl {
			r.retireInto(2)
		}
		r.run(time.Second)
		for _, name := range []string{"A", "B", "C"} { // a moment's cut
			r.isolate(name)
		}
		r.lose()
		r.heal()
		r.run(30 * time.Second)
		if !r.process("D").acceptor().Layout().Retired(0) {
			t.Fatal("group 0 has not retired")
		}
		r.run(3*rigRetention + 500*time.Millisecond) // between two of its own closings
		for _, name := range []string{"D", "E", "F"} {
			if st := r.process(name).acceptor().Status(); st.MissingLists > 0 || st.Recovering {
				t.Errorf("long after the retirement, %s misses %d lists, and Recovering is %v", name, st.MissingLists, st.Recovering)
			}
		}
	})
}

// Every disk is lost, so the successor gets no list. vessel is away for both orders.
func TestAnOrderIsNotReversedOnceItsGroupHasRetired(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{groups: 2})
	r.delay("port vessel", "Decision")
	id := r.submit("A")
	r.down("A", "B", "C", "vessel")
	r.lose()
	r.wipe("A", "B", "C")
	r.up("A", "B", "C")
	r.run(10 * time.Second)
	if err := r.force(id, true, "A", "B", "C"); err != nil {
		t.Fatal(err)
	}
	r.require("port applies t1")
	r.run(10 * time.Second)
	r.retireInto(1)
	r.run(30 * time.Second)
	r.down("A", "B", "C")
	r.up("vessel")
	r.run(time.Second)

	if r.force(id, false, "D", "E", "F") == nil {
		t.Error("the successor took the opposite order")
	}
	if err := r.force(id, true, "D", "E", "F"); err != nil {
		t.Error(err)
	}
	r.require("vessel applies t1")
	r.requireOneOutcome()
}

// The guarantees tell a client to look an id up until it has an answer, and after an order it never has one.
func TestALookupOfAForcedTransactionDoesNotHoldUpARetirement(t *testing.T) {
	withControl(t, "nobody looks it up", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{groups: 2})
		r.delay("port vessel", "Decision")
		id := r.submit("A")
		r.down("A", "B", "C")
		r.lose()
		r.wipe("A", "B", "C")
		r.up("A", "B", "C")
		r.run(10 * time.Second)
		if err := r.force(id, true, "A", "B", "C"); err != nil {
			t.Fatal(err)
		}
		r.require("port applies t1", "vessel applies t1")
		if !isControl {
			r.lookUp()
		}
		r.retireInto(1)
		r.run(2 * time.Minute)
		if !r.process("D").acceptor().Layout().Retired(0) {
			t.Error("no service holds a part, and the group has not retired after two minutes")
		}
	})
}

// The same, but vessel says no. It holds nothing, so nothing tells an operator to force the transaction.
func TestAServiceThatSaidNoDoesNotHoldUpARetirement(t *testing.T) {
	withControl(t, "it hears of the abort", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{groups: 2})
		if !isControl {
			r.delay("vessel", "Decision Accepted")
		}
		m := protocol.Submit{Ops: []protocol.Op{{Service: "port"}, {Service: "vessel", Payload: []byte("no")}}}
		m.ID = protocol.Mint(r.process("A").acceptor().Status().Notice.Epoch, m.Nonce, m.Ops)
		r.submits["t1"], r.names[m.ID] = m, "t1"
		r.call(m)
		r.run(0)
		r.require("port discards t1")
		r.down("A", "B", "C")
		r.lose()
		r.wipe("A", "B", "C")
		r.up("A", "B", "C")
		r.run(10 * time.Second)
		r.retireInto(1)
		r.run(2 * time.Minute)
		if !r.process("D").acceptor().Layout().Retired(0) {
			t.Error("no service holds a part, and the group has not retired after two minutes")
		}
		if !r.process("vessel").machine.(*participant.Participant).Idle() {
			t.Error("vessel holds nothing, and still waits")
		}
	})
}

// `keelwright replace` refuses to replace one member while another is Recovering.
func TestASuccessorThatIsCopyingIsNotTakenToHaveLostWrites(t *testing.T) {
	withControl(t, "it has lost its disk", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{groups: 2})
		r.run(30 * time.Second)
		r.delay("A B C", "Fetch")
		r.retireInto(1)
		r.run(10 * time.Second)
		if isControl {
			r.down("D")
			r.wipe("D")
			r.up("D")
		}
		r.run(20*time.Second + 500*time.Millisecond)
		if st := r.process("D").acceptor().Status(); st.MissingLists == 0 || st.Recovering != isControl {
			t.Errorf("D misses %d lists, and Recovering is %v", st.MissingLists, st.Recovering)
		}
	})
}

// vessel is away with its part while group 0 retires and is switched off. Then the successor loses its disks.
func TestAPartCanBeForcedOnceItsGroupsSuccessorHasLostEveryDisk(t *testing.T) {
	withControl(t, "F keeps its disk", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{groups: 2})
		r.delay("vessel", "Decision")
		id := r.submit("A")
		r.require("client is told t1 committed")
		r.down("vessel")
		r.lose()
		r.retireInto(1)
		r.run(30 * time.Second)
		said := r.process("D").acceptor().Layout()

		r.down("A", "B", "C", "D", "E", "F")
		if r.wipe("D", "E"); !isControl {
			r.wipe("F")
		}
		r.up("D", "E", "F", "vessel")
		if !isControl { // `keelwright retire` is run again
			if err := r.process("D").acceptor().Amend(r.now, said, func(protocol.Layout) {}); err != nil {
				t.Error(err)
			}
		}
		r.run(10 * time.Second)
		if err := r.force(id, true, "D", "E", "F"); !r.saw("vessel applies t1") {
			t.Errorf("vessel keeps its locks, and the operator is told: %v", err)
		}
	})
}

// The same, but the disks go back to when the successor knew of the series, and had yet to copy its lists.
func TestAPartCanBeForcedOnceItsGroupsSuccessorHasLostEveryList(t *testing.T) {
	withControl(t, "F keeps its disk", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{groups: 2})
		r.delay("vessel", "Decision")
		id := r.submit("A")
		r.down("vessel")
		r.lose()
		r.delay("D E F", "Closed")
		r.retireInto(1)
		r.run(30 * time.Second)
		successor := r.processes[3:6]
		for _, p := range successor {
			p.backup = p.log.clone()
		}
		r.lose()
		r.run(10 * time.Second)
		said := r.process("D").acceptor().Layout()

		r.down("A", "B", "C", "D", "E", "F")
		for _, p := range successor {
			if p.name != "F" || !isControl {
				p.log = p.backup
			}
		}
		r.up("D", "E", "F", "vessel")
		retired, _ := said.Group(0)
		if err := r.process("D").acceptor().Amend(r.now, protocol.Layout{Groups: []protocol.Group{retired}}, func(protocol.Layout) {}); err != nil || !said.Retired(0) {
			t.Fatal(err, said)
		}
		r.run(10 * time.Second)
		if err := r.force(id, true, "D", "E", "F"); !r.saw("vessel applies t1") || (err != nil) != isControl {
			t.Errorf("the operator is told %v, after %q", err, r.lines)
		}
	})
}

// C dies as the group retires, and the operator starts it again on an empty disk.
func TestAMemberThatLostItsDiskCanConfirmItsGroupsRetirement(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{groups: 2})
	id := r.presumeAbort()
	r.delay("C", "HandoverDone")
	r.retireInto(1)
	r.delay("C", "Layout")
	r.run(30 * time.Second)
	r.down("A", "B", "C")
	r.lose()
	r.disputeFalsely(id)
	if r.force(id, true, "D", "E", "F") == nil {
		t.Error("the successor took the order, though C had not confirmed")
	}
	r.wipe("C")
	r.up("C")
	r.run(5 * time.Second)
	if err := r.force(id, true, "D", "E", "F"); err != nil {
		t.Error(err)
	}
	r.require("vessel applies t1")
}

func TestAnOperatorCannotSpeakForAGroupThatRuns(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{groups: 2})
	claim := protocol.Layout{Groups: []protocol.Group{{Stage: protocol.Retired, Successor: 1, Hosts: make([]protocol.Host, 3)}}}
	for _, name := range []string{"A", "D"} {
		if a := r.process(name).acceptor(); a.Amend(r.now, claim, func(protocol.Layout) {}) == nil || a.Layout().Retired(0) {
			t.Errorf("%s took the operator's word that group 0 has retired", name)
		}
	}
}

// Group 0 lists a part from an epoch that it has lost with two of its disks. vessel's store lacks the part, so nothing is locked.
func TestAPartThatNoStoreHoldsDoesNotHoldUpARetirement(t *testing.T) {
	withControl(t, "an operator forces its transaction", func(t *testing.T, isControl bool) {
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
		if isControl {
			return
		}
		if listed, _ := member(3).Pending(c.now, 0, 10); len(listed) != 1 || listed[0].ID != part.ID {
			t.Errorf("the successor lists %+v as pending", listed)
		}
		for i := 3; i < 6; i++ {
			member(i).Force(c.now, part.ID, false, func(error) {})
		}
		if c.run(5 * time.Second); !slices.Contains(next.marker.finishes, part) {
			t.Error("an operator has forced it at the successor, and the service still waits")
		}
	})
}
