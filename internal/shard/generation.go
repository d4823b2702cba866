// Safety: a mistake in this file can give a wrong answer.

package shard

import "cmp"

// A slot's generation has three parts.
const (
	// countBits rise with each move, and with each restore that the cluster knows of.
	countBits = 1<<22 - 1
	// onceEmptied is set once a repair has opened the slot without its rows.
	onceEmptied = 1 << 32
	// nameBits name the move. Restores can make two moves reach one count, so only the name says which it was.
	// 3970b333 wrote the time here, and the releases before it wrote 0.
	nameBits = (1<<64 - 1) &^ (countBits | onceEmptied)
)

// firstMoved is the least count that a slot's first move gives it. Below that, it was moved by a release that did not
// set onceEmptied.
const firstMoved = 1 << 16

// Named returns a move's generation with a new name. It adds 32 random bits to the last one, and does not replace
// that, since clients of 3970b333 take a name that falls for a loss. There is room for at least 511 moves.
func Named(generation uint64, random uint32) uint64 {
	const lowBits = 10 // of the name, which lie below onceEmptied
	name := generation>>33<<lowBits | generation>>22&(1<<lowBits-1)
	name += uint64(random) + 1
	return generation&^nameBits | name>>lowBits<<33 | name&(1<<lowBits-1)<<22
}

func sameName(a, b uint64) bool { return a&nameBits == b&nameBits }

func wasMoved(generation uint64) bool { return generation&countBits > 1 }

// WasEmptied reports whether a repair has opened the slot without its rows, in this generation or an earlier one.
func WasEmptied(generation uint64) bool { return generation&onceEmptied != 0 }

// Later reports whether one generation follows another.
func Later(a, b uint64) bool { return compare(a, b) > 0 }

// compare goes by the count. An emptying only breaks a tie, since a restore can undo it.
func compare(a, b uint64) int {
	return cmp.Or(cmp.Compare(a&countBits, b&countBits), cmp.Compare(a&onceEmptied, b&onceEmptied))
}

// MayHideALoss reports whether a slot of some generation may have been emptied without a record of that.
func MayHideALoss(generation uint64) bool { return generation&countBits < firstMoved }
