package fewmap

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestAMapDoesWhatGosDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for keys := 1; keys <= 3*few; keys++ {
		var m Map[int, int]
		want := map[int]int{}
		for i := range 2000 {
			if key := rng.IntN(keys); rng.IntN(2) == 0 {
				m.Set(key, i)
				want[key] = i
			} else {
				m.Delete(key)
				delete(want, key)
			}
			key := rng.IntN(keys)
			if got := maps.Collect(m.All()); !maps.Equal(got, want) || m.Len() != len(want) || m.Get(key) != want[key] {
				t.Fatalf("it has the %d entries %v, and gives %d for %d; want %v", m.Len(), got, m.Get(key), key, want)
			}
		}
	}
}
