package participant

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// recoverRecorder is a store that notes which parts it is asked to recover.
type recoverRecorder struct {
	syncCounter
	asked []protocol.Part
}

func (s *recoverRecorder) Recover(part protocol.Part, _ protocol.Register) {
	s.asked = append(s.asked, part)
}

// A bare majority cannot decide without the roster, and only a part that is still held has it.
func TestTheRosterIsSoughtInEveryPartOfATransaction(t *testing.T) {
	store := &recoverRecorder{}
	p := New(3, store, store, nil)
	yard, vessel := protocol.Part{Service: "yard"}, protocol.Part{Service: "vessel"}
	p.Reviewed(0, []protocol.Part{yard, vessel}, true)
	p.Recovered(0, yard, protocol.Record{State: protocol.PartCommitted}, true) // a replica applied it, and then died
	p.Tick(flow.AskInterval)
	if !slices.Contains(store.asked, vessel) {
		t.Errorf("it looked only in %v", store.asked)
	}
}
