package acceptor

import (
	"encoding/binary"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Anybody can look up invented ids. That must neither fill our memory, nor make us forget that a real abort was told.
func TestAFloodOfLookupsDoesNotOpenAToldAbortToForce(t *testing.T) {
	for name, told := range map[string]bool{"control, nobody was told": false, "it was told after the flood": true} {
		b := newBench()
		id := b.twoLostDisks(func(protocol.ID) {})
		b.ledger.epoch(id.Epoch).Learn(id.Digest, protocol.Aborted, protocol.Why{Presumed: true})
		invented := protocol.ID{Epoch: protocol.Epoch{Series: id.Epoch.Series, Number: id.Epoch.Number + 1}}
		for i := range uint32(2 * maxToldAborts) {
			binary.BigEndian.PutUint32(invented.Digest[:], i+1)
			b.findings.saveTold(invented)
		}
		if told {
			b.findings.saveTold(id)
		}
		b.findings.saveDispute(id, "yard", "key")
		if kept := len(b.findings.all); kept > maxToldAborts+3 || b.Inspect(id).Undecidable == told {
			t.Errorf("%s: %d findings are kept, and force is allowed: %v", name, kept, b.Inspect(id).Undecidable)
		}
	}
}
