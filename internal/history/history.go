// Package history keeps an acceptor's latest decisions, or its clients' latest tries, in memory, for an operator to search.
// Nothing in the protocol reads it, and it is lost when the process ends.
//
// Entries are appended to chunks of bytes, and the oldest chunk is dropped when there are too many.
// So the bound is on memory, whatever the entries hold, and the garbage collector has no pointers to
// follow. Bytes that have been written never change, so a search reads them without the lock.
//
//	entry  at(8) try size(2)
//
// Numbers are little-endian. An entry ends with its size, since a search goes from the newest back.
package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/wire"
)

const (
	chunkBytes = 64 << 10
	// Failures and slow commits have their own room, so that a flood of others does not push out what an operator looks for.
	commitChunks = 256 // 16 MiB
	abortChunks  = 64  // 4 MiB
	slowChunks   = 64

	slowAfter = 100 * time.Millisecond
)

// An Entry is a try that has been found.
type Entry struct {
	protocol.Try
	Age time.Duration // since it was added
}

// A History is safe for concurrent use.
type History struct {
	origin time.Time

	mu                           sync.Mutex
	commits, slowCommits, aborts ring
	scratch                      []byte
}

type ring struct {
	chunks  [][]byte // oldest first
	most    int
	wrapped bool // some entries have been dropped
}

// New returns an empty history, which takes memory only as it fills.
func New() *History {
	return &History{origin: time.Now(), commits: ring{most: commitChunks}, slowCommits: ring{most: slowChunks}, aborts: ring{most: abortChunks}}
}

// Add copies a try.
func (h *History) Add(t *protocol.Try) {
	r := &h.commits
	if t.Outcome != protocol.Committed {
		r = &h.aborts
	} else if t.Took >= slowAfter {
		r = &h.slowCommits
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	b := wire.AppendTry(binary.LittleEndian.AppendUint64(h.scratch[:0], uint64(time.Since(h.origin))), t)
	h.scratch = binary.LittleEndian.AppendUint16(b, uint16(len(b)))
	chunk := r.roomFor(len(h.scratch))
	*chunk = append(*chunk, h.scratch...)
}

func (r *ring) roomFor(size int) *[]byte {
	if n := len(r.chunks); n == 0 || len(r.chunks[n-1])+size > chunkBytes {
		if n == r.most {
			r.chunks, r.wrapped = slices.Delete(r.chunks, 0, 1), true
		}
		r.chunks = append(r.chunks, make([]byte, 0, chunkBytes)) // a search may still be reading the old one
	}
	return &r.chunks[len(r.chunks)-1]
}

// A Query selects the entries that match each of its fields that is set.
type Query struct {
	Outcome protocol.Outcome // Aborted also selects the tries whose clients stopped waiting
	Service string
	Key     string
	ID      protocol.ID
	AtLeast time.Duration // in all
}

// Search returns at most limit entries, newest first. Every entry that is younger than reach is still
// kept, among those with the outcome that was asked for.
func (h *History) Search(q Query, limit int) (found []Entry, reach time.Duration) {
	var rings []ring
	h.mu.Lock()
	if q.Outcome != protocol.Aborted {
		rings = append(rings, h.commits, h.slowCommits)
	}
	if q.Outcome != protocol.Committed {
		rings = append(rings, h.aborts)
	}
	for i := range rings {
		rings[i].chunks = slices.Clone(rings[i].chunks)
	}
	h.mu.Unlock()

	now := time.Since(h.origin)
	reach = now
	for _, r := range rings {
		found = append(found, r.search(q, limit, now)...)
		if r.wrapped {
			reach = min(reach, now-timeOf(r.chunks[0]))
		}
	}
	slices.SortStableFunc(found, func(a, b Entry) int { return cmp.Compare(a.Age, b.Age) })
	return found[:min(len(found), limit)], reach
}

func (r ring) search(q Query, limit int, now time.Duration) (found []Entry) {
	service, key, digest := []byte(q.Service), []byte(q.Key), q.ID.Digest[:]
	if q.ID == (protocol.ID{}) {
		digest = nil
	}
	// This rules out most chunks and entries without decoding them.
	mayMatch := func(b []byte) bool {
		return bytes.Contains(b, digest) && bytes.Contains(b, key) && bytes.Contains(b, service)
	}
	for _, chunk := range slices.Backward(r.chunks) {
		if !mayMatch(chunk) {
			continue
		}
		for len(chunk) > 0 {
			var last []byte
			if chunk, last = cutLast(chunk); !mayMatch(last) {
				continue
			}
			if e := (Entry{wire.DecodeTry(last[8:]), now - timeOf(last)}); q.matches(e) {
				if found = append(found, e); len(found) >= limit {
					return found
				}
			}
		}
	}
	return found
}

func (q Query) matches(e Entry) bool {
	return e.Took >= q.AtLeast && (q.ID == protocol.ID{} || q.ID == e.ID) &&
		(q.Key == "" || q.Key == string(e.Key)) && (q.Service == "" || q.Service == e.Why.Service || slices.Contains(e.Services, q.Service))
}

// cutLast takes the newest entry off a chunk, and returns it without its size.
func cutLast(chunk []byte) (before, entry []byte) {
	end := len(chunk) - 2
	start := end - int(binary.LittleEndian.Uint16(chunk[end:]))
	return chunk[:start], chunk[start:end]
}

func timeOf(entry []byte) time.Duration { return time.Duration(binary.LittleEndian.Uint64(entry)) }
