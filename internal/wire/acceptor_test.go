package wire_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/wire"
)

// A target is a group of one acceptor, with a client and a participant that may say anything.
// Whatever it sends or writes must be readable: a peer hangs up on what is not, and the acceptor
// could never replay its log.
type target struct {
	t *testing.T
	*acceptor.Acceptor
	now      protocol.Time
	records  uint64
	logBytes int
	lists    map[protocol.Epoch]protocol.List
	spilled  map[protocol.Epoch]protocol.EpochRecord
}

const (
	client protocol.Peer = iota + 1
	participant
)

func newTarget(t *testing.T) *target {
	a := &target{t: t, lists: map[protocol.Epoch]protocol.List{}, spilled: map[protocol.Epoch]protocol.EpochRecord{}}
	a.Acceptor = acceptor.New(acceptor.Config{
		Size: 1, Services: services, VoteDeadline: time.Second, Retention: time.Second,
		Epochs: acceptor.EpochConfig{Length: time.Second, Transactions: 64, SubmitWindow: time.Second, LogRecords: 1 << 20},
		Rand:   rand.New(rand.NewPCG(1, 1)),
	}, a, a)
	a.Replay(a.Append(protocol.Founding()), protocol.Founding())
	a.Start(0, false)
	a.Connected(0, client, protocol.Identity{Role: protocol.RoleClient})
	a.Connected(0, participant, protocol.Identity{Role: protocol.RoleParticipant, Services: services})
	if a.run(100 * time.Millisecond); !a.Serving() {
		t.Fatal("the acceptor does not serve")
	}
	return a
}

func (a *target) readable(m protocol.Message) (size int) {
	envelope := encode(m)
	if _, err := decode(envelope); err != nil {
		a.t.Fatalf("the acceptor made a %T that cannot be read: %+v", m, m)
	}
	return len(envelope)
}

func (a *target) Send(_ protocol.Peer, m protocol.Message) { a.readable(m) }
func (a *target) RoundTrip(protocol.Peer) time.Duration    { return time.Millisecond }
func (a *target) Distance(protocol.Peer) time.Duration     { return 0 }

func (a *target) Behind(protocol.Time, protocol.Peer) time.Duration { return 0 }

func (a *target) Append(m protocol.Message) uint64 {
	a.logBytes += a.readable(m)
	a.records++
	return a.records
}

func (a *target) List(e protocol.Epoch) (protocol.List, bool) {
	l, ok := a.lists[e]
	return l, ok
}
func (a *target) Spill(r protocol.EpochRecord) { a.spilled[r.Epoch] = r }
func (a *target) Spilled(e protocol.Epoch) (protocol.EpochRecord, bool) {
	r, ok := a.spilled[e]
	return r, ok
}
func (a *target) PutList(e protocol.Epoch, l protocol.List) { a.lists[e] = l }
func (a *target) DropSpilled(e protocol.Epoch)              { delete(a.spilled, e) }

func (a *target) DropLists(protocol.SeriesID, protocol.Range) {}

func (a *target) run(d time.Duration) {
	for end := a.now + d; a.now <= end; a.now += 10 * time.Millisecond {
		for range 3 {
			a.Synced(a.now, a.records)
			a.Tick(a.now)
		}
	}
}

// hear passes an envelope on as a node would. A fuzzer cannot guess a digest, so every other
// Submit is given its true id, and votes for digest 0 go to the latest of those.
func (a *target) hear(from protocol.Peer, envelope []byte, latest *protocol.ID) {
	_ = new(wire.Decoder).Decode(envelope, func(m protocol.Message) {
		switch x := m.(type) {
		case protocol.Submit:
			if x.Nonce[0]%2 == 0 {
				x.ID = protocol.Mint(x.ID.Epoch, x.Nonce, x.Ops)
				m, *latest = x, x.ID
			}
		case protocol.Vote:
			if x.ID.Digest == (protocol.Digest{}) {
				x.ID = *latest
				m = x
			}
		}
		a.Receive(a.now, from, m)
	})
}

// FuzzAcceptor plays a client and a participant, which have credentials but no manners. They must
// not crash the acceptor, spoil its log, make it write much more than they sent, or leave it
// with work that never ends.
func FuzzAcceptor(f *testing.F) {
	// The target's randomness is fixed, but its series is best read from it.
	const placeholder = "\xa6\xa5\xa4\xa3\xa2\xa1\x01\x00"
	open := protocol.ID{Epoch: protocol.Epoch{Series: epoch.Series}}
	ops := []protocol.Op{op, {Service: "vessel"}}
	unprintable := protocol.Op{Service: strings.Repeat("\x00", 64)}
	f.Add(encode(samples...), encode(samples...))
	f.Add(encode(protocol.Submit{ID: open, Ops: ops}), encode(
		protocol.Vote{Service: "port", Prepared: true}, protocol.Vote{Service: "vessel", Prepared: true},
		protocol.Settled{Below: []protocol.Epoch{epoch}}))
	f.Add(encode(protocol.Submit{ID: open, Ops: ops}, protocol.Ask{ID: open}), encode(
		protocol.Vote{Service: "port", Cause: protocol.Declined, Reason: "full"}, protocol.Leaving{}))
	f.Add(encode(protocol.Submit{ID: open, Ops: []protocol.Op{unprintable, unprintable}, Again: true}), []byte{})
	f.Add(encode(protocol.Submit{ID: protocol.ID{Epoch: protocol.Epoch{Series: 1}}, Ops: ops, Again: true}), []byte{})

	f.Fuzz(func(t *testing.T, fromClient, fromParticipant []byte) {
		a := newTarget(t)
		live := binary.LittleEndian.AppendUint64(nil, uint64(a.Status().Notice.Epoch.Series))
		var latest protocol.ID
		for range 2 {
			a.hear(client, bytes.ReplaceAll(fromClient, []byte(placeholder), live), &latest)
			a.run(0)
			a.hear(participant, bytes.ReplaceAll(fromParticipant, []byte(placeholder), live), &latest)
			a.run(2 * time.Second)
		}
		// In an epoch that it has never heard of, an acceptor needs the participants' answers, which
		// these need not give. It drops such a recovery once nobody has asked about it for 6 s.
		pending, _ := a.Pending(a.now, 0, a.Status().InFlight)
		for _, p := range pending {
			if epoch := a.Inspect(p.ID).Epoch; epoch != "unknown" {
				t.Errorf("%v is still in flight, in an epoch that is %s", p.ID, epoch)
			}
		}
		if len(pending) > 0 {
			a.run(4500 * time.Millisecond)
		}
		if n := a.Status().InFlight; n > 0 {
			t.Errorf("%d transactions are still in flight", n)
		}
		if sent := len(fromClient) + len(fromParticipant); a.logBytes > 16<<10+16*sent {
			t.Errorf("%d bytes, sent twice, became %d bytes of log", sent, a.logBytes)
		}
	})
}

// A client can invent ids for as long as it likes. Each costs a record or two while its epoch is
// open, and nothing once that has closed, or before it has begun. Package hostile tests the bounds
// on what one credential can add in between.
func TestInventedIDsStopCostingAnything(t *testing.T) {
	a := newTarget(t)
	invented := protocol.ID{Epoch: a.Status().Notice.Epoch}
	flood := func() (records uint64) {
		before := a.records
		for range 2000 {
			binary.BigEndian.PutUint64(invented.Digest[:], binary.BigEndian.Uint64(invented.Digest[:])+1)
			a.Receive(a.now, client, protocol.Ask{ID: invented})
		}
		a.run(time.Second)
		return a.records - before
	}
	first := flood()
	if a.run(time.Second); first < 2000 {
		t.Errorf("a flood wrote only %d records", first)
	}
	second := flood()
	invented.Epoch.Number += 25
	if third := flood(); second > 100 || third > 100 || a.Status().InFlight > 0 {
		t.Errorf("later floods wrote %d and %d records, and left %d in flight", second, third, a.Status().InFlight)
	}
}

// An op takes two bytes in an envelope, and forty in memory.
func TestASubmitOfCountlessOpsIsNotRead(t *testing.T) {
	if _, err := decode(encode(protocol.Submit{Ops: make([]protocol.Op, 1<<20)})); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}
