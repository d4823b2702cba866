package shard

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"
)

// Stores hold data by these numbers, and SQL computes them too. The hashes begin ba78 and e3b0.
func TestSlotsNeverChange(t *testing.T) {
	if abc, empty := Of("abc"), Of(""); abc != 746 || empty != 911 {
		t.Errorf("got the slots %d and %d", abc, empty)
	}
}

func TestEachShardHasOneName(t *testing.T) {
	for name, want := range map[string]int{"a": 0, "a.1": 0, "a.shard-7": 7, "a.shard-255": 255,
		"a.shard-0": 0, "a.shard-07": 0, "a.shard-+7": 0, "a.shard-256": 0, "a.shard-": 0, ".shard-1": 0} {
		if service, n := Split(name); n != want || Name(service, n) != name {
			t.Errorf("%q is shard %d of %q", name, n, service)
		}
	}
}

func TestAddingAShardMovesOnlyItsShare(t *testing.T) {
	s := Survey{new(Table)}
	for slot := 1; slot <= Slots; slot++ {
		s[0].Entries[slot].Phase = Open
	}
	for len(s) < 20 {
		s = append(s, new(Table))
		moved := 0
		for m, left := s.Balance(MaxBatch); left > 0; m, left = s.Balance(MaxBatch) {
			if m.Len() < 1 || m.Len() > MaxBatch || m.To != len(s)-1 {
				t.Fatalf("with %d shards, the next move is %+v", len(s), m)
			}
			for slot := m.First; slot <= m.Last; slot, moved = slot+1, moved+1 {
				s[m.From].Entries[slot].Phase, s[m.To].Entries[slot].Phase = Absent, Open
			}
		}
		if moved != Slots/len(s) {
			t.Errorf("%d slots moved for shard %d", moved, len(s)-1)
		}
	}
}

// The bytes are those of 3970b333.
func TestTheFormatsBeforeLinksAreStillReadAndWritten(t *testing.T) {
	const record = "01 03 0001 0000000000000002 0000000000000003 0000000000000004 0000000000000005 0000000000000006"
	const table = "00000001 00000002 0400 03 00 0001 0000000000000002 0000000000000000"
	bytesOf := func(text string) []byte { return must(hex.DecodeString(strings.ReplaceAll(text, " ", ""))) }
	r := must(DecodeRecord(bytesOf(record)))
	if r != (Record{Open, 1, 2, 3, 4, 5, 6, Link{}}) || !bytes.Equal(r.Encode(), bytesOf(record)) {
		t.Errorf("the record is read as %+v, and written as %x", r, r.Encode())
	}
	got := must(DecodeTable(bytesOf(table)))
	want := Self{Tenure: 4, Restores: 1}.Entry(r)
	if got.Linked || got.Entries[Slots] != want || !bytes.Equal(got.Encode(), bytesOf(table)) {
		t.Errorf("the table ends with %+v, and is written as %x", got.Entries[Slots], got.Encode())
	}
	order := Order{Head: Head{Op: Give, Range: Range{1, 1}}}.Encode()
	if _, err := DecodeOrder(order[len(orderVersion):]); err != ErrOldCommand {
		t.Errorf("an order with no version gave %v", err)
	}
}

func roundTrips[T interface{ Encode() []byte }](t *testing.T, b []byte, decode func([]byte) (T, error)) {
	v, err := decode(b)
	if err != nil {
		return
	}
	if again, err := decode(v.Encode()); err != nil || !reflect.DeepEqual(v, again) {
		t.Errorf("%+v became %+v, %v", v, again, err)
	}
}

func FuzzWhatIsDecodedCanBeEncodedAgain(f *testing.F) {
	table := &Table{Tenure: 2, Linked: true}
	table.Entries[7] = Entry{Closed, true, 3, 4, 5, Link{6, true}, false}
	for _, b := range [][]byte{
		table.Encode(), Record{Drained, 1, 2, 3, 4, 5, 6, Link{7, true}}.Encode(), Record{Phase: Open}.Encode(),
		Order{Head{Op: Give, Range: Range{1, 9}}, []byte("x")}.Encode(),
		Page{[]byte("next"), []Row{{[]byte("k"), []byte("v")}}, []Row{{[]byte("claim"), nil}}, Restores{0, 1}}.Encode(),
	} {
		f.Add(b)
		f.Add(b[:len(b)/2])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrips(t, b, DecodeTable)
		roundTrips(t, b, DecodeRecord)
		roundTrips(t, b, DecodeOrder)
		roundTrips(t, b, DecodePage)
	})
}
