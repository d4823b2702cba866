// Package history keeps an acceptor's latest decisions in memory, for an operator to search.
// Nothing in the protocol reads it, and it is lost when the process ends.
//
// Entries are appended to chunks of bytes, and the oldest chunk is dropped when there are too many.
// So the bound is on memory, whatever the entries hold, and the garbage collector has no pointers to
// follow. Bytes that have been written never change, so a search reads them without the lock.
//
//	entry  id(36) at(8) took(8) outcome(1) cause(1) text(key) text(service) text(reason) text(name)... size(2)
//	text   length(2) bytes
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
)

const (
	chunkBytes = 64 << 10
	// Aborts have their own room, so that a flood of commits does not push out what an operator looks for.
	commitChunks = 256 // 16 MiB
	abortChunks  = 64  // 4 MiB

	headBytes    = protocol.IDBytes + 8 + 8 + 1 + 1
	maxTextBytes = 256 // the limit of a key and of a reason; anything longer is cut
)

// An Entry is one decided transaction.
type Entry struct {
	ID       protocol.ID
	Outcome  protocol.Outcome // committed or aborted
	Why      protocol.Why
	Took     time.Duration
	Services []string
	Key      []byte

	Age time.Duration // since it was added; set by [History.Search]
}

// A History is safe for concurrent use.
type History struct {
	origin time.Time

	mu              sync.Mutex
	commits, aborts ring
}

type ring struct {
	chunks  [][]byte // oldest first
	most    int
	wrapped bool // some entries have been dropped
}

// New returns an empty history, which takes memory only as it fills.
func New() *History {
	return &History{origin: time.Now(), commits: ring{most: commitChunks}, aborts: ring{most: abortChunks}}
}

// Add copies an entry.
func (h *History) Add(e *Entry) {
	at := time.Since(h.origin)
	r := &h.commits
	if e.Outcome != protocol.Committed {
		r = &h.aborts
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	chunk := r.roomFor(e.size())
	*chunk = e.appendTo(*chunk, at)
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
	Outcome protocol.Outcome
	Service string
	Key     string
}

// Search returns at most limit entries, newest first. Every entry that is younger than reach is still
// kept, among those with the outcome that was asked for.
func (h *History) Search(q Query, limit int) (found []Entry, reach time.Duration) {
	var rings []ring
	h.mu.Lock()
	for outcome, r := range map[protocol.Outcome]ring{protocol.Committed: h.commits, protocol.Aborted: h.aborts} {
		if q.Outcome == protocol.Undecided || q.Outcome == outcome {
			r.chunks = slices.Clone(r.chunks)
			rings = append(rings, r)
		}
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
	service, key := appendText(nil, q.Service), appendText(nil, q.Key)
	// This rules out most chunks and entries without decoding them.
	mayMatch := func(b []byte) bool {
		return (q.Key == "" || bytes.Contains(b, key)) && (q.Service == "" || bytes.Contains(b, service))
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
			if e := decode(last, now); q.matches(e) {
				if found = append(found, e); len(found) >= limit {
					return found
				}
			}
		}
	}
	return found
}

func (q Query) matches(e Entry) bool {
	return (q.Key == "" || q.Key == string(e.Key)) && (q.Service == "" || q.Service == e.Why.Service || slices.Contains(e.Services, q.Service))
}

func (e *Entry) size() int {
	n := headBytes + textSize(e.Key) + textSize(e.Why.Service) + textSize(e.Why.Reason) + 2
	for _, name := range e.Services {
		n += textSize(name)
	}
	return n
}

func (e *Entry) appendTo(b []byte, at time.Duration) []byte {
	start, id := len(b), e.ID.Bytes()
	b = binary.LittleEndian.AppendUint64(append(b, id[:]...), uint64(at))
	b = binary.LittleEndian.AppendUint64(b, uint64(e.Took))
	b = append(b, byte(e.Outcome), byte(e.Why.Cause))
	b = appendText(appendText(appendText(b, e.Key), e.Why.Service), e.Why.Reason)
	for _, name := range e.Services {
		b = appendText(b, name)
	}
	return binary.LittleEndian.AppendUint16(b, uint16(len(b)-start))
}

// cutLast takes the newest entry off a chunk, and returns it without its size.
func cutLast(chunk []byte) (before, entry []byte) {
	end := len(chunk) - 2
	start := end - int(binary.LittleEndian.Uint16(chunk[end:]))
	return chunk[:start], chunk[start:end]
}

func timeOf(entry []byte) time.Duration {
	return time.Duration(binary.LittleEndian.Uint64(entry[protocol.IDBytes:]))
}

func decode(b []byte, now time.Duration) Entry {
	var texts []string
	for rest := b[headBytes:]; len(rest) > 0; {
		end := 2 + int(binary.LittleEndian.Uint16(rest))
		texts, rest = append(texts, string(rest[2:end])), rest[end:]
	}
	return Entry{
		ID: protocol.IDFromBytes([protocol.IDBytes]byte(b)), Age: now - timeOf(b), Took: time.Duration(binary.LittleEndian.Uint64(b[protocol.IDBytes+8:])),
		Outcome: protocol.Outcome(b[headBytes-2]), Why: protocol.Why{Cause: protocol.Cause(b[headBytes-1]), Service: texts[1], Reason: texts[2]},
		Key: []byte(texts[0]), Services: texts[3:],
	}
}

func textSize[T string | []byte](text T) int { return 2 + min(len(text), maxTextBytes) }

func appendText[T string | []byte](b []byte, text T) []byte {
	text = text[:min(len(text), maxTextBytes)]
	return append(binary.LittleEndian.AppendUint16(b, uint16(len(text))), text...)
}
