package paxos

import (
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestAnEpochKnowsExactlyTheTransactionsThatItWasGiven(t *testing.T) {
	digest := func(i int) protocol.Digest { return protocol.Digest{21: byte(i), byte(i >> 8), byte(i >> 16)} }
	in := NewInstances(nil)
	for i := range MaxWeight {
		if in.Knows(digest(i)) {
			t.Fatalf("it knows of transaction %d too soon", i)
		}
		in.Learn(digest(i), protocol.Committed, protocol.Why{})
		in.Learn(digest(i/2), protocol.Committed, protocol.Why{})
	}
	for i := range MaxWeight {
		if got := in.find(digest(i)); got.digest != digest(i) || got.outcome != protocol.Committed || in.Size() != MaxWeight {
			t.Fatalf("for transaction %d of %d it finds %+v", i, in.Size(), got)
		}
	}
}
