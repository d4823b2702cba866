// Safety: a mistake in this file can give a wrong answer.

package shard

import (
	"cmp"
	"time"
)

// A slot's generation has three parts, and no move lowers any of them.
const (
	// countBits rise with each move, and with each restore that the cluster knows of.
	countBits = 1<<22 - 1
	// onceEmptied is set once a repair has opened the slot without its rows.
	onceEmptied = 1 << 32
	// timeBits say when it was last moved, in seconds above that bit and milliseconds below. They tell apart the pasts of two clusters,
	// each of which counts restores by itself. They only ever add to what a repair takes for lost, so a wrong clock hides nothing that the count shows.
	timeBits = (1<<64 - 1) &^ (countBits | onceEmptied)
)

// firstMoved is the least count that a slot's first move gives it. Below that, it was moved by a release that did not set onceEmptied.
const firstMoved = 1 << 16

// Dated returns a move's generation with the time, unless it has a later one.
func Dated(generation uint64, now time.Time) uint64 {
	ms := uint64(min(max(now.Sub(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)).Milliseconds(), 0), 1000<<31-1))
	return join(generation, ms/1000<<33|ms%1000<<22)
}

// join returns the least generation that has no part lower than either's.
func join(a, b uint64) uint64 {
	return max(a&countBits, b&countBits) | (a|b)&onceEmptied | max(a&timeBits, b&timeBits)
}

func wasEmptied(generation uint64) bool { return generation&onceEmptied != 0 }

// Later reports whether one generation follows another.
func Later(a, b uint64) bool { return compare(a, b) > 0 }

// compare goes by the count. The other parts only break a tie, since a restore can undo an emptying, and a clock can be wrong.
func compare(a, b uint64) int {
	return cmp.Or(cmp.Compare(a&countBits, b&countBits), cmp.Compare(a&onceEmptied, b&onceEmptied), cmp.Compare(a&timeBits, b&timeBits))
}

// misses reports whether a record of one generation cannot have come of the move that gave another.
func misses(got, given uint64) bool { return Later(given, got) || given&timeBits > got&timeBits }

// MayHideALoss reports whether a slot of some generation may have been emptied without a record of that.
func MayHideALoss(generation uint64) bool { return generation&countBits < firstMoved }
