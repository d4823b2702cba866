package steps

import (
	"context"
	"reflect"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Records are in stores. If these bytes have to change, the old ones must stay readable.
func TestRecordFormat(t *testing.T) {
	record := Record{Services: []string{"yard", "vessel"}, Whole: 1, Values: map[string][]byte{"b": {}, "a": []byte("7")}}
	const want = "\x01\x02\x04yard\x06vessel\x02\x01a\x017\x01b\x00"
	id := protocol.ID{Digest: protocol.Digest{9}}
	idBytes := id.Bytes()
	gotID, got, err := DecodeKept(append(idBytes[:], want...))
	if string(record.Encode()) != want || err != nil || gotID != id || !reflect.DeepEqual(got, record) {
		t.Errorf("%q is written as %q, and read as %+v, %v", want, record.Encode(), got, err)
	}
}

// FuzzDecode checks that no bytes crash a decoder, and that what is read survives being written again.
func FuzzDecode(f *testing.F) {
	f.Add(Request{Kind: Step, Name: Name{1}, Priority: 2, After: 3, Data: []byte("bay 7")}.Encode())
	f.Add(Reply{Receipts: []Receipt{{"yard", 1, 2, 3}}, Failure: WhyEnded("yard"), Fatal: true, Conflict: true, Found: true, Value: []byte("7")}.Encode())
	f.Add(Instruction{Name: Name{1}, Opening: 2, Calls: 3, Whole: true, Payload: []byte("bay 7"), Key: "k", Record: []byte("r")}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _, _ = DecodeKept(b)
		wantStable(t, b, DecodeRequest)
		wantStable(t, b, DecodeReply)
		wantStable(t, b, DecodeInstruction)
	})
}

func wantStable[M interface{ Encode() []byte }](t *testing.T, b []byte, decode func([]byte) (M, error)) {
	if m, err := decode(b); err == nil {
		if again, err := decode(m.Encode()); err != nil || string(again.Encode()) != string(m.Encode()) {
			t.Errorf("%+v became %+v, %v", m, again, err)
		}
	}
}

func TestOnlyItsOwnClientCanTouchWork(t *testing.T) {
	table := NewTable(1, func() *int { return new(int) })
	ours := Key{Name{1}, "web", "yard"}
	theirs := Key{Name{1}, "rogue", "yard"}
	call, _, _ := table.Enter(0, ours, 1, 0, Route{})
	var reply Reply
	table.Exit(call, &reply)
	receipt := reply.Receipts[0]
	if _, _, err := table.Enter(0, theirs, 2, receipt.Opening, Route{}); err != ErrEnded {
		t.Errorf("another client's call gave %v", err)
	}
	if _, found, _ := table.Bind(0, theirs, receipt.Opening, 1); found {
		t.Error("another client has bound the work")
	}
	if _, found := table.Release(0, theirs); found {
		t.Error("another client has released the work")
	}
	if work, _, exact := table.Bind(0, ours, receipt.Opening, 1); !exact || work != call.Work {
		t.Error("its own client cannot bind the work")
	}
	if _, found, _ := table.Bind(0, ours, receipt.Opening, 1); found {
		t.Error("the work was bound twice")
	}
}

func TestOneClientCannotFillAService(t *testing.T) {
	table := NewTable(1, func() int { return 0 })
	enter := func(now protocol.Time, client string, n int) error {
		_, _, err := table.Enter(now, Key{Name{byte(n), byte(n >> 8), byte(n >> 16)}, client, "yard"}, 0, 0, Route{})
		return err
	}
	for n := range maxWorkPerClient {
		if err := enter(0, "flood", n); err != nil {
			t.Fatal(err)
		}
	}
	if flood, other := enter(0, "flood", maxWorkPerClient), enter(1, "web", 0); flood != ErrFull || other != nil {
		t.Errorf("the client that floods got %v, and another %v", flood, other)
	}
	if expired, next := table.Expire(Lease); len(expired) != maxWorkPerClient || next != Lease+1 || enter(Lease, "flood", maxWorkPerClient) != nil {
		t.Errorf("%d leases ran out, and the next does at %v", len(expired), next)
	}
}

// Each work has as many calls as it may, and all of them wait behind a slow one.
func TestCallsThatWaitCountAgainstTheirClientsShare(t *testing.T) {
	for name, c := range map[string]struct{ bytes, most int }{"small": {1, maxCallsPerClient}, "large": {64 << 10, 1024}} {
		t.Run(name, func(t *testing.T) {
			table := NewTable(1, func() int { return 0 })
			enter := func(now protocol.Time, client string, n int) error {
				work := n / MaxCalls
				_, _, err := table.Enter(now, Key{Name{byte(work), byte(work >> 8)}, client, "yard"}, 0, 0, Route{bytes: c.bytes})
				return err
			}
			n := 0
			for n <= c.most && enter(0, "flood", n) == nil {
				n++
			}
			if n != c.most {
				t.Errorf("%d calls were let in, want %d", n, c.most)
			}
			if err := enter(0, "other", 0); err != nil {
				t.Errorf("another client: %v", err)
			}
			if table.Expire(Lease); len(table.accounts) != 0 || enter(Lease, "flood", 2*n) != nil {
				t.Error("the share is still in use after the lease")
			}
		})
	}
}

// A call that comes late can open work of the same name at another replica, with as many calls as the client made.
func TestWorkThatAnotherCallOpenedIsNotPrepared(t *testing.T) {
	key := Key{Name{1}, "web", "yard"}
	open := func(replica protocol.Replica, nonce uint64) (*Table[*int], Receipt) {
		table := NewTable(replica, func() *int { return new(int) })
		call, _, _ := table.Enter(0, key, nonce, 0, Route{})
		var reply Reply
		table.Exit(call, &reply)
		return table, reply.Receipts[0]
	}
	own, receipt := open(1000, 1)
	other, _ := open(2000, 2)
	if _, found, exact := other.Bind(0, key, receipt.Opening, 1); !found || exact {
		t.Errorf("work that the client has no receipt for: found %v, to be prepared %v", found, exact)
	}
	if _, _, exact := own.Bind(0, key, receipt.Opening, 1); !exact {
		t.Error("the client's own work is not to be prepared")
	}
}

func TestEndedWorkIsRememberedForALeaseHoweverMuchEnds(t *testing.T) {
	const each = 1000
	ts := newTombstones()
	key := func(round, n int) Key { return Key{Name: Name{byte(round), byte(n), byte(n >> 8)}} }
	for round := range 4 {
		for n := range each {
			ts.add(protocol.Time(round)*Lease, key(round, n))
		}
		for n := range each {
			if !ts.has(key(round, n)) || round > 0 && !ts.has(key(round-1, n)) {
				t.Fatalf("in round %d, work %d was forgotten too soon", round, n)
			} else if ts.has(key(round+1, n)) || round > 1 && ts.has(key(round-2, n)) {
				t.Fatalf("in round %d, work %d is remembered, though it is too old or has not ended", round, n)
			}
		}
	}
}

type noWork struct{}

func (noWork) Discard() {}

func TestAHoldersContextEndsWithItsWorkWheneverItIsAskedFor(t *testing.T) {
	early, late := NewHolder[noWork](), NewHolder[noWork]()
	derived, cancel := context.WithCancel(early.Context())
	defer cancel()
	if derived.Err() != nil || late.Context().Err() != nil {
		t.Fatal("it ended before its work")
	}
	early.Discard()
	late.Discard()
	<-late.Context().Done()
	if derived.Err() == nil || context.Cause(early.Context()) != context.Canceled || late.Context().Err() == nil {
		t.Error("it did not end at once")
	}
}
