package steps

import (
	"hash/maphash"
	"math/bits"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Tombstones remember for at least [Lease] which work has ended, so that a call that arrives late takes
// no locks. One that comes later still opens new work, which is in no receipt and can only expire.
// They hold hashes, so that the garbage collector has nothing in them to scan.
type tombstones struct {
	seed         maphash.Seed
	newer, older hashes
	since        protocol.Time
}

func newTombstones() tombstones { return tombstones{seed: maphash.MakeSeed()} }

func (ts *tombstones) hash(key Key) uint64 { return maphash.Comparable(ts.seed, key) | 1<<63 }

func (ts *tombstones) add(now protocol.Time, key Key) {
	if now >= ts.since+Lease {
		ts.newer, ts.older, ts.since = hashesFor(ts.newer.count), ts.newer, now
	}
	ts.newer.add(ts.hash(key))
}

func (ts *tombstones) has(key Key) bool {
	hash := ts.hash(key)
	return ts.newer.has(hash) || ts.older.has(hash)
}

// hashes is a set of hashes other than 0, with linear probing. A search reads one cache line, where Go's map reads four.
type hashes struct {
	slots []uint64 // a power of two, of which at most half are used
	count int
}

func hashesFor(count int) hashes { return hashes{slots: make([]uint64, 2<<bits.Len(uint(count)))} }

// slot returns the place at which a hash is, or would go.
func (h *hashes) slot(hash uint64) *uint64 {
	for i := hash; ; i++ {
		if slot := &h.slots[i&uint64(len(h.slots)-1)]; *slot == hash || *slot == 0 {
			return slot
		}
	}
}

func (h *hashes) has(hash uint64) bool { return h.count > 0 && *h.slot(hash) != 0 }

func (h *hashes) add(hash uint64) {
	if old := h.slots; 2*h.count >= len(old) {
		*h = hashesFor(h.count)
		for _, hash := range old {
			if hash != 0 {
				h.add(hash)
			}
		}
	}
	if slot := h.slot(hash); *slot == 0 {
		*slot = hash
		h.count++
	}
}
