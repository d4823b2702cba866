package protocol_test

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Three of six restart. Five answers without F cannot vouch for the series, so their aborts are only presumed, and no
// lookup of an id whose service does not exist would ever be answered. With F they are final.
func TestHalfOfSixRestartAndAVoucherThatIsLateStillCounts(t *testing.T) {
	t.Parallel()
	delays := map[string]func(r *rig){
		"F's requests are lost": func(r *rig) { r.delay("F", "Phase1a Close1a") },
		"F has yet to connect":  func(r *rig) { r.isolate("F") },
	}
	for how, makeLate := range delays {
		for decider, isAskedAtOnce := range map[string]bool{"a ballot": true, "a closing": false} {
			t.Run(decider+", and "+how, func(t *testing.T) {
				r := startRig(t, six)
				ask := r.stopHalf()
				makeLate(r)
				r.up("A", "B", "C")
				r.run(0)
				if isAskedAtOnce {
					r.call(ask)
				}
				r.run(600 * time.Millisecond)
				r.lose()
				if r.heal(); !isAskedAtOnce {
					r.run(20 * time.Second)
				}
				r.lookUp()
				r.requireAbortTold()
			})
		}
	}
}

// Five are still a quorum, and no service is needed for them to close the epoch.
func TestHalfOfSixRestartAndDoWithoutAVoucherThatNeverAnswers(t *testing.T) {
	t.Parallel()
	r := startRig(t, six)
	id := r.stopHalf().ID
	r.delay("F", "Phase1a Close1a")
	r.up("A", "B", "C")
	if r.run(5 * time.Second); r.process("D").acceptor().Inspect(id).Epoch != "closed" {
		t.Error("the epoch is still open after five seconds")
	}
}

// stopHalf mints t1 for a service that does not exist, and stops A, B and C for some seconds.
func (r *rig) stopHalf() protocol.Submit {
	var m protocol.Submit
	m.ID = protocol.Mint(r.process("D").acceptor().Status().Notice.Epoch, m.Nonce, []protocol.Op{{Service: "prot"}})
	r.submits["t1"], r.names[m.ID] = m, "t1"
	r.down("A", "B", "C")
	r.run(7 * time.Second)
	return m
}
