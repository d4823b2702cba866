package paxos

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Every transaction waits while its coordinator chooses an epoch's list, which a busy one does many times a second. With
// Go's map and sort that took over a millisecond. journal/lanes.md has the figures.

// A table is a map from digests.
type table[V any] struct {
	digests Instances // each entry has its item's position
	items   []V
	last    int // the position that add last returned
}

func newTable[V any](room int) *table[V] {
	digests := Instances{entries: make([]entry, 0, room), index: newIndex(room, nil)}
	return &table[V]{digests: digests, items: make([]V, 0, room)}
}

// get returns the zero value for a digest that has not been added.
func (t *table[V]) get(d protocol.Digest) (item V) {
	if slot, _ := t.digests.index.seek(t.digests.entries, d); *slot != 0 {
		item = t.items[t.digests.index.position(*slot)]
	}
	return item
}

// add returns a digest's item, which is zero if it is new. The pointer is valid until the next call.
func (t *table[V]) add(d protocol.Digest) *V {
	// Members accept in nearly the same order, so a digest usually follows the one that it followed before.
	if t.last++; t.last >= len(t.items) || t.digests.entries[t.last].digest != d {
		en := t.digests.entry(d)
		if t.digests.Size() > len(t.items) {
			en.from, t.items = uint32(len(t.items)), append(t.items, *new(V))
		}
		t.last = int(en.from)
	}
	return &t.items[t.last]
}

func (t *table[V]) all(yield func(protocol.Digest, V) bool) {
	for i, item := range t.items {
		if !yield(t.digests.entries[i].digest, item) {
			return
		}
	}
}

// sorted deals digests into buckets by their first bits, and sorts each of those. Since they are hashes, that leaves about
// one in each. Clients that search for ones that begin alike only make it an ordinary sort.
func sorted(digests []protocol.Digest) []protocol.Digest {
	if len(digests) < 2 {
		return digests
	}
	width := bits.Len(uint(len(digests)))
	bucket := func(d *protocol.Digest) uint64 { return binary.BigEndian.Uint64(d[:]) >> (64 - width) }
	next := make([]uint32, 1<<width+1) // for each bucket, where its next digest goes
	for i := range digests {
		next[bucket(&digests[i])+1]++
	}
	for b := range 1 << width {
		next[b+1] += next[b]
	}
	dealt := make([]protocol.Digest, len(digests))
	for i := range digests {
		at := &next[bucket(&digests[i])]
		dealt[*at] = digests[i]
		*at++
	}
	start := uint32(0)
	for _, end := range next {
		if end-start > 1 {
			slices.SortFunc(dealt[start:end], protocol.Digest.Compare)
		}
		start = end
	}
	return dealt
}
