// Safety: a mistake in this file can give a wrong answer.

package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// A Phase is how a slot stands in one store.
type Phase uint8

// The phases. The store owns the slot in the last four.
const (
	Absent    Phase = iota // it has none of the slot's rows
	Leftover               // it may have some, which are to be deleted
	Receiving              // it is being given a copy
	Open                   // it takes work
	Closed                 // it takes no new work
	Drained                // and all the earlier work has ended
	Doubted                // it was one of those three when the store was restored, and takes no write until a repair
)

// Owned reports whether the store has the slot's true data.
func (p Phase) Owned() bool { return p >= Open }

// A Record is what a store keeps of one slot. It is saved as these fields in order, big-endian, after a version byte.
// Version 1 ends before the [Link]. It is still written where that is empty, so 3970b333 can read a slot's record until
// the slot is moved.
type Record struct {
	Phase      Phase
	Owner      uint16 // the shard that had the slot in this generation
	Generation uint64 // rises with each change of owner; 0 if this store never had the slot
	Holder     uint64 // see [Self]
	Tenure     uint64 // the store's when the slot was opened here; 0 stands for that in which it became a shard
	Move       uint64 // the random name of the move that is under way
	Position   uint64 // how many pages that move has copied; in a leftover, the [Digest] of the rows that may be deleted
	Link
}

// A Link ties a generation to the one before it. It is empty if 3970b333 or an earlier release made the move.
type Link struct {
	Previous uint64 // the generation that the slot had at the source of its last move
	Gave     bool   // this store was that source, and has not just been told of the move by a repair
}

// The lengths of a record's two versions.
const unlinkedRecordBytes, linkedRecordBytes = 44, 53

// ErrMalformed means that bytes are not what they should be the encoding of.
var ErrMalformed = errors.New("a shard's record or message is malformed, or comes from a release with another format")

// Encode returns the record's bytes.
func (r Record) Encode() []byte {
	b, _ := binary.Append([]byte{2}, binary.BigEndian, r)
	if r.Link == (Link{}) {
		b[0], b = 1, b[:unlinkedRecordBytes]
	}
	return b
}

// DecodeRecord is the inverse of [Record.Encode]. Every part calls it, so it does without reflection.
func DecodeRecord(b []byte) (Record, error) {
	be, link := binary.BigEndian, Link{}
	if len(b) == linkedRecordBytes && b[0] == 2 {
		link = Link{be.Uint64(b[44:]), b[52] != 0}
	} else if len(b) != unlinkedRecordBytes || b[0] != 1 {
		return Record{}, ErrMalformed
	}
	if Phase(b[1]) > Doubted {
		return Record{}, ErrMalformed
	}
	return Record{
		Phase: Phase(b[1]), Owner: be.Uint16(b[2:]), Generation: be.Uint64(b[4:]), Holder: be.Uint64(b[12:]),
		Tenure: be.Uint64(b[20:]), Move: be.Uint64(b[28:]), Position: be.Uint64(b[36:]), Link: link,
	}, nil
}

// Self is a shard as its own process knows it.
type Self struct {
	Shard  uint16
	Holder uint64 // a hash of its name. Two shards in one store would delete each other's rows
	Tenure uint64 // follows the generation under which the acceptors have its store, which every restore raises

	Restores uint32 // since it became a shard in this cluster, and one for each earlier cluster of its store
}

// NewSelf returns the shard that is served under a name.
func NewSelf(name string, tenure uint64) Self {
	_, shard := Split(name)
	hash := sha256.Sum256([]byte(name))
	return Self{Shard: uint16(shard), Holder: binary.BigEndian.Uint64(hash[:]), Tenure: tenure}
}

// HolderIn returns the name of the service's shard that the record belongs to, or else the service's.
func (r Record) HolderIn(service string) (name string, found bool) {
	for n := range MaxShards {
		if name := Name(Service(service), n); NewSelf(name, 0).Holder == r.Holder {
			return name, true
		}
	}
	return service, false
}

// Initial returns the record that each slot begins with. The first shard owns them all.
func (s Self) Initial() Record {
	if s.Shard > 0 {
		return Record{Holder: s.Holder}
	}
	return Record{Phase: Open, Generation: 1, Holder: s.Holder}
}

// Doubts reports whether the store may have given the slot up in a past that it has lost.
func (s Self) Doubts(r Record) bool {
	return r.Phase == Doubted || r.Phase.Owned() && r.Tenure != s.Tenure
}

// Admit is the fence. It returns nil if work may use the slot, and otherwise [ErrDoubt] or a [Redirect].
func (s Self) Admit(slot Slot, r Record) error {
	switch {
	case s.Doubts(r):
		return ErrDoubt
	case r.Phase != Open:
		return &Redirect{slot, r.Owner, r.Generation}
	}
	return nil
}

// ErrDoubt is a restored shard's answer.
var ErrDoubt = errors.New("this shard's store was restored or replaced, so it serves no slot until `keelwright shard repair` has compared it with the others")

// ErrNotServed is the answer of a shard that cannot know whether it has been restored.
var ErrNotServed = errors.New("nothing was changed: a shard knows which slots are its own only while it is served, so use it after keelwright.Start, and before the service ends")

// ErrMoving is a shard's answer to a pause, which would stop a move with some rows in two stores.
var ErrMoving = errors.New("may have rows that another shard has too: let `keelwright shard add` finish first, or after a restore `keelwright shard repair`")
