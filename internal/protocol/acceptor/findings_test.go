package acceptor

import (
	"encoding/binary"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/dispute"
)

var flooder, honest = &account{tag: 1}, &account{tag: 2}

// Anybody can look up invented ids. That must neither fill our memory, nor make us forget that a real abort was told.
func TestAFloodOfLookupsDoesNotOpenAToldAbortToForce(t *testing.T) {
	for name, asker := range map[string]*account{"control, the flooder asks, and is not told": flooder, "another is told": honest} {
		b, id := floodedBench()
		told := b.findings.saveTold(id, asker)
		b.findings.saveDispute(id, "yard", "key")
		if kept := len(b.findings.After(0)); kept > dispute.Share+1 || told != (asker == honest) || b.Inspect(id).Undecidable == told {
			t.Errorf("%s: %d findings are kept, it is told: %v, and force is allowed: %v", name, kept, told, b.Inspect(id).Undecidable)
		}
	}
}

func TestAFloodOfLookupsAndARestartDoNotKeepAnotherTransactionFromBeingForced(t *testing.T) {
	flooded, _ := floodedBench()
	b, id := presumingBench()
	for _, f := range flooded.findings.After(0) {
		b.Replay(b.log.written, f.Finding)
	}
	b.findings.saveDispute(id, "yard", "key")
	if _, refusal := b.forceWith(id, true); refusal != nil {
		t.Errorf("nobody was told of the disputed abort, and force is refused: %v", refusal)
	}
}

// A service can dispute an invented id and then veto it, over and over. The end of each dispute gives it its share back.
func TestDisputesThatEndDoNotFillOurMemory(t *testing.T) {
	b, id := presumingBench()
	for i := range uint32(3 * dispute.Share) {
		binary.BigEndian.PutUint32(id.Digest[4:], i+1)
		b.findings.saveDispute(id, "yard", "key")
		if b.findings.saveTold(id, flooder); i%(dispute.Share/2) == 0 {
			b.findings.prune()
		}
	}
	if kept := len(b.findings.After(0)); kept > 2*dispute.Share {
		t.Errorf("%d findings are kept", kept)
	}
}

// Beyond a bound, 28b0bb78 saved only that it had told some aborts of an epoch.
func TestAnAbortThatAnEarlierBuildMayHaveToldIsNotOverruled(t *testing.T) {
	for _, commit := range []bool{false, true} {
		b, id := presumingBench()
		b.findings.save(protocol.Finding{ID: protocol.ID{Epoch: id.Epoch}, Kind: protocol.AnyAbortTold, By: 1, Key: "b"})
		b.findings.saveDispute(id, "yard", "key")
		if _, refusal := b.forceWith(id, commit); (refusal != nil) != commit {
			t.Errorf("with commit=%v the operator is told %v", commit, refusal)
		}
	}
}

// A busy client may have more in flight at a blackout than its share. Where no service holds a part, nothing need be saved.
func TestAFloodOfLookupsLeavesUnansweredOnlyWhatMayStillBeHeld(t *testing.T) {
	const client = 1000
	for state, want := range map[protocol.PartState]bool{protocol.PartVetoed: true, protocol.PartHeld: false} {
		b, id := floodedBench()
		b.peers.sessions[client] = &session{account: flooder}
		x := &doubt{abort: protocol.Decision{ID: id}, waiting: []protocol.Peer{client}, round: dispute.NewRound(2, true)}
		x.round.OnReport(0, protocol.Report{State: protocol.PartVetoed})
		if x.round.OnReport(1, protocol.Report{State: state}); b.doubter.saveTelling(x) != want {
			t.Errorf("with a part in state %v, the abort may be told: %v", state, !want)
		}
	}
}

func presumingBench() (*bench, protocol.ID) {
	b := newBench()
	id := b.twoLostDisks(func(protocol.ID) {})
	b.ledger.epoch(id.Epoch).Learn(id.Digest, protocol.Aborted, protocol.Why{Presumed: true})
	return b, id
}

// floodedBench presumes one abort, and is asked about many invented ids in its epoch.
func floodedBench() (*bench, protocol.ID) {
	b, id := presumingBench()
	invented := protocol.ID{Epoch: id.Epoch}
	for i := range uint32(dispute.Share + 100) {
		binary.BigEndian.PutUint32(invented.Digest[:], i+1)
		b.findings.saveTold(invented, flooder)
	}
	return b, id
}
