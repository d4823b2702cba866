package acceptor

import (
	"encoding/binary"
	"testing"

	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/protocol"
)

// Anybody can look up invented ids. That must neither fill our memory, nor make us forget that a real abort was told.
func TestAFloodOfLookupsDoesNotOpenAToldAbortToForce(t *testing.T) {
	for name, told := range map[string]bool{"control, nobody was told": false, "it was told after the flood": true} {
		b, id := floodedBench(1)
		if told {
			b.findings.saveTold(id)
		}
		b.findings.saveDispute(id, "yard", "key")
		if kept := len(b.findings.all); kept > maxToldAborts+3 || b.Inspect(id).Undecidable == told {
			t.Errorf("%s: %d findings are kept, and force is allowed: %v", name, kept, b.Inspect(id).Undecidable)
		}
	}
}

func TestAFloodOfLookupsDoesNotKeepAnotherTransactionFromBeingForced(t *testing.T) {
	b, id := floodedBench(0)
	if b.findings.saveDispute(id, "yard", "key"); !b.Inspect(id).Undecidable {
		t.Error("nobody was told of the disputed abort, and force is refused")
	}
}

// A service can dispute an invented id and then veto it, over and over. The end of each dispute gives it its share back.
func TestDisputesThatEndDoNotFillOurMemory(t *testing.T) {
	b, id := floodedBench(0)
	for i := range uint32(3 * maxToldAborts) {
		binary.BigEndian.PutUint32(id.Digest[4:], i+1)
		b.findings.saveDispute(id, "yard", "key")
		if b.findings.saveTold(id); i%(maxDisputes/2) == 0 {
			b.findings.prune()
		}
	}
	if b.findings.told > 2*maxToldAborts {
		t.Errorf("%d told aborts are kept", b.findings.told)
	}
}

// Only the incarnation that told an abort beyond the bound knows which it was.
func TestAnAbortBeyondTheBoundStandsOnceItsTellerIsGone(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*protocol.Finding)
		forced bool
	}{
		"control, the teller runs, and will refuse by itself": {func(*protocol.Finding) {}, true},
		"it has restarted":      {func(f *protocol.Finding) { f.Key = "earlier" }, false},
		"we told it, and have":  {func(f *protocol.Finding) { f.Key, f.By = "earlier", 16 }, false},
		"its group has retired": {func(f *protocol.Finding) { f.By = 1 }, false},
	} {
		b, id := floodedBench(1)
		f := b.findings.overflowOf(id.Epoch, 1)
		c.change(&f)
		b.findings.save(f)
		if b.findings.saveDispute(id, "yard", "key"); b.Inspect(id).Undecidable != c.forced {
			t.Errorf("%s: force is allowed: %v", name, !c.forced)
		}
	}
}

// The control is TestAFloodOfLookupsDoesNotKeepAnotherTransactionFromBeingForced.
func TestAFloodOfLookupsAndARestartDoNotKeepAnotherTransactionFromBeingForced(t *testing.T) {
	knownbug.Fails(t, "core-45")
	b, id := floodedBench(0)
	b.findings.overflow = nil
	b.peers.own().Incarnation++
	if b.findings.saveDispute(id, "yard", "key"); !b.Inspect(id).Undecidable {
		t.Error("nobody was told of the disputed abort, and force is refused")
	}
}

// floodedBench presumes one abort, and tells those of many invented ids, some epochs later.
func floodedBench(later uint32) (*bench, protocol.ID) {
	b := newBench()
	id := b.twoLostDisks(func(protocol.ID) {})
	b.ledger.epoch(id.Epoch).Learn(id.Digest, protocol.Aborted, protocol.Why{Presumed: true})
	invented := protocol.ID{Epoch: protocol.Epoch{Series: id.Epoch.Series, Number: id.Epoch.Number + later}}
	for i := range uint32(2 * maxToldAborts) {
		binary.BigEndian.PutUint32(invented.Digest[:], i+1)
		b.findings.saveTold(invented)
	}
	return b, id
}
