// Package rosters is the record that an acceptor keeps beside each closed list, so that a restored store can be told
// which commits it had parts in. A list has only their digests.
//
// The record is one acceptor's own. It is never copied, and no outcome depends on it. It has no payload.
//
//	record  version(1) begun(uvarint) closed(uvarint) count(uvarint) service(text)... roster... note...
//	roster  count(1) service(uvarint)...     one for each commit, in the list's order; the count is 0 if it is not known
//	note    digest(8) client(text) key(text) [service(text) request(text)]     for the commits that this acceptor coordinated
//	text    length(uvarint) byte...
//
// A time is in milliseconds since 1970, or 0 if it is not known. Version 1, which 4a7b16ec wrote, has only the first.
// A note names a service if it has a key, and has the digest of the key's request, if any. Version 2, of 3075d7d9, lacks that.
package rosters

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

const (
	version     = 3
	prefixBytes = 8 // of a digest, which is enough within one epoch

	fewNotesBytes, usualNotesBytes = 512, 40 << 10
)

// Times are an epoch's, as one acceptor saw them. A restart loses the first, and a replay of the log has neither.
type Times struct{ Begun, Closed time.Time }

// A Commit is what a record says of one.
type Commit struct {
	Services                []string // nil if they are not known
	Client, Key, KeyService string
	Request                 string
}

func appendText[T string | []byte](b []byte, text T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// AppendNote adds a coordinator's note of a commit.
func AppendNote(notes []byte, d protocol.Digest, client string, key []byte, keyService string, request []byte) []byte {
	if len(notes) >= fewNotesBytes && cap(notes) < usualNotesBytes { // a busy epoch's grow in one step
		notes = slices.Grow(notes, usualNotesBytes)
	}
	notes = appendText(appendText(append(notes, d[:prefixBytes]...), client), key)
	if len(key) > 0 {
		notes = appendText(appendText(notes, keyService), request)
	}
	return notes
}

// Append adds the record of an epoch.
func Append(b []byte, at Times, committed []protocol.Digest, in *paxos.Instances, notes []byte) []byte {
	b = binary.AppendUvarint(append(b, version), uint64(max(at.Begun.UnixMilli(), 0)))
	b = binary.AppendUvarint(b, uint64(max(at.Closed.UnixMilli(), 0)))
	b = binary.AppendUvarint(b, uint64(len(in.Services())))
	for _, name := range in.Services() {
		b = appendText(b, name)
	}
	for _, d := range committed {
		roster := in.Roster(d)
		b = append(b, byte(len(roster)))
		for _, n := range roster {
			b = binary.AppendUvarint(b, uint64(n))
		}
	}
	return append(b, notes...)
}

// ErrUnreadable means that a record is damaged, or of a later version.
var ErrUnreadable = errors.New("the record of an epoch's rosters cannot be read")

// Decode returns a commit for each digest of the record's list.
func Decode(b []byte, committed []protocol.Digest) (at Times, commits []Commit, err error) {
	r := reader{rest: b}
	written := r.take(1)[0]
	r.require(written >= 1 && written <= version)
	if at.Begun = r.time(); written > 1 {
		at.Closed = r.time()
	}
	var names []string
	for n := r.number(); n > 0 && !r.failed; n-- {
		names = append(names, r.text())
	}
	commits = make([]Commit, len(committed))
	for i := range commits {
		for n := r.take(1)[0]; n > 0; n-- {
			if number := r.number(); r.require(number < uint64(len(names))) {
				commits[i].Services = append(commits[i].Services, names[number])
			}
		}
	}
	for len(r.rest) > 0 {
		prefix, note := r.take(prefixBytes), Commit{Client: r.text(), Key: r.text()}
		if note.Key != "" {
			if note.KeyService = r.text(); written > 2 {
				note.Request = r.text()
			}
		}
		if i, found := slices.BinarySearchFunc(committed, prefix, func(d protocol.Digest, prefix []byte) int {
			return slices.Compare(d[:prefixBytes], prefix)
		}); found {
			note.Services = commits[i].Services
			commits[i] = note
		}
	}
	if r.failed {
		return Times{}, nil, ErrUnreadable
	}
	return at, commits, nil
}

// A reader returns zeros once it has met bad bytes.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) require(ok bool) bool {
	if !ok {
		r.rest, r.failed = nil, true
	}
	return !r.failed
}

func (r *reader) take(n uint64) (b []byte) {
	if !r.require(n <= uint64(len(r.rest))) {
		return make([]byte, prefixBytes)
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

func (r *reader) number() uint64 {
	v, n := binary.Uvarint(r.rest)
	if r.require(n > 0) {
		r.rest = r.rest[n:]
	}
	return v
}

func (r *reader) text() string { return string(r.take(r.number())) }

func (r *reader) time() time.Time {
	if ms := r.number(); ms > 0 {
		return time.UnixMilli(int64(ms))
	}
	return time.Time{}
}
