// Safety: a mistake in this file can give a wrong answer.

package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
)

// Mover is the name of the only client whose orders a shard takes. It can read and replace all of a shard's data.
const Mover = "keelwright-shards"

// An Op is what an [Order] asks for.
type Op uint8

// The operations, in the order of a move.
const (
	Receive Op = iota + 1 // at the target: begin a copy
	Close                 // at the source: take no new work
	Drain                 // at the source: see that the earlier work has ended
	Export                // at the source: read the page at the cursor in Data, or more of it from Offset
	Import                // at the target, in the same transaction: write the page whose last piece is Data
	Give                  // at the source: give the slots to Owner, and return the digest of their tables
	Take                  // at the target, in the same transaction: open them, if the digest in Data is its own
	Disown                // end any copy, so that the rows can be deleted
	Drop                  // delete the rows from the cursor in Data on
	Reopen                // give a move up
	Settle                // after a restore: say who the owner is
	Keep                  // after a restore: end any copy, and call no leftover stale, since the owner may have lost its rows. It has, if Move is Emptied
)

// Emptied stands for the name of a move in a slot that a repair has opened without its rows, until the operator has been told.
const Emptied = 1

// An Order is one step of a transaction that changes some slots' records.
type Order struct {
	Head
	Data []byte
}

// A Head is the part of an [Order] that has a fixed size.
type Head struct {
	Op Op
	Range
	Move, Position uint64
	Generation     uint64 // for Give, Take and Settle
	Previous       uint64 // for the same: see [Link]
	Owner          uint16 // for the same
	Tenure         uint64 // for Receive, the store's. For Settle too, as read before the other shards were asked
	Offset         uint32 // for Export
	More           bool   // for Import: further pieces follow. For Keep: the shard has been told before. For Settle: [MayHideALoss]
	Discard        bool   // for Drop: the operator's word that rows may go which have no known copy
}

// orderVersion begins an order. 3970b333 had none, and reads this one as a slot that does not exist.
const orderVersion = "\xff\xff\x02"

// ErrOldCommand is the answer to an order of 3970b333, whose moves and repairs leave no [Link].
var ErrOldCommand = errors.New("this `keelwright shard` command is from another release: use that of the shards")

// Encode returns the order's bytes.
func (o Order) Encode() []byte {
	b, _ := binary.Append([]byte(orderVersion), binary.BigEndian, o.Head)
	return append(b, o.Data...)
}

// DecodeOrder is the inverse of [Order.Encode].
func DecodeOrder(b []byte) (o Order, _ error) {
	b, current := bytes.CutPrefix(b, []byte(orderVersion))
	if !current {
		return o, ErrOldCommand
	}
	n, err := binary.Decode(b, binary.BigEndian, &o.Head)
	if err != nil || !o.First.Valid() || !o.Last.Valid() || o.First > o.Last || o.Owner >= MaxShards {
		return o, ErrMalformed
	}
	o.Data = b[n:]
	return o, nil
}

// ErrOvertaken means that an order was made for a state that the slots are no longer in.
var ErrOvertaken = errors.New("the slots have changed since they were read, as when two commands move them at once")

// Apply returns what an order makes of a record, which the caller holds locked. Orders may come late, and from
// several commands at once, so each is checked against the record alone.
func (s Self) Apply(o Head, r Record) (Record, error) {
	if s.Doubts(r) && o.Op != Settle {
		return r, ErrDoubt
	}
	at := func(p Phase) bool { return r.Phase == p && r.Move == o.Move && r.Position == o.Position }
	sameTenure := uint32(o.Tenure) == uint32(s.Tenure) // so the store is still the one that the command saw
	next, ok := r, false
	enter := func(p Phase) { next.Phase, next.Move, next.Position = p, o.Move, 0 }
	switch o.Op {
	case Receive:
		ok = r.Phase == Absent && sameTenure
		enter(Receiving)
	case Close:
		ok = r.Phase == Open
		enter(Closed)
	case Drain:
		ok = at(Closed)
		enter(Drained)
	case Export:
		ok, next.Position = at(Drained), r.Position+1
	case Import:
		ok, next.Position = at(Receiving), r.Position+1
	case Give:
		ok, next = at(Drained) && o.renames(r) && o.Previous == r.Generation && o.Owner != s.Shard, s.ownedBy(o)
		next.Gave = true
	case Take:
		ok, next = at(Receiving) && o.renames(r) && o.Owner == s.Shard, s.ownedBy(o)
	case Disown:
		ok = r.Phase == Leftover || r.Phase == Receiving
		enter(Leftover)
		next.Position = s.stale(r, r.Generation)
	case Drop:
		ok = r.Phase == Leftover && r.Move == o.Move
		enter(Absent)
	case Reopen:
		ok = r.Phase.Owned() && r.Move == o.Move
		if enter(Open); o.Move == Emptied {
			next.Move++ // any other name will do, but for the 0 of a record that no order has touched
		}
	case Settle:
		overrules := Later(o.Generation, r.Generation) || s.Doubts(r) && !Later(r.Generation, o.Generation)
		ok, next = sameTenure && overrules, s.ownedBy(o)
		if next.Phase == Leftover && o.More {
			next.Position = s.stale(r, onceEmptied)
		} else if next.Phase == Leftover {
			next.Position = s.stale(r, o.Generation)
		} else if o.Generation != r.Generation || r.Move == Emptied {
			next.Move, next.Generation = Emptied, o.Generation|onceEmptied
		}
	case Keep:
		if ok = true; r.Phase == Leftover || r.Phase == Receiving {
			enter(Leftover)
		}
	}
	if !ok {
		return r, ErrOvertaken
	}
	return next, nil
}

// renames reports whether a switch is later than a record, and has a name of its own.
func (o Head) renames(r Record) bool {
	return Later(o.Generation, r.Generation) && !sameName(o.Generation, o.Previous)
}

// stale returns the digest of the rows that may be deleted if the slot is another's in some generation. A restore takes generations back, so
// their numbers do not show that the owner's rows came from these. But every owner's came from the first, which no order has touched,
// unless the slot has been emptied since, or an earlier restore may have put an older backup in its place.
func (s Self) stale(r Record, generation uint64) uint64 {
	switch {
	case r.Phase == Leftover:
		return r.Position
	case r.Generation == 1 && r.Move == 0 && !WasEmptied(generation) && s.Tenure <= r.Tenure+1:
		return Fenced
	}
	return 0
}

// Forsakes reports whether an order gives up a restored slot whose owner may never have got its changes. That is so if the slot has been
// emptied, or if this is not the shard's first restore, since its backup or the owner's may then be of a past that was abandoned.
func (s Self) Forsakes(o Head, r Record) bool {
	next, err := s.Apply(o, r)
	return err == nil && o.Op == Settle && r.Phase.Owned() && !next.Phase.Owned() && (WasEmptied(o.Generation) || s.Restores > 1 || s.Tenure > r.Tenure+1)
}

func (s Self) ownedBy(o Head) Record {
	r := Record{Phase: Leftover, Owner: o.Owner, Generation: o.Generation, Holder: s.Holder, Tenure: s.Tenure, Move: o.Move}
	r.Previous = o.Previous
	if o.Owner == s.Shard {
		r.Phase = Open
	}
	return r
}
