package protocol

import (
	"slices"
	"testing"
)

// recoverRecorder is a store that notes which parts it is asked to recover.
type recoverRecorder struct {
	syncCounter
	asked []Part
}

func (s *recoverRecorder) Recover(part Part, _ Register) { s.asked = append(s.asked, part) }

// A bare majority cannot decide without the roster, and only a part that is still held has it.
func TestTheRosterIsSoughtInEveryPartOfATransaction(t *testing.T) {
	store := &recoverRecorder{}
	p := NewParticipant(3, store, store, nil)
	yard, vessel := Part{Service: "yard"}, Part{Service: "vessel"}
	p.Reviewed(0, []Part{yard, vessel}, true)
	p.Recovered(0, yard, Record{State: PartCommitted}, true) // a replica applied it, and then died
	p.Tick(askInterval)
	if !slices.Contains(store.asked, vessel) {
		t.Errorf("it looked only in %v", store.asked)
	}
}
