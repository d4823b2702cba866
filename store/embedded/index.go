package embedded

import (
	"hash/maphash"
	"math/bits"
)

// hashSeed is secret, so that no client can choose keys or ids that collide.
var hashSeed = maphash.MakeSeed()

// An index finds values by the hashes of their keys, with linear probing. A search for a key that is absent reads one cache
// line, where Go's map reads four, and growing reads no key. The zero value is empty.
type index[V comparable] struct {
	slots []indexSlot[V] // a power of two, of which at most half are used
	count int
}

type indexSlot[V any] struct {
	tag   uint32 // 0 if the slot is free
	value V
}

func tagOf(hash uint64) uint32 { return uint32(hash) | 1<<31 }

func (x *index[V]) home(tag uint32) int { return int(tag & uint32(len(x.slots)-1)) }
func (x *index[V]) after(i int) int     { return (i + 1) & (len(x.slots) - 1) }

// search returns the slot of the value that matches, or -1.
func (x *index[V]) search(hash uint64, matches func(V) bool) int {
	if x.count == 0 {
		return -1
	}
	tag := tagOf(hash)
	for i := x.home(tag); x.slots[i].tag != 0; i = x.after(i) {
		if x.slots[i].tag == tag && matches(x.slots[i].value) {
			return i
		}
	}
	return -1
}

// find returns the value that matches, or nil. The pointer is valid until the index changes.
func (x *index[V]) find(hash uint64, matches func(V) bool) *V {
	if i := x.search(hash, matches); i >= 0 {
		return &x.slots[i].value
	}
	return nil
}

func (x *index[V]) add(hash uint64, value V) {
	x.count++
	x.reserve(x.count)
	x.place(indexSlot[V]{tagOf(hash), value})
}

func (x *index[V]) place(s indexSlot[V]) {
	i := x.home(s.tag)
	for x.slots[i].tag != 0 {
		i = x.after(i)
	}
	x.slots[i] = s
}

// reserve makes room for so many values in all.
func (x *index[V]) reserve(count int) {
	if old := x.slots; 2*count > len(old) {
		x.slots = make([]indexSlot[V], 1<<bits.Len(uint(2*count-1)))
		for _, s := range old {
			if s.tag != 0 {
				x.place(s)
			}
		}
	}
}

// remove takes out a value that is there, and moves back those that could not be found beyond the gap.
func (x *index[V]) remove(hash uint64, value V) {
	gap, mask := x.search(hash, func(v V) bool { return v == value }), len(x.slots)-1
	for i := x.after(gap); x.slots[i].tag != 0; i = x.after(i) {
		if (i-x.home(x.slots[i].tag))&mask >= (i-gap)&mask {
			x.slots[gap], gap = x.slots[i], i
		}
	}
	x.slots[gap] = indexSlot[V]{}
	x.count--
}
