package marks

import "testing"

func TestNoKeyIsFreeWhileItsLostPartCanCommit(t *testing.T) {
	for size := 3; size <= 6; size++ {
		if err := (Keys{Size: size}).Check(); err != nil {
			t.Errorf("of %d: %v", size, err)
		}
		for _, weakened := range []Keys{{Size: size, VoteUnshown: true}, {Size: size, ShownToFew: true}, {Size: size, ListSuperseded: true}} {
			if weakened.Check() == nil {
				t.Errorf("the model finds nothing wrong with %+v", weakened)
			}
		}
	}
}
