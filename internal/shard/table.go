package shard

import (
	"encoding/binary"
	"slices"
)

// An Entry is what a shard tells others of one slot.
type Entry struct {
	Phase      Phase
	Doubt      bool
	Owner      uint16
	Generation uint64
	Move       uint64 // while the slot is closed, or if it is [Emptied]
}

// Entry describes a record.
func (s Self) Entry(r Record) Entry {
	e := Entry{Phase: r.Phase, Doubt: s.Doubts(r), Owner: r.Owner, Generation: r.Generation}
	if r.Phase > Open || r.Move == Emptied {
		e.Move = r.Move
	}
	return e
}

// A Table is what a shard tells others of itself. Its bytes are the restores and the tenure, four each, and then a [run] for each run
// of equal entries. 9d016a19 takes both numbers for the tenure, and only hands that back.
type Table struct {
	Tenure   uint64
	Restores uint32           // see [Self]
	Entries  [Slots + 1]Entry // by slot
}

type run struct {
	Last Slot
	Entry
}

// Encode returns the table's bytes.
func (t *Table) Encode() []byte {
	b := binary.BigEndian.AppendUint64(nil, uint64(t.Restores)<<32|t.Tenure)
	for slot := Slot(1); slot <= Slots; slot++ {
		if slot == Slots || t.Entries[slot] != t.Entries[slot+1] {
			b, _ = binary.Append(b, binary.BigEndian, run{slot, t.Entries[slot]})
		}
	}
	return b
}

// DecodeTable is the inverse of [Table.Encode].
func DecodeTable(b []byte) (*Table, error) {
	t := new(Table)
	n, err := binary.Decode(b, binary.BigEndian, &t.Tenure)
	t.Restores, t.Tenure = uint32(t.Tenure>>32), uint64(uint32(t.Tenure))
	for slot := Slot(1); slot <= Slots && err == nil; {
		var r run
		b = b[n:]
		if n, err = binary.Decode(b, binary.BigEndian, &r); r.Last < slot || r.Last > Slots || r.Owner >= MaxShards {
			return nil, ErrMalformed
		}
		for ; slot <= r.Last; slot++ {
			t.Entries[slot] = r.Entry
		}
	}
	if err != nil || n != len(b) {
		return nil, ErrMalformed
	}
	return t, nil
}

// Shards returns how many shards the service must have at least.
func (t *Table) Shards() (n int) {
	for _, e := range t.Entries[1:] {
		n = max(n, int(e.Owner)+1)
	}
	return n
}

// Count returns how many slots have an entry of some kind.
func (t *Table) Count(is func(Entry) bool) (n int) {
	for _, e := range t.Entries[1:] {
		if is(e) {
			n++
		}
	}
	return n
}

// Any reports whether one of some slots has an entry of some kind.
func (t *Table) Any(slots Range, is func(Entry) bool) bool {
	return slices.ContainsFunc(t.Entries[slots.First:slots.Last+1], is)
}

// Moves rises whenever the shard gains or gives up a slot.
func (t *Table) Moves() (n uint32) {
	for _, e := range t.Entries {
		n += uint32(e.Generation & countBits)
	}
	return n
}

// Orphan follows each slot that a shard has given away, and returns the first whose heir has no record of getting it.
// If the shard is in doubt it cannot know what it gave away, and is itself returned. table returns nil for a shard that does not answer.
func Orphan(giver int, table func(shard int) *Table) (_ Slot, heir int) {
	for slot := Slot(1); slot <= Slots; slot++ {
		if t := table(giver); t != nil && t.Entries[slot].Doubt {
			return slot, giver
		}
		for t := table(giver); t != nil && t.Entries[slot].Generation > 0 && !t.Entries[slot].Phase.Owned(); {
			given := t.Entries[slot]
			if t = table(int(given.Owner)); t == nil {
				break
			}
			if got := t.Entries[slot]; misses(got.Generation, given.Generation) && (got.Phase != Receiving || given.Phase != Leftover) {
				return slot, int(given.Owner)
			} else if !Later(got.Generation, given.Generation) {
				break
			}
		}
	}
	return None, 0
}
