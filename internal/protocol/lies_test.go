package protocol_test

import (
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
