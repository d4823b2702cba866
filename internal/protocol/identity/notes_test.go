package identity

import "testing"

// An embedded store's ledger leaps ahead only if this mark rises.
func TestTheFirstWordAfterAMoveRaisesTheStoresGeneration(t *testing.T) {
	before := Tenure{Cluster: "old", Joined: 1, Ours: 1}.GenerationMark(5)
	for _, moved := range []Tenure{{Cluster: "new", Joined: 1}, {Cluster: "new", Joined: 2, Ours: 2}} {
		if after := moved.GenerationMark(1); after.Series != before.Series || after.Number <= before.Number {
			t.Errorf("the mark was %v, and with %+v it is %v", before, moved, after)
		}
	}
}
