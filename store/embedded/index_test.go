package embedded

import (
	"math/rand/v2"
	"testing"
)

// The hashes are few and close to the table's end, so that runs are long and wrap around.
func TestAnIndexFindsExactlyWhatItWasGiven(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	hash := func(n int) uint64 { return uint64(n%13 - 6) }
	var x index[int]
	var has [50]bool
	for range 2000 {
		n := rng.IntN(len(has))
		if has[n] = !has[n]; has[n] {
			x.add(hash(n), n)
		} else {
			x.remove(hash(n), n)
		}
		for n, want := range has {
			if found := x.find(hash(n), func(v int) bool { return v == n }); (found != nil) != want {
				t.Fatalf("it should have %d: %v", n, want)
			}
		}
	}
}
