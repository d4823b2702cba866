package protocol_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Somebody with vessel's credential tells B and C that it has vetoed, while vessel itself votes prepared.
// No disk is bad and nobody restarts. C is merely cut off.
func TestAServiceThatVotesBothWaysCannotChangeAToldOutcome(t *testing.T) {
	withControl(t, "C stays in touch", func(t *testing.T, isControl bool) {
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
		r.require("client is told t1 aborted (vessel declined)")

		if r.lose(); !isControl {
			r.isolate("C")
		}
		vessel.stalled = false
		r.run(5 * time.Second)
		r.heal()
		r.run(5 * time.Second)
		r.requireOneOutcome()
	})
}

// The same by another lie: vessel says that it has accepted an abort in a ballot that never was.
func TestAServiceThatInventsABallotCannotChangeAToldOutcome(t *testing.T) {
	withControl(t, "all three acceptors return", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.delay("port vessel", "Decision")
		part := protocol.Part{ID: r.submit("A"), Service: "vessel"}
		r.require("client is told t1 committed")

		r.down("A", "B", "C")
		r.lose()
		invented := protocol.Ballot{Round: 1, Owner: 1}
		r.process("vessel").store.memory.setRecord(part, new(r.submits["t1"]).Roster(), protocol.Register{Accepted: invented, Outcome: protocol.Aborted})
		if r.up("B", "C"); isControl {
			r.up("A")
		}
		r.run(5 * time.Second)
		r.requireOneOutcome()
	})
}

// A and B save the commit. A dies, B's disk goes back, and vessel says that it has vetoed.
func TestALieBesideAnOldDiskCannotChangeAToldOutcome(t *testing.T) {
	withOpenBug(t, "core-2", "B's disk is whole", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.backUp()
		r.isolate("C")
		r.delay("port vessel", "Decision")
		part := protocol.Part{ID: r.submit("A"), Service: "vessel"}
		r.require("client is told t1 committed")
		r.down("A", "B")
		if r.lose(); !isControl {
			r.process("B").log = r.process("B").backup
		}
		lie := &r.process("vessel").store.memory
		lie.held, lie.vetoed = nil, append(lie.vetoed, part)
		r.heal()
		r.up("B")
		r.run(5 * time.Second)
		r.requireOneOutcome()
	})
}

// The same with no lie: vessel's store goes back too, and so vetoes a part that it has never seen.
func TestAStoreThatGoesBackBesideAnOldDiskCannotChangeAToldOutcome(t *testing.T) {
	withOpenBug(t, "core-2", "B's disk is whole", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.backUp()
		vessel := r.process("vessel").store
		before := vessel.disk.clone()
		r.isolate("C")
		r.delay("port vessel", "Decision")
		r.submit("A")
		r.require("client is told t1 committed")
		r.down("A", "B", "vessel")
		if r.lose(); !isControl {
			r.process("B").log = r.process("B").backup
		}
		vessel.memory, vessel.disk = before.clone(), before
		r.heal()
		r.up("B", "vessel")
		r.run(5 * time.Second)
		r.requireOneOutcome()
	})
}

// To B, C and port this is each history above, but every disk is whole and vessel is honest. So here they must abort.
func TestAVetoBesideARestartedMemberReleasesTheOthersLocks(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	r.isolate("C")
	r.delay("vessel", "Prepare")
	r.submit("A")
	r.require("port takes locks for t1")
	r.down("A", "B", "client")
	r.lose()
	r.heal()
	r.up("B")
	r.run(5 * time.Second)
	r.require("port discards t1")
}

// One veto is enough for a bare majority, though a member has restarted and the other service is down.
func TestAVetoEndsATransactionWhoseOtherServiceIsDown(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	r.down("C")
	r.delay("vessel", "Prepare")
	r.submit("A")
	r.down("A", "port")
	r.lose()
	r.up("A")
	r.run(5 * time.Second)
	if !slices.ContainsFunc(r.lines, func(line string) bool { return strings.HasPrefix(line, "client is told t1 aborted") }) {
		t.Errorf("the client has no answer: %q", r.lines)
	}
}

// abortAfterAStrayCommit has A alone accept an abort of t1, and then C alone its commit, in a higher ballot. A then
// proposes the abort again, with the help of B and the services. vessel is not told the outcome.
func (r *rig) abortAfterAStrayCommit(meanwhile func()) {
	r.process("B").backup = r.process("B").log.clone()
	r.delay("A B C", "Vote Ask Phase2a")
	r.process("A").acceptor().GiveUp(r.now, r.submit("A"))
	r.run(0)
	r.down("A", "client")
	r.lose()
	r.delay("B", "Ask Phase2a")
	r.run(2 * time.Second)
	if p := r.process("C").acceptor().Inspect(r.submits["t1"].ID).Accepted; p == nil || p.Votes.Outcome() != protocol.Committed {
		r.t.Fatalf("the set-up led C to accept %v", p)
	}
	r.down("C")
	r.lose()
	r.delay("B", "Ask")
	r.delay("vessel", "Decision")
	meanwhile()
	r.up("A", "client")
	r.lookUp()
	r.down("A", "B")
	r.lose()
}

// port's register could be a lie, so it cannot overrule B and C. But here it is true, so they cannot overrule it either.
func TestARegisterThatContradictsTheAcceptorsStopsTheBallot(t *testing.T) {
	r := startRig(t, rigSetup{})
	r.abortAfterAStrayCommit(func() { r.delay("port", "Decision") })
	r.require("client is told t1 aborted (port timeout)")
	r.process("B").log = r.process("B").backup
	r.up("B", "C")
	r.run(5 * time.Second)
	r.up("A")
	r.run(5 * time.Second)
	r.requireOneOutcome()
	r.require("port discards t1", "vessel discards t1")
}

// Had port been sent an abort that only A has, its register would look like a lie, with no disk bad and nobody lying.
func TestARegisterTakesNoProposalThatAMajorityLacks(t *testing.T) {
	r := startRig(t, rigSetup{})
	r.abortAfterAStrayCommit(func() { r.delay("B", "Phase2a") })
	r.up("B", "C")
	r.run(5 * time.Second)
	r.require("port applies t1", "vessel applies t1")
}

// Every disk is whole, and two acceptors merely restart. The operator does as `keelwright force --help` says.
func TestAServiceThatDisputesASavedAbortCannotHaveItForced(t *testing.T) {
	withControl(t, "only one acceptor restarts", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		r.delay("A", "Vote")
		r.delay("port vessel", "Decision")
		id := r.submit("A")
		r.process("A").acceptor().GiveUp(r.now, id)
		r.run(0)
		r.require("client is told t1 aborted (port timeout)")

		r.down("vessel")
		r.lose()
		port := r.process("port") // applies its part all the same
		port.machine.Receive(r.now, port.links[0].peer, protocol.Decision{ID: id, Outcome: protocol.Committed})
		r.run(0)
		r.require("port applies t1")
		for _, name := range map[bool][]string{true: {"A"}, false: {"A", "B"}}[isControl] {
			r.down(name)
			r.up(name)
		}
		r.run(10 * time.Second)
		r.up("vessel")
		r.run(30 * time.Second)
		for _, p := range r.processes[:3] {
			p.acceptor().Force(r.now, id, true, func(error) {})
		}
		if r.run(time.Second); r.saw("vessel applies t1") {
			t.Error("the client was told aborted, and vessel, which is honest, has applied its part")
		}
	})
}

// The same lie, about an abort that no acceptor had a record of until the client was told of it.
func TestAServiceCannotDisputeAPresumedAbortThatWasTold(t *testing.T) {
	withControl(t, "nobody was told", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		id := r.presumeAbort()
		if !isControl {
			r.lookUpOnPortsVeto()
			r.require("client is told t1 aborted")
		}

		r.down("A", "B", "C")
		r.up("port")
		r.run(time.Second)
		r.delay("A B C", "Ask")
		r.up("A", "B", "C")
		port := r.process("port")
		port.machine.Receive(r.now, port.links[0].peer, protocol.Decision{ID: id, Outcome: protocol.Committed})
		r.run(0)
		r.require("port applies t1")
		r.lose()
		r.up("vessel")
		r.run(5 * time.Second)
		if err := r.force(id, true, "A", "B", "C"); (err == nil) != isControl || r.saw("vessel applies t1") != isControl {
			t.Errorf("the operator was told %v, after %q", err, r.lines)
		}
	})
}

// port disputes an abort, and vetoes it as soon as the first acceptor has the operator's order. Every disk is whole.
func TestAServiceCannotDisputeAndThenVetoWhileAnOrderIsGiven(t *testing.T) {
	withControl(t, "port keeps to its word", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		id, port := r.presumeAbort(), r.process("port")
		r.delay("A B C", "Ask")
		r.up("port")
		r.run(time.Second)
		port.machine.Receive(r.now, port.links[0].peer, protocol.Decision{ID: id, Outcome: protocol.Committed})
		r.run(0)
		r.lose()
		r.up("vessel")
		r.run(5 * time.Second)
		r.require("port applies t1")
		r.lines = nil // only the others are owed one outcome

		r.delay("port", "Inquiry")
		r.delay("A B C", "Findings")
		r.call(protocol.Submit{ID: id})
		r.run(2 * time.Second)
		for _, name := range []string{"B", "C", "A"} {
			if !r.process(name).acceptor().Inspect(id).Undecidable {
				t.Fatalf("%s would not let an operator force it", name)
			}
		}
		for _, name := range []string{"B", "C", "A"} {
			r.process(name).acceptor().Force(r.now, id, true, func(error) {})
			for range 50 {
				if r.run(10 * time.Millisecond); !isControl {
					for _, l := range port.links {
						port.Send(l.peer, protocol.Report{ID: id, Service: "port", State: protocol.PartVetoed})
					}
				}
			}
		}
		r.queue, r.held, r.holds = append(r.queue, r.held...), nil, nil
		r.run(5 * time.Second)
		r.requireOneOutcome()
		r.require(map[bool]string{true: "vessel applies t1", false: "vessel discards t1"}[isControl])
	})
}

// Group 0 retires, but a partition keeps that from A, B and the client. port disputes an abort before the successor, and
// vetoes it before A and B once an operator has tried to have it committed. Every disk is whole.
func TestARetiredGroupDoesNotTellAnAbortThatItsSuccessorHasOverruled(t *testing.T) {
	withControl(t, "A and B hear of the retirement", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{groups: 2})
		id := r.presumeAbort()
		r.delay("A B C", "HandoverDone")
		r.retireInto(1)
		r.run(30 * time.Second)
		r.lose()
		r.delay("A B client", "HandoverDone Layout")
		r.run(5 * time.Second)
		for _, p := range []string{"A", "B", "client"} {
			for _, q := range []string{"C", "D", "E", "F", "vessel"} {
				r.cuts[[2]*process{r.process(p), r.process(q)}] = true
			}
		}
		r.rewire()
		r.lose()
		if !r.process("D").acceptor().Layout().Retired(0) {
			t.Fatal("group 0 has not retired")
		}

		if r.disputeFalsely(id); isControl {
			r.heal()
			r.run(time.Second)
			r.down("A", "B")
		}
		if err := r.force(id, true, "D", "E", "F"); (err == nil) != isControl || r.saw("vessel applies t1") != isControl {
			t.Errorf("the operator was told %v, after %q", err, r.lines)
		}

		r.vetoLookup(id, "A")
		r.heal()
		r.run(5 * time.Second)
		if err := r.force(id, true, "D", "E", "F"); (err == nil) != isControl {
			t.Errorf("once the partition had healed, the operator was told %v", err)
		}
		r.requireOneOutcome()
		r.require(map[bool]string{true: "vessel applies t1", false: "vessel discards t1"}[isControl])
	})
}

// The client's lookup was on its way to A before the group retired, and is the last thing to arrive.
func TestARetiredGroupLeavesAPresumedAbortToItsSuccessor(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{groups: 2})
	id := r.presumeAbort()
	r.retireInto(1)
	r.run(30 * time.Second)
	r.disputeFalsely(id)
	if err := r.force(id, true, "D", "E", "F"); err != nil {
		t.Fatal(err)
	}
	r.vetoLookup(id, "A")
	r.require("vessel applies t1")
	r.requireOneOutcome()
}

// Group 0 cannot finish retiring, and its successor already has the list.
func TestARetiringGroupDoesNotCommitWhatItsSuccessorCouldAbort(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{groups: 2})
	id := r.presumeAbort()
	r.disputeFalsely(id)
	r.delay("A B C", "HandoverDone")
	r.retireInto(1)
	r.run(30 * time.Second)
	if r.force(id, true, "A", "B", "C") == nil {
		t.Error("a group that is retiring took the order")
	}
	r.vetoLookup(id, "D")
	r.lose()
	r.run(5 * time.Second)
	if err := r.force(id, true, "D", "E", "F"); err != nil {
		t.Errorf("once the group had retired, the operator was told %v", err)
	}
	r.require("vessel applies t1")
	r.requireOneOutcome()
}

// All of group 0 agree to commit, but hear that of each other only once the successor has been asked.
func TestASuccessorKeepsToWhatARetiredGroupAgreed(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{groups: 2})
	id := r.presumeAbort()
	r.disputeFalsely(id)
	r.delay("A B C", "Findings")
	if err := r.force(id, true, "A", "B", "C"); err != nil {
		t.Fatal(err)
	}
	r.retireInto(1)
	r.run(30 * time.Second)
	r.vetoLookup(id, "D")
	r.queue, r.held, r.holds = append(r.queue, r.held...), nil, nil
	r.run(5 * time.Second)
	r.require("vessel applies t1")
	r.requireOneOutcome()
}

// The same, but group 1 retires into group 2 before it has those agreements, and group 0 is late to hear of that.
func TestASuccessorKeepsToWhatAGroupBeforeItsPredecessorAgreed(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{groups: 3})
	id := r.presumeAbort()
	r.disputeFalsely(id)
	r.delay("A B C D E F", "Findings")
	if err := r.force(id, true, "A", "B", "C"); err != nil {
		t.Fatal(err)
	}
	r.retireInto(1)
	r.run(30 * time.Second)
	r.delay("A B C", "Layout")
	change := protocol.Group{ID: 1, Stage: protocol.Retiring, Successor: 2, Hosts: make([]protocol.Host, 3)}
	if err := r.process("D").acceptor().Amend(r.now, protocol.Layout{Groups: []protocol.Group{change}}, func(protocol.Layout) {}); err != nil {
		t.Fatal(err)
	}
	r.run(30 * time.Second)
	if !r.process("G").acceptor().Layout().Retired(1) {
		t.Fatal("group 1 has not retired")
	}

	for _, name := range []string{"G", "H", "I"} {
		r.cuts[[2]*process{r.process("vessel"), r.process(name)}] = true
	}
	r.rewire()
	r.holds = nil
	r.delay("A B C", "Layout")
	r.delay("A B C G H I", "Findings")
	r.queue, r.held = append(r.queue, r.held...), nil
	r.run(5 * time.Second)
	r.vetoLookup(id, "G")
	r.queue, r.held, r.holds = append(r.queue, r.held...), nil, nil
	r.run(10 * time.Second)
	r.require("vessel applies t1")
	r.requireOneOutcome()
	if !r.process("G").acceptor().Layout().Retired(0) {
		t.Error("group 0 has not retired")
	}
}

// disputeFalsely follows presumeAbort. port applies its part unasked, and vessel comes back holding its own.
func (r *rig) disputeFalsely(id protocol.ID) {
	port := r.process("port")
	r.delay("A B C D E F", "Ask")
	r.up("port")
	r.run(time.Second)
	port.machine.Receive(r.now, port.links[0].peer, protocol.Decision{ID: id, Outcome: protocol.Committed})
	r.run(0)
	r.lose()
	r.up("vessel")
	r.run(5 * time.Second)
	r.require("port applies t1")
	r.lines = nil // only the others are owed one outcome
}

// vetoLookup has the client's lookup reach one acceptor, while port tells that one that it has vetoed its part.
func (r *rig) vetoLookup(id protocol.ID, at string) {
	send := func(from *process, m protocol.Message) {
		for _, l := range from.links {
			if l.other(from).name == at {
				from.Send(l.peer, m)
			}
		}
	}
	r.delay("port", "Inquiry")
	r.call(protocol.Submit{ID: id})
	send(r.process("client"), protocol.Ask{ID: id})
	for range 200 {
		r.run(10 * time.Millisecond)
		send(r.process("port"), protocol.Report{ID: id, Service: "port", State: protocol.PartVetoed})
	}
}

// B could lose an agreement that it has not synced, and then tell the abort.
func TestADisputeIsNotCommittedUntilEveryAgreementIsOnDisk(t *testing.T) {
	withControl(t, "no disk stalls", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		id := commitAndLoseEveryRecord(r, "vessel")
		r.run(10 * time.Second)
		r.up("vessel")
		r.run(5 * time.Second)
		r.process("B").stalled = !isControl
		for _, p := range r.processes[:3] {
			p.acceptor().Force(r.now, id, true, func(error) {})
		}
		if r.run(time.Second); r.saw("vessel applies t1") != isControl {
			t.Errorf("the order led to %q", r.lines)
		}
	})
}

// presumeAbort has both services prepare t1 and go down. Every acceptor restarts, and t1's epoch closes without it.
func (r *rig) presumeAbort() protocol.ID {
	r.delay("A B C", "Vote DirectVote")
	id := r.submit("A")
	r.down("A", "B", "C", "port", "vessel", "client")
	r.lose()
	r.up("A", "B", "C", "client")
	r.run(10 * time.Second)
	return id
}

// presumeAbortThatPortNeverPrepared is the same, but only vessel holds its part.
func (r *rig) presumeAbortThatPortNeverPrepared() protocol.ID {
	r.delay("port", "Prepare")
	return r.presumeAbort()
}

// lookUpOnPortsVeto has port, which is down, come up for a lookup and falsely say that it has vetoed t1.
func (r *rig) lookUpOnPortsVeto() {
	port := r.process("port").store
	truth := port.disk.clone()
	port.memory, port.disk = contents{}, contents{}
	r.up("port")
	r.lookUp()
	r.down("port")
	port.memory, port.disk = truth.clone(), truth
}

// say has a service that is down come up just to tell every acceptor something.
func (r *rig) say(service string, m protocol.Message) {
	p := r.process(service)
	r.holds = append(r.holds, filter{from: []string{service}, kinds: []string{"Ask", "Settled"}})
	r.up(service)
	for _, l := range p.links {
		l.other(p).machine.Receive(r.now, l.peer, m)
	}
	r.run(0)
	r.down(service)
	r.lose()
}

// yard has no part in t1. It is connected, is the first to ask about t1, and answers nothing.
func TestASilentStrangerKeepsNoLocks(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{bystander: true})
	id, yard := r.presumeAbort(), r.process("yard")
	r.delay("yard", "Inquiry Question")
	for _, l := range yard.links {
		yard.Send(l.peer, protocol.Ask{ID: id})
	}
	r.run(time.Second)
	r.up("port", "vessel")
	if r.run(3 * time.Second); !r.saw("vessel discards t1") {
		t.Error("vessel keeps its locks")
	}
}

// A credential can harm only the transactions that it may take part in, and yard has no part in t1. Every disk is whole.
func TestAServiceCannotHoldUpALookupOfAnothersTransaction(t *testing.T) {
	withControl(t, "yard is honest", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{bystander: true})
		id := r.presumeAbortThatPortNeverPrepared()
		r.up("port")
		if yard := r.process("yard"); !isControl {
			yard.store.memory.applied = []protocol.Part{{ID: id, Service: "yard"}}
		}
		if r.lookUp(); !r.saw("client is told t1 aborted") {
			t.Error("every acceptor has been in touch for five seconds, and the lookup has no answer")
		}
	})
}

// Every disk has lost t1's commit. yard, which has no part in it, uses up its share of questions and then asks about it.
func TestAServiceCannotHaveAnothersAbortToldWithoutItsWitnessBeingAsked(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{bystander: true})
	id := commitAndLoseEveryRecord(r, "vessel")
	r.run(10 * time.Second)
	yard, invented := r.process("yard"), protocol.ID{Epoch: id.Epoch}
	for i := range 1 << 14 {
		binary.BigEndian.PutUint32(invented.Digest[:], uint32(i))
		yard.Send(yard.links[0].peer, protocol.Ask{ID: invented})
	}
	yard.Send(yard.links[0].peer, protocol.Ask{ID: id})
	r.run(100 * time.Millisecond)
	r.up("vessel")
	r.run(3 * time.Second)
	r.requireOneOutcome()
}

// port disputes an abort before B alone, and lets the others tell it. B comes back after the retention, and so does
// vessel. Every disk is whole.
func TestADisputeThatAnAcceptorBringsBackDoesNotReopenAnAbortThatWasTold(t *testing.T) {
	withControl(t, "B is back within the retention", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{})
		id, port := r.presumeAbort(), r.process("port")
		r.delay("A B C", "Ask")
		r.up("port")
		r.run(time.Second)
		port.machine.Receive(r.now, port.links[0].peer, protocol.Decision{ID: id, Outcome: protocol.Committed})
		r.run(0)
		r.lose()
		r.lines = nil // only the others are owed one outcome

		r.delay("A C", "Findings")
		for _, l := range port.links {
			if l.other(port).name == "B" {
				port.Send(l.peer, protocol.Ask{ID: id, Roster: new(r.submits["t1"]).Roster()})
			}
		}
		r.run(time.Second)
		if !r.process("B").acceptor().Inspect(id).Undecidable {
			t.Fatal("B has no dispute")
		}
		r.down("B", "port")
		r.lose()
		r.lookUpOnPortsVeto()
		r.require("client is told t1 aborted")

		if !isControl {
			r.run(2 * rigRetention)
		}
		r.up("B")
		r.run(5 * time.Second)
		r.up("vessel")
		if r.run(5 * time.Second); !r.saw("vessel discards t1") {
			t.Error("vessel keeps its locks, as if it waited for an operator")
			_ = r.force(id, true, "A", "B", "C")
		}
		r.requireOneOutcome()
	})
}

// yard has the acceptors tell a flood of aborts. Then the client is told of t1's, and only then
// does port dispute it. Every disk is whole.
func TestAnAbortThatWasToldAfterAFloodCannotBeForcedAfterTheRetention(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{bystander: true})
	id, yard := r.presumeAbort(), r.process("yard")
	for i := range 1 << 14 {
		invented := protocol.Submit{Ops: []protocol.Op{{Service: "yard"}}}
		binary.BigEndian.PutUint32(invented.Nonce[:], uint32(i))
		roster := invented.Roster()
		yard.Send(yard.links[0].peer, protocol.Ask{ID: roster.ID(id.Epoch), Roster: roster})
	}
	r.run(5 * time.Second)
	r.lookUpOnPortsVeto()
	r.require("client is told t1 aborted")
	told := r.lines

	r.delay("vessel", "Decision")
	r.disputeFalsely(id)
	r.down("vessel")
	r.lose()
	r.lines = slices.DeleteFunc(told, func(line string) bool { return line != "client is told t1 aborted" })
	if r.force(id, true, "A", "B", "C") == nil {
		t.Fatal("the abort was overruled within the retention")
	}
	r.run(2 * rigRetention)
	_ = r.force(id, true, "A", "B", "C")
	r.up("vessel")
	r.run(5 * time.Second)
	r.requireOneOutcome()
}

// port says that it has applied a part whose abort was presumed. Every disk is whole, and every acceptor can talk.
func TestAFalseDisputeKeepsLocksOnlyUntilAnOperatorEndsIt(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	id := r.presumeAbort()
	r.disputeFalsely(id)
	r.requireWaitUntil(func() {
		if err := r.force(id, false, "A", "B", "C"); err != nil {
			t.Fatal(err)
		}
	}, "vessel discards t1")

	r = startRig(t, rigSetup{})
	r.presumeAbort()
	r.up("port", "vessel")
	if r.run(5 * time.Second); !r.saw("vessel discards t1") {
		t.Error("in the control port is honest, and vessel keeps its locks")
	}
}

// vessel never prepared. Until the retention ends it can still show that, since its floor is held back.
func TestAServiceCannotDisputeWhatAnotherHasVetoed(t *testing.T) {
	t.Parallel()
	r := startRig(t, rigSetup{})
	r.delay("vessel", "Prepare")
	id := r.submit("A")
	port := r.process("port")
	port.machine.Receive(r.now, port.links[0].peer, protocol.Decision{ID: id, Outcome: protocol.Committed})
	r.run(0)
	r.require("port applies t1")

	r.down("A", "B", "C", "client")
	r.lose()
	r.up("A", "B", "C", "client")
	r.run(rigRetention / 2)
	r.submitAgain()
	r.run(5 * time.Second)
	r.require("client is told t1 aborted")
}
