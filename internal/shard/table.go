package shard

import (
	"bytes"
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
	Link
	Restored bool // the shard has been, at some time. A table says so once, in its Restores
}

// Entry describes a record.
func (s Self) Entry(r Record) Entry {
	e := Entry{Phase: r.Phase, Doubt: s.Doubts(r), Owner: r.Owner, Generation: r.Generation, Link: r.Link}
	e.Restored = s.Restores > 0
	if r.Phase > Open || r.Move == Emptied {
		e.Move = r.Move
	}
	return e
}

// A Table is what a shard tells others of itself. Its bytes are the restores and the tenure, four each, and then a
// [run] for each run of equal entries. If the question has [WithLinks], each run's [Link] follows the last run.
type Table struct {
	Tenure   uint64
	Restores uint32           // see [Self]
	Linked   bool             // false if it is from or for 3970b333
	Entries  [Slots + 1]Entry // by slot
}

// WithLinks is the data of a question for a table. 3970b333 neither sends it nor reads it.
const WithLinks = "links"

type run struct {
	Last             Slot
	Phase            Phase
	Doubt            bool
	Owner            uint16
	Generation, Move uint64
}

// Encode returns the table's bytes.
func (t *Table) Encode() []byte {
	b := binary.BigEndian.AppendUint64(nil, uint64(t.Restores)<<32|t.Tenure)
	var links []Link
	for slot := Slot(1); slot <= Slots; slot++ {
		if e := &t.Entries[slot]; slot == Slots || *e != t.Entries[slot+1] {
			b, _ = binary.Append(b, binary.BigEndian, run{slot, e.Phase, e.Doubt, e.Owner, e.Generation, e.Move})
			links = append(links, e.Link)
		}
	}
	if t.Linked {
		b, _ = binary.Append(b, binary.BigEndian, links)
	}
	return b
}

// DecodeTable is the inverse of [Table.Encode].
func DecodeTable(b []byte) (*Table, error) {
	t, in := new(Table), bytes.NewReader(b)
	if binary.Read(in, binary.BigEndian, &t.Tenure) != nil {
		return nil, ErrMalformed
	}
	t.Restores, t.Tenure = uint32(t.Tenure>>32), uint64(uint32(t.Tenure))
	var runs []run
	for last := None; last < Slots; {
		var r run
		if binary.Read(in, binary.BigEndian, &r) != nil || r.Last <= last || r.Last > Slots || r.Owner >= MaxShards {
			return nil, ErrMalformed
		}
		runs, last = append(runs, r), r.Last
	}
	links := make([]Link, len(runs))
	t.Linked = in.Len() > 0
	if t.Linked && (binary.Read(in, binary.BigEndian, links) != nil || in.Len() > 0) {
		return nil, ErrMalformed
	}
	slot := Slot(1)
	for i, r := range runs {
		for ; slot <= r.Last; slot++ {
			t.Entries[slot] = Entry{r.Phase, r.Doubt, r.Owner, r.Generation, r.Move, links[i], t.Restores > 0}
		}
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
