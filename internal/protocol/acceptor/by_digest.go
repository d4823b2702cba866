// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"hash/maphash"
	"iter"

	"github.com/keelwright/keelwright/internal/protocol"
)

// byDigest is an epoch's coordinations. It is an open-addressed table, at most half full, and not a map, so that
// the place of a digest can be fetched ahead of time; see ahead.go. The zero value is empty.
type byDigest struct {
	slots []digestSlot // none, or a power of two
	count int
}

type digestSlot struct {
	hash uint64
	c    *coordination
}

// Clients choose the digests, so the hash is seeded. Nothing depends on the order of the slots.
var digestSeed = maphash.MakeSeed()

func hashOf(d *protocol.Digest) uint64 { return maphash.Bytes(digestSeed, d[:]) }

const leastDigestSlots = 16

func (t *byDigest) len() int { return t.count }

func (t *byDigest) slot(i uint64) *digestSlot { return &t.slots[i&uint64(len(t.slots)-1)] }

// seek returns the position of a digest, or else the free one where it belongs. With no digest, the hash is enough.
func (t *byDigest) seek(hash uint64, d *protocol.Digest) uint64 {
	for i := hash; ; i++ {
		if s := t.slot(i); s.c == nil || s.hash == hash && (d == nil || s.c.id.Digest == *d) {
			return i
		}
	}
}

func (t *byDigest) get(d protocol.Digest) *coordination {
	if t.count == 0 {
		return nil
	}
	return t.slot(t.seek(hashOf(&d), &d)).c
}

// put adds a coordination, or replaces the one with its digest.
func (t *byDigest) put(c *coordination) {
	if old := t.slots; t.count >= len(old)/2 {
		t.slots = make([]digestSlot, max(2*len(old), leastDigestSlots))
		for _, s := range old {
			if s.c != nil {
				*t.slot(t.seek(s.hash, &s.c.id.Digest)) = s
			}
		}
	}
	hash := hashOf(&c.id.Digest)
	s := t.slot(t.seek(hash, &c.id.Digest))
	if s.c == nil {
		t.count++
	}
	*s = digestSlot{hash, c}
}

// remove moves later entries back into the gap, so that no search stops there too soon.
func (t *byDigest) remove(d protocol.Digest) {
	if t.count == 0 {
		return
	}
	gap, mask := t.seek(hashOf(&d), &d), uint64(len(t.slots)-1)
	if t.slot(gap).c == nil {
		return
	}
	for i := gap + 1; t.slot(i).c != nil; i++ {
		if s := t.slot(i); (i-s.hash)&mask >= i-gap {
			*t.slot(gap), gap = *s, i
		}
	}
	*t.slot(gap) = digestSlot{}
	t.count--
}

// all yields them in no particular order. The table must not change meanwhile.
func (t *byDigest) all() iter.Seq[*coordination] {
	return func(yield func(*coordination) bool) {
		for _, s := range t.slots {
			if s.c != nil && !yield(s.c) {
				return
			}
		}
	}
}
