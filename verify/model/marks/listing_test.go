package marks

import "testing"

func TestNoWorkBeginsWithoutAPartThatItsCoordinatorHasHadListed(t *testing.T) {
	for size := 3; size <= 5; size++ {
		if r := (Listing{Size: size}).Check(); r.Violation != "" {
			t.Errorf("of %d: %s, after %v", size, r.Violation, r.Trace)
		}
	}
	for size := 3; size <= 4; size++ {
		for _, weakened := range []Listing{
			{CountedByFew: true}, {AnyBatch: true}, {Unsynced: true}, {ListSuperseded: true},
			{ListUnvetted: true}, {AnySession: true}, {AnyMark: true},
		} {
			if weakened.Size = size; weakened.Check().Trace == nil {
				t.Errorf("the model finds nothing wrong with %+v", weakened)
			}
		}
	}
}
