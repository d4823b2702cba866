package protocol

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A bench is member 0 of group 1, with every acceptor of groups 0 to 2 connected. Each is the
// peer that has its id plus one.
type bench struct {
	*Acceptor
	sent  []Message
	lists map[Epoch]List
}

func (b *bench) Send(_ Peer, m Message)       { b.sent = append(b.sent, m) }
func (b *bench) RoundTrip(Peer) time.Duration { return 0 }

func (b *bench) Behind(Time, Peer) time.Duration   { return 0 }
func (b *bench) Append(Message) uint64             { return b.written + 1 }
func (b *bench) DropLists(SeriesID, Range)         {}
func (b *bench) Shelve(EpochRecord)                {}
func (b *bench) Shelved(Epoch) (EpochRecord, bool) { return EpochRecord{}, false }
func (b *bench) PutList(e Epoch, l List)           { b.lists[e] = l }

func (b *bench) List(e Epoch) (List, bool) {
	l, ok := b.lists[e]
	return l, ok
}

func layoutOf(id GroupID, stage Stage, heir GroupID) Layout {
	return Layout{[]Group{{ID: id, Stage: stage, Heir: heir, Hosts: make([]Host, 3)}}}
}

func newBench() *bench {
	b := &bench{lists: map[Epoch]List{}}
	b.Acceptor = NewAcceptor(AcceptorConfig{
		Group: 1, Size: 3, Layout: layoutOf(1, Active, 0), Retention: time.Hour, Epochs: DefaultEpochs, Rand: rand.New(rand.NewPCG(1, 1)),
	}, b, b)
	b.Start(0, false)
	for g := range GroupID(3) {
		for m := range Member(3) {
			b.Connected(0, Peer(g.Acceptor(m))+1, Identity{Role: RoleAcceptor, Group: g, Member: m})
		}
	}
	b.hear(1, 1, Standing{Boot: 1})
	b.hear(1, 2, Standing{Boot: 2})
	return b
}

func (b *bench) hear(g GroupID, m Member, message Message) {
	b.Receive(b.now, Peer(g.Acceptor(m))+1, message)
}

// run lets time pass with a disk that works.
func (b *bench) run() {
	for range 30 {
		b.Synced(b.now, b.written)
		b.Tick(b.now + choreInterval)
	}
}

// took returns the last message of a type that was sent, and forgets them all.
func took[M Message](b *bench) (last M, ok bool) {
	for _, m := range b.sent {
		if m, is := m.(M); is {
			last, ok = m, true
		}
	}
	b.sent = nil
	return last, ok
}

// bequest is of one closed epoch of group 0.
var bequest = Bequest{Series: Series{ID: 1, Seats: make([]Boot, 3), Reach: 1, Current: 1, Closed: only(0)}}

func (b *bench) inherit() {
	b.hear(0, 0, bequest)
	b.hear(0, 0, Closed{Epoch: Epoch{Series: 1}})
}

func TestAReceiptIsForWhatIsOnDisk(t *testing.T) {
	b := newBench()
	b.hear(0, 0, bequest)
	b.run()
	if r, _ := took[Receipt](b); len(r.Has) > 0 {
		t.Errorf("a receipt for %v, before it had the list", r.Has)
	}
	b.inherit()
	b.hear(0, 0, bequest)
	if r, _ := took[Receipt](b); r.Has.has(0) {
		t.Error("a receipt for the list, before the sync")
	}
	b.run()
	if r, _ := took[Receipt](b); !r.Has.has(0) {
		t.Error("no receipt for the list")
	}
}

func TestAnHeirNeverVotesInWhatItInherits(t *testing.T) {
	b := newBench()
	b.hear(0, 0, bequest)
	b.hear(1, 1, Phase1a{ID{Epoch: Epoch{Series: 1}}, Ballot{1, 1}})
	b.run()
	if m, ok := took[Phase1b](b); ok {
		t.Errorf("without the list, it answered %+v", m)
	}
}

func TestARetiringMemberTakesOnNothing(t *testing.T) {
	b := newBench()
	b.hear(1, 1, layoutOf(1, Retiring, 2))
	b.hear(0, 0, bequest)
	b.run()
	if _, ok := took[Receipt](b); ok {
		t.Error("it accepted a bequest that it might never hand on")
	}
	b.hear(1, 1, Extend{Series{ID: SeriesID(GroupID(1).Acceptor(1)) << 48, Seats: make([]Boot, 3), Reach: 32}})
	b.run()
	if _, ok := took[Extended](b); ok {
		t.Error("it helped to open epochs")
	}
}

func TestRetiringTakesWideQuorumsOfBothGroups(t *testing.T) {
	b := newBench()
	b.inherit()
	b.hear(1, 1, layoutOf(1, Retiring, 2))
	b.run()
	for m := range Member(3) {
		if _, ok := took[Handed](b); ok {
			t.Fatalf("what it inherited is handed on, it says, after %d receipts", m)
		}
		b.hear(2, m, Receipt{Series: 1, Has: only(0)})
		b.run()
	}
	for m := Member(1); m < 3; m++ {
		if b.Layout().Retired(1) {
			t.Fatalf("retired on the word of %d members, with all three there", m)
		}
		b.hear(1, m, Handed{Heir: 2})
	}
	if !b.Layout().Retired(1) {
		t.Error("it never retired")
	}
}

// Member 1 may have been rolled back, and forgotten a series that only it and member 2 had saved.
func TestABareMajorityDoesNotRetireAGroup(t *testing.T) {
	b := newBench()
	b.group[0].Lineage = []Boot{0}
	b.Disconnected(0, Peer(GroupID(1).Acceptor(2))+1)
	b.hear(1, 1, Standing{Version: 1, Boot: 1, Lineage: []Boot{0}})
	b.hear(1, 1, layoutOf(1, Retiring, 2))
	for b.now < 5*time.Second {
		b.run()
		b.hear(1, 1, Handed{Heir: 2})
	}
	if b.Layout().Retired(1) {
		t.Fatal("it retired without member 2")
	}
	b.Connected(b.now, Peer(GroupID(1).Acceptor(2))+1, Identity{Role: RoleAcceptor, Group: 1, Member: 2})
	b.hear(1, 2, Standing{Boot: 2})
	b.hear(1, 2, Handed{Heir: 2})
	if !b.Layout().Retired(1) {
		t.Error("it never retired")
	}
}

func TestAnOldMachineDoesNotDisplaceItsReplacement(t *testing.T) {
	const replacement, old = 100, 101
	b := newBench()
	b.Connected(0, replacement, Identity{Role: RoleAcceptor, Group: 1, Member: 1, Generation: 1})
	b.Connected(0, old, Identity{Role: RoleAcceptor, Group: 1, Member: 1})
	b.Receive(0, old, Standing{Boot: 3})
	b.Receive(0, replacement, Standing{Boot: 4})
	if got := b.group[1].Boot; got != 4 {
		t.Errorf("member 1 is taken to be boot %d", got)
	}
}

// Member 1 opened a series while its new disk did not know of the retirement, and then lost that disk too.
func TestAMemberWithEpochsLeftDoesNotRetireItsGroup(t *testing.T) {
	b := newBench()
	b.hear(1, 1, layoutOf(1, Retiring, 2))
	b.run()
	b.hear(1, 2, Handed{Heir: 2})
	b.hear(1, 1, Series{ID: SeriesID(GroupID(1).Acceptor(1))<<48 | 1, Seats: make([]Boot, 3), Reach: 32})
	b.run()
	b.hear(1, 1, Handed{Heir: 2})
	if b.Layout().Retired(1) {
		t.Error("it retired the group, with 32 epochs that the heir has never heard of")
	}
}

// Otherwise `replace` would never end while a second machine is dead.
func TestAMemberNeverHeardFromIsNotTakenToHaveRestarted(t *testing.T) {
	b := newBench()
	b.group[2].Boot = 0
	b.hear(1, 1, Series{ID: SeriesID(GroupID(1).Acceptor(1))<<48 | 1, Seats: []Boot{b.disk.currentBoot(), 1, 2}, Reach: 32})
	if n := b.Status().EpochsBeforeRestart; n > 0 {
		t.Errorf("%d epochs are from before a restart, and there has been none", n)
	}
}
