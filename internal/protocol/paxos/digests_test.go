package paxos

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// someDigests all begin with so many zero bytes, as those of a client that searches for them might.
func someDigests(n, zeros int) []protocol.Digest {
	all, random := make([]protocol.Digest, n), rand.NewChaCha8([32]byte{})
	for i := range all {
		_, _ = random.Read(all[i][zeros:]) // it never fails
	}
	return all
}

func TestDigestsAreSortedHoweverAlikeTheyBegin(t *testing.T) {
	for _, n := range []int{0, 1, 2, 3, 255, 256, 2048} {
		for _, zeros := range []int{0, 1, 8, len(protocol.Digest{}) - 1} {
			digests := someDigests(n, zeros)
			want := slices.SortedFunc(slices.Values(digests), protocol.Digest.Compare)
			if !slices.Equal(sorted(digests), want) {
				t.Errorf("%d digests that begin with %d zeros are out of order", n, zeros)
			}
		}
	}
}

func TestATableIsAMap(t *testing.T) {
	table, want := newTable[int](0), map[protocol.Digest]int{}
	digests := someDigests(300, len(protocol.Digest{})-1) // so many come twice
	for i, d := range slices.Concat(digests[:100], digests, digests) {
		if got := table.get(d); got != want[d] {
			t.Fatalf("it has %d, want %d", got, want[d])
		}
		if i%7 != 0 {
			*table.add(d) += i
			want[d] += i
		}
	}
	if got := maps.Collect(table.all); !maps.Equal(got, want) || len(table.items) != len(want) {
		t.Errorf("it has %v, want %v", got, want)
	}
}

func BenchmarkSafeList(b *testing.B) {
	in := NewInstances(nil)
	for i, d := range someDigests(2048, 0) {
		votes := protocol.Votes{Services: []string{fmt.Sprint("service-", i%400)}}
		if i%20 == 0 {
			votes.Aborted = 1
		}
		in.Accept(d, protocol.Proposal{Votes: votes})
	}
	var promises []ClosingPromise
	for member := range protocol.Member(3) {
		promises = append(promises, ClosingPromise{member, in.Close1b(protocol.Epoch{})})
	}
	for b.Loop() {
		SafeList(promises, 3, false)
	}
}
