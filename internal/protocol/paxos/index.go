package paxos

import (
	"hash/maphash"
	"math/bits"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An index finds an epoch's entries by their digests. A map would hold a second copy of each digest, and be as large as all the
// rest of the epoch. This is an open-addressed table that is at most three quarters full. A slot is 0, or has an entry's position
// plus one in its low bits, and some of the digest's hash in the others.
type index []uint32

// Clients choose the digests, so the hash is seeded. Nothing depends on the order of the slots.
var indexSeed = maphash.MakeSeed()

// newIndex has room for so many entries, and holds the given ones.
func newIndex(room int, entries []entry) index {
	x := make(index, 1<<bits.Len(uint(room*4/3+1)))
	for i := range entries {
		slot, tag := x.seek(entries, entries[i].digest)
		*slot = tag | uint32(i+1)
	}
	return x
}

// seek returns a digest's slot, or else the free one where it belongs, and the high bits of that slot's value.
func (x index) seek(entries []entry, d protocol.Digest) (slot *uint32, tag uint32) {
	hash, low := maphash.Bytes(indexSeed, d[:]), uint32(len(x)-1)
	tag = uint32(hash>>32) &^ low
	for i := uint32(hash); ; i++ {
		if slot = &x[i&low]; *slot == 0 || *slot&^low == tag && entries[x.position(*slot)].digest == d {
			return slot, tag
		}
	}
}

func (x index) position(slot uint32) int { return int(slot)&(len(x)-1) - 1 }

// Place returns where the search for a transaction begins, for an owner that fetches its memory ahead of time.
func (in *Instances) Place(d protocol.Digest) *uint32 {
	return &in.index[uint32(maphash.Bytes(indexSeed, d[:]))&uint32(len(in.index)-1)]
}

func (in *Instances) find(d protocol.Digest) entry {
	if slot, _ := in.index.seek(in.entries, d); *slot != 0 {
		return in.entries[in.index.position(*slot)]
	}
	return entry{}
}

// entry is like find, but adds one if there is none.
func (in *Instances) entry(d protocol.Digest) *entry {
	if len(in.entries) >= len(in.index)*3/4 {
		in.index = newIndex(len(in.entries)+1, in.entries)
	}
	slot, tag := in.index.seek(in.entries, d)
	if *slot == 0 {
		in.entries = append(in.entries, entry{digest: d})
		*slot = tag | uint32(len(in.entries))
	}
	return &in.entries[in.index.position(*slot)]
}
