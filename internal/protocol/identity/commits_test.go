package identity

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func idIn(epoch uint32, n byte) protocol.ID {
	return protocol.ID{Epoch: protocol.Epoch{Series: 7, Number: epoch}, Digest: protocol.Digest{n}}
}

// listOf has them at positions from 1.
func listOf(ids ...protocol.ID) *Commits {
	c := new(Commits)
	for i, id := range ids {
		c.Add(id, uint64(i+1))
	}
	return c
}

func TestWhatAListLacksIsFoundOnceAndInOrder(t *testing.T) {
	ours := listOf(idIn(1, 1), idIn(2, 1), idIn(3, 1), idIn(1, 2), idIn(3, 2))
	theirs := listOf(idIn(3, 9), idIn(1, 1), idIn(3, 2), idIn(4, 1), idIn(3, 9), idIn(1, 2), idIn(1, 3))
	if got, want := slices.Collect(theirs.Without(ours).All()), []protocol.ID{idIn(3, 9), idIn(4, 1), idIn(1, 3)}; !slices.Equal(got, want) {
		t.Errorf("the news is %v, want %v", got, want)
	}
}

func TestAListHasAnEpochOnlyFromItsFirstCommit(t *testing.T) {
	c := listOf(idIn(1, 1), idIn(2, 1), idIn(1, 2), idIn(1, 3))
	for position := range uint64(6) {
		for epoch, want := range map[uint32]bool{1: position >= 1, 2: position >= 2, 3: false} {
			if got := c.HasAnyOf(idIn(epoch, 0).Epoch, position); got != want {
				t.Errorf("epoch %d up to position %d: got %v", epoch, position, got)
			}
		}
	}
}
