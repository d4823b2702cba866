package identity

import "testing"

// An embedded store's ledger leaps past what was lost only if the rank rises.
func TestTheFirstWordAfterAMoveRaisesTheStoresGeneration(t *testing.T) {
	before := Tenure{Cluster: "old", Joined: 1, Ours: 1}.Rank(5)
	for _, moved := range []Tenure{{Cluster: "new", Joined: 1}, {Cluster: "new", Joined: 2, Ours: 2}} {
		if after := moved.Rank(1); after <= before {
			t.Errorf("the rank was %v, and with %+v it is %v", before, moved, after)
		}
	}
}
