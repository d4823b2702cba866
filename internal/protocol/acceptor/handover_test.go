package acceptor

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A bench is member 0 of group 1, with every acceptor of groups 0 to 2 connected. Each is the
// peer that has its id plus one.
type bench struct {
	*Acceptor
	sent  []protocol.Message
	lists map[protocol.Epoch]protocol.List
}

func (b *bench) Send(_ protocol.Peer, m protocol.Message) { b.sent = append(b.sent, m) }
func (b *bench) RoundTrip(protocol.Peer) time.Duration    { return 0 }
func (b *bench) Distance(protocol.Peer) time.Duration     { return 0 }

func (b *bench) Behind(protocol.Time, protocol.Peer) time.Duration { return 0 }
func (b *bench) Append(protocol.Message) uint64                    { return b.log.written + 1 }
func (b *bench) DropLists(protocol.SeriesID, protocol.Range)       {}
func (b *bench) DropSpilled(protocol.Epoch)                        {}
func (b *bench) Spill(protocol.EpochRecord)                        {}
func (b *bench) Spilled(protocol.Epoch) (protocol.EpochRecord, bool) {
	return protocol.EpochRecord{}, false
}
func (b *bench) PutList(e protocol.Epoch, l protocol.List) { b.lists[e] = l }

func (b *bench) List(e protocol.Epoch) (protocol.List, bool) {
	l, ok := b.lists[e]
	return l, ok
}

func layoutOf(id protocol.GroupID, stage protocol.Stage, successor protocol.GroupID) protocol.Layout {
	return protocol.Layout{Groups: []protocol.Group{{ID: id, Stage: stage, Successor: successor, Hosts: make([]protocol.Host, 3)}}}
}

func newBench() *bench {
	b := &bench{lists: map[protocol.Epoch]protocol.List{}}
	b.Acceptor = New(Config{
		Group: 1, Size: 3, Layout: layoutOf(1, protocol.Active, 0), Retention: time.Hour, Epochs: DefaultEpochs, Rand: rand.New(rand.NewPCG(1, 1)),
	}, b, b)
	b.Start(0, false)
	for g := range protocol.GroupID(3) {
		for m := range protocol.Member(3) {
			b.Connected(0, protocol.Peer(g.Acceptor(m))+1, protocol.Identity{Role: protocol.RoleAcceptor, Group: g, Member: m})
		}
	}
	b.hear(1, 1, protocol.Hello{Incarnation: 1})
	b.hear(1, 2, protocol.Hello{Incarnation: 2})
	return b
}

func (b *bench) hear(g protocol.GroupID, m protocol.Member, message protocol.Message) {
	b.Receive(b.now, protocol.Peer(g.Acceptor(m))+1, message)
}

// run lets time pass with a disk that works.
func (b *bench) run() {
	for range 30 {
		b.Synced(b.now, b.log.written)
		b.Tick(b.now + maintenanceInterval)
	}
}

// took returns the last message of a type that was sent, and forgets them all.
func took[M protocol.Message](b *bench) (last M, ok bool) {
	for _, m := range b.sent {
		if m, is := m.(M); is {
			last, ok = m, true
		}
	}
	b.sent = nil
	return last, ok
}

// bequest is of one closed epoch of group 0.
var bequest = protocol.HandoverOffer{Series: protocol.Series{ID: 1, Incarnations: make([]protocol.Incarnation, 3), Reach: 1, Current: 1, Closed: protocol.Only(0)}}

func (b *bench) inherit() {
	b.hear(0, 0, bequest)
	b.hear(0, 0, protocol.Closed{Epoch: protocol.Epoch{Series: 1}})
}

func TestAReceiptIsForWhatIsOnDisk(t *testing.T) {
	b := newBench()
	b.hear(0, 0, bequest)
	b.run()
	if r, _ := took[protocol.HandoverAck](b); len(r.Has) > 0 {
		t.Errorf("a receipt for %v, before it had the list", r.Has)
	}
	b.inherit()
	b.hear(0, 0, bequest)
	if r, _ := took[protocol.HandoverAck](b); r.Has.Has(0) {
		t.Error("a receipt for the list, before the sync")
	}
	b.run()
	if r, _ := took[protocol.HandoverAck](b); !r.Has.Has(0) {
		t.Error("no receipt for the list")
	}
}

func TestASuccessorNeverVotesInWhatItInherits(t *testing.T) {
	b := newBench()
	b.hear(0, 0, bequest)
	b.hear(1, 1, protocol.Phase1a{ID: protocol.ID{Epoch: protocol.Epoch{Series: 1}}, Ballot: protocol.Ballot{Round: 1, Owner: 1}})
	b.run()
	if m, ok := took[protocol.Phase1b](b); ok {
		t.Errorf("without the list, it answered %+v", m)
	}
}

func TestARetiringMemberTakesOnNothing(t *testing.T) {
	b := newBench()
	b.hear(1, 1, layoutOf(1, protocol.Retiring, 2))
	b.hear(0, 0, bequest)
	b.run()
	if _, ok := took[protocol.HandoverAck](b); ok {
		t.Error("it accepted a bequest that it might never hand on")
	}
	b.hear(1, 1, protocol.Extend{Series: protocol.Series{ID: protocol.SeriesID(protocol.GroupID(1).Acceptor(1)) << 48, Incarnations: make([]protocol.Incarnation, 3), Reach: 32}})
	b.run()
	if _, ok := took[protocol.Extended](b); ok {
		t.Error("it helped to open epochs")
	}
}

func TestRetiringTakesWideQuorumsOfBothGroups(t *testing.T) {
	b := newBench()
	b.inherit()
	b.hear(2, 0, layoutOf(2, protocol.Active, 0)) // as on connecting; it tells the successor's size
	b.hear(1, 1, layoutOf(1, protocol.Retiring, 2))
	b.run()
	for m := range protocol.Member(3) {
		if _, ok := took[protocol.HandoverDone](b); ok {
			t.Fatalf("what it inherited is handed on, it says, after %d receipts", m)
		}
		b.hear(2, m, protocol.HandoverAck{Series: 1, Has: protocol.Only(0)})
		b.run()
	}
	for m := protocol.Member(1); m < 3; m++ {
		if b.Layout().Retired(1) {
			t.Fatalf("retired on the word of %d members, with all three there", m)
		}
		b.hear(1, m, protocol.HandoverDone{Successor: 2})
	}
	if !b.Layout().Retired(1) {
		t.Error("it never retired")
	}
}

// Member 1 may have been rolled back, and forgotten a series that only it and member 2 had saved.
func TestABareMajorityDoesNotRetireAGroup(t *testing.T) {
	b := newBench()
	b.peers.members[0].Lineage = []protocol.Incarnation{0}
	b.Disconnected(0, protocol.Peer(protocol.GroupID(1).Acceptor(2))+1)
	b.hear(1, 1, protocol.Hello{Version: 1, Incarnation: 1, Lineage: []protocol.Incarnation{0}})
	b.hear(1, 1, layoutOf(1, protocol.Retiring, 2))
	for b.now < 5*time.Second {
		b.run()
		b.hear(1, 1, protocol.HandoverDone{Successor: 2})
	}
	if b.Layout().Retired(1) {
		t.Fatal("it retired without member 2")
	}
	b.Connected(b.now, protocol.Peer(protocol.GroupID(1).Acceptor(2))+1, protocol.Identity{Role: protocol.RoleAcceptor, Group: 1, Member: 2})
	b.hear(1, 2, protocol.Hello{Incarnation: 2})
	b.hear(1, 2, protocol.HandoverDone{Successor: 2})
	if !b.Layout().Retired(1) {
		t.Error("it never retired")
	}
}

func TestAnOldMachineDoesNotDisplaceItsReplacement(t *testing.T) {
	const replacement, old = 100, 101
	b := newBench()
	b.Connected(0, replacement, protocol.Identity{Role: protocol.RoleAcceptor, Group: 1, Member: 1, Generation: 1})
	b.Connected(0, old, protocol.Identity{Role: protocol.RoleAcceptor, Group: 1, Member: 1})
	b.Receive(0, old, protocol.Hello{Incarnation: 3})
	b.Receive(0, replacement, protocol.Hello{Incarnation: 4})
	if got := b.peers.members[1].Incarnation; got != 4 {
		t.Errorf("member 1 is taken to be incarnation %d", got)
	}
}

// Member 1 opened a series while its new disk did not know of the retirement, and then lost that disk too.
func TestAMemberWithEpochsLeftDoesNotRetireItsGroup(t *testing.T) {
	b := newBench()
	b.hear(1, 1, layoutOf(1, protocol.Retiring, 2))
	b.run()
	b.hear(1, 2, protocol.HandoverDone{Successor: 2})
	b.hear(1, 1, protocol.Series{ID: protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1, Incarnations: make([]protocol.Incarnation, 3), Reach: 32})
	b.run()
	b.hear(1, 1, protocol.HandoverDone{Successor: 2})
	if b.Layout().Retired(1) {
		t.Error("it retired the group, with 32 epochs that the successor has never heard of")
	}
}

// Otherwise `replace` would never end while a second machine is dead.
func TestAMemberNeverHeardFromIsNotTakenToHaveRestarted(t *testing.T) {
	b := newBench()
	b.peers.members[2].Incarnation = 0
	b.hear(1, 1, protocol.Series{ID: protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1, Incarnations: []protocol.Incarnation{b.disk.Incarnation(), 1, 2}, Reach: 32})
	if n := b.Status().EpochsBeforeRestart; n > 0 {
		t.Errorf("%d epochs are from before a restart, and there has been none", n)
	}
}

// Every disk is empty, so no member knows the series in which a service is waiting. A successor could
// neither decide that transaction nor show it to the operator.
func TestAGroupDoesNotRetireWhileATransactionWaitsInASeriesThatEveryDiskLost(t *testing.T) {
	const port = 100
	b := newBench()
	b.Connected(0, port, protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"port"}})
	m := protocol.Submit{Ops: []protocol.Op{{Service: "port"}}}
	m.ID = protocol.Mint(protocol.Epoch{Series: protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1}, m.Nonce, m.Ops)
	b.Receive(0, port, protocol.Ask{ID: m.ID, Roster: m.Roster()})
	b.hear(1, 1, layoutOf(1, protocol.Retiring, 2))
	retires := func() bool {
		b.run()
		b.hear(1, 1, protocol.HandoverDone{Successor: 2})
		b.hear(1, 2, protocol.HandoverDone{Successor: 2})
		return b.Layout().Retired(1)
	}
	if retires() {
		t.Fatal("it retired while a service was waiting")
	}
	if n := b.Status().Handover.InDoubt; n != 1 {
		t.Errorf("the operator is told of %d transactions in doubt, want 1", n)
	}
	for !retires() {
		if b.now > 2*unwantedAfter {
			t.Fatal("it never retired, although nobody waits any more")
		}
	}
}

// A service that forgot its part in a lost epoch could no longer show the operator what it had done.
func TestASuccessorKeepsTheFloorsBelowTheListsThatItLacks(t *testing.T) {
	b := newBench()
	s := b.ledger.seriesNamed(1)
	s.Reach, s.Closed, s.Missing = 4, protocol.Ranges{{From: 0, To: 4}}, protocol.Only(2)
	if floors := b.pruner.floors(); len(floors.Below) > 0 {
		t.Errorf("before the retirement, the floors are %v", floors)
	}
	b.hear(1, 1, layoutOf(0, protocol.Retired, 1))
	if floors := b.pruner.floors(); len(floors.Below) != 1 || floors.Below[0].Number != 2 {
		t.Errorf("the floors are %v, and the list of epoch 2 is missing", floors)
	}
}

// A service asks about a part that it lacks, if a list had it just before an operator forced its abort.
func TestATransactionThatHasBeenForcedHoldsUpNoRetirement(t *testing.T) {
	const port = 100
	for _, forced := range []bool{false, true} {
		b := newBench()
		b.Connected(0, port, protocol.Identity{Role: protocol.RoleParticipant, Services: []string{"port"}})
		m := protocol.Submit{Ops: []protocol.Op{{Service: "port"}}}
		id := m.Roster().ID(protocol.Epoch{Series: protocol.SeriesID(protocol.GroupID(1).Acceptor(1))<<48 | 1})
		if forced {
			b.hear(1, 1, protocol.Findings{All: []protocol.Finding{{ID: id, Kind: protocol.ForcedAbort}}})
		}
		b.hear(1, 1, layoutOf(1, protocol.Retiring, 2))
		b.Receive(b.now, port, protocol.Ask{ID: id, Roster: m.Roster()})
		b.run()
		d, _ := took[protocol.Decision](b)
		if inDoubt := b.Status().Handover.InDoubt; (inDoubt == 0) != forced || (d.Outcome == protocol.Aborted) != forced {
			t.Errorf("whether it was forced is %t, the service is told %v, and %d are in doubt", forced, d.Outcome, inDoubt)
		}
	}
}
