package protocol_test

import (
	"testing"
	"time"
)

// Each test here shows locks that a power cut leaves for an operator, although every process is back.

// Only vessel holds t1 through a blackout, and it returns after the retention. Every disk is whole, and F's profile is
// older than vessel's credential.
func TestAnAbsentServiceLearnsItsOutcomeThoughOneAcceptorDoesNotKnowOfIt(t *testing.T) {
	withOpenBug(t, "record-30001", "F knows of vessel", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{members: 6, claims: true})
		r.delay("A B C D E F", "Vote DirectVote")
		r.delay("port", "Prepare")
		r.submit("A")
		r.down("A", "B", "C", "D", "E", "F", "port", "vessel", "client")
		r.lose()
		if r.up("A", "B", "C", "D", "E", "port"); !isControl {
			r.services = []string{"port"}
		}
		r.up("F")
		r.run(3 * rigRetention)
		r.up("vessel")
		if r.run(5 * time.Second); len(r.process("vessel").store.memory.held) > 0 {
			t.Error("everybody has talked for five seconds, and vessel still holds its locks")
		}
		r.requireOneOutcome()
	})
}

// A and B restart together, from disks that are old enough for their peers to notice. Nobody is away.
func TestAGroupOfFourReleasesLocksAfterTwoDisksLoseTheirLastWrites(t *testing.T) {
	withOpenBug(t, "record-30002", "the disks are whole", func(t *testing.T, isControl bool) {
		r := startRig(t, rigSetup{members: 4})
		r.backUp()
		r.run(rigRetention / 2)
		r.delay("A B C D", "Vote DirectVote")
		r.submit("C")
		r.down("A", "B")
		if r.lose(); !isControl {
			r.process("A").log, r.process("B").log = r.process("A").backup, r.process("B").backup
		}
		r.up("A", "B")
		if r.run(5 * time.Second); !r.saw("port applies t1") && !r.saw("port discards t1") {
			t.Error("everybody has talked for five seconds, and port still holds its locks")
		}
		r.requireOneOutcome()
	})
}
