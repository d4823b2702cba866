package acceptor

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

const patience = 3 * time.Second

var (
	firstSpare  = protocol.Spare{Holder: 1, Address: "first:1", Zone: "b"}
	secondSpare = protocol.Spare{Holder: 2, Address: "second:1", Zone: "a"}
)

// A table is member 0 of a group of six in the zones a, b and c. Each member is the peer that has its number plus one.
type table struct {
	*bench
	records []protocol.Message
	offers  []protocol.Spare
}

func (b *table) Append(m protocol.Message) uint64 {
	b.records = append(b.records, m)
	return b.log.written + 1
}

func newTable(replay []protocol.Message, present ...protocol.Member) *table {
	b := &table{bench: &bench{lists: map[protocol.Epoch]protocol.List{}}, offers: []protocol.Spare{firstSpare}}
	g := protocol.Group{Stage: protocol.Active}
	for m := range 6 {
		g.Hosts = append(g.Hosts, protocol.Host{Address: fmt.Sprint("member:", m), Zone: string(rune('a' + m%3))})
	}
	b.Acceptor = New(Config{
		Size: 6, Layout: protocol.Layout{Groups: []protocol.Group{g}}, SpareAfter: patience,
		Retention: time.Hour, Epochs: DefaultEpochs, Rand: rand.New(rand.NewPCG(1, uint64(len(replay)))),
	}, b, b)
	for i, m := range append([]protocol.Message{protocol.Founding()}, replay...) {
		b.Replay(uint64(i+1), m)
	}
	b.Start(0, false)
	for _, m := range present {
		b.meet(m)
	}
	return b
}

func (b *table) meet(m protocol.Member) {
	host := b.seater.group().Hosts[m]
	b.Connected(b.now, protocol.Peer(m)+1, protocol.Identity{Role: protocol.RoleAcceptor, Member: m, Generation: host.Generation})
	b.hear(0, m, protocol.Hello{Incarnation: protocol.Incarnation(m), Informed: true, Era: b.peers.own().Era})
	b.hear(0, m, protocol.Catalog{Informed: true})
}

// pass lets time go by, in which the spares keep offering themselves.
func (b *table) pass(d time.Duration) {
	for end := b.now + d; b.now < end; b.run() {
		for _, spare := range b.offers {
			_ = b.Offer(b.now, spare)
		}
	}
}

// answer is what member 0 says to a rival's request.
func (b *table) answer(m protocol.SeatBallot) (protocol.SeatVote, bool) {
	b.sent = nil
	b.hear(0, 1, m)
	b.Synced(b.now, b.log.written)
	return took[protocol.SeatVote](b.bench)
}

func (b *table) wish(seat protocol.Member, spare protocol.Spare) protocol.SeatBallot {
	return protocol.SeatBallot{Turn: b.seater.turn(), Ballot: protocol.Ballot{Round: 100, Owner: 1}, Change: b.seater.group().Give(seat, spare)}
}

// agree has some members answer the latest request as if they had no objection, and returns it.
func (b *table) agree(earlier protocol.SeatVote, members ...protocol.Member) protocol.SeatBallot {
	asked, _ := took[protocol.SeatBallot](b.bench)
	vote := protocol.SeatVote{Turn: asked.Turn, Promised: asked.Ballot, Accepted: earlier.Accepted, Change: earlier.Change}
	if asked.Accept {
		vote.Accepted, vote.Change = asked.Ballot, asked.Change
	}
	for _, m := range members {
		b.hear(0, m, vote)
	}
	b.run()
	return asked
}

func TestASeatIsGivenByAMajorityOfTheOthersOnceItHasBeenSilent(t *testing.T) {
	b := newTable(nil, 1, 2, 3, 4)
	b.pass(patience - time.Second)
	if _, promised := b.answer(b.wish(5, firstSpare)); promised {
		t.Fatal("it promised before the seat had been silent for long enough")
	}
	b.pass(2 * time.Second)
	want := b.seater.group().Give(5, firstSpare)
	b.agree(protocol.SeatVote{}, 1, 2, 3)
	if asked := b.agree(protocol.SeatVote{}, 1, 2); !asked.Accept || asked.Change != want || b.seater.turn() != 0 {
		t.Fatalf("it asked for %+v, and with three acceptances of six the layout is %+v", asked, b.layout)
	}
	b.agree(protocol.SeatVote{}, 3)
	if got := b.seater.group().Hosts[5]; got != want.Host {
		t.Errorf("with four acceptances the seat has %+v, want %+v", got, want.Host)
	}
}

func TestASeatIsNotPromisedForAMemberThatIsHeardOrASpareThatIsNot(t *testing.T) {
	b := newTable(nil, 1, 2, 3, 4)
	b.pass(2 * patience)
	for name, c := range map[string]struct {
		protocol.SeatBallot
		want bool
	}{"a member that is heard": {b.wish(4, firstSpare), false}, "a spare that is not": {b.wish(5, secondSpare), false}, "control": {b.wish(5, firstSpare), true}} {
		if _, promised := b.answer(c.SeatBallot); promised != c.want {
			t.Errorf("%s: it promised: %v", name, promised)
		}
	}
}

func TestASeatIsNotGivenForASilenceInWhichThereWasNoMajority(t *testing.T) {
	b := newTable(nil, 1)
	b.pass(2 * patience)
	b.meet(2)
	b.meet(3)
	b.pass(time.Second)
	if _, promised := b.answer(b.wish(5, firstSpare)); promised {
		t.Error("the first four to meet after a partition gave away a seat at once")
	}
}

func TestASeatIsKeptWhileAnOpenSeriesNeedsItsDisk(t *testing.T) {
	for third, want := range map[protocol.Incarnation]bool{3: true, 33: false} {
		b := newTable(nil, 1, 2, 3)
		b.pass(2 * patience)
		// In the second case member 3 has had a new disk since, so 4 and 5 are needed to make a majority.
		b.hear(0, 1, protocol.Series{ID: 1<<48 | 7, Incarnations: []protocol.Incarnation{b.disk.Incarnation(), 1, 2, third, 4, 5}, Reach: 1})
		accept := b.wish(5, firstSpare)
		accept.Accept = true
		if _, accepted := b.answer(accept); accepted != want {
			t.Errorf("with incarnation %d of member 3 in the series, it accepted: %v", third, accepted)
		}
	}
}

func TestASeatChangeThatMayHaveBeenChosenIsProposedAgain(t *testing.T) {
	b := newTable(nil, 1, 2, 3, 4)
	b.pass(2 * patience)
	earlier := protocol.SeatVote{Accepted: protocol.Ballot{Owner: 1}, Change: b.seater.group().Give(4, secondSpare)}
	b.agree(earlier, 1, 2, 3)
	if asked, _ := took[protocol.SeatBallot](b.bench); !asked.Accept || asked.Change != earlier.Change {
		t.Errorf("phase 1 found %+v, and it asks for %+v", earlier.Change, asked)
	}
}

func TestASeatVoteOutlastsARestartAndACheckpoint(t *testing.T) {
	b := newTable(nil, 1, 2, 3, 4)
	b.pass(2 * patience)
	accept := b.wish(5, firstSpare)
	accept.Accept = true
	b.answer(accept)
	whole := b.records
	b.records = nil
	b.Checkpoint(b.now)
	for name, log := range map[string][]protocol.Message{"whole": whole, "trimmed": b.records} {
		again := newTable(log, 1, 2, 3, 4)
		lower := again.wish(5, secondSpare)
		lower.Ballot.Round, lower.Accept = 99, true
		if vote, _ := again.answer(lower); vote.Promised != accept.Ballot || vote.Change != accept.Change {
			t.Errorf("from the %s log, it answers a lower ballot with %+v", name, vote)
		}
	}
}

func TestASeatIsForTheSpareThatKeepsTheZonesEven(t *testing.T) {
	b := newTable(nil, 1, 2, 4, 5)
	b.offers = []protocol.Spare{firstSpare, secondSpare}
	b.pass(patience + time.Second)
	if asked, _ := took[protocol.SeatBallot](b.bench); asked.Change != b.seater.group().Give(3, secondSpare) {
		t.Errorf("for a seat in zone a, it asks for %+v", asked.Change)
	}

	// Zone b has taken that seat, and so has three. It gives it back once a machine in zone a has been waiting.
	b = newTable([]protocol.Message{protocol.Layout{Groups: []protocol.Group{b.seater.group().With(b.seater.group().Give(3, firstSpare))}}}, 1, 2, 3, 4, 5)
	b.offers = []protocol.Spare{{Holder: 3, Address: "third:1", Zone: "c"}}
	b.pass(2 * patience)
	if asked, ok := took[protocol.SeatBallot](b.bench); ok {
		t.Errorf("it asks for %+v, which would only move the risk to zone c", asked.Change)
	}
	b.offers = append(b.offers, secondSpare)
	b.pass(2 * patience)
	if asked, _ := took[protocol.SeatBallot](b.bench); asked.Change != b.seater.group().Give(3, secondSpare) {
		t.Errorf("with three seats in zone b, it asks for %+v", asked.Change)
	}
}

func TestASeatIsNotGivenInAnOddGroup(t *testing.T) {
	if err := newBench().Offer(0, firstSpare); !errors.Is(err, ErrOddGroup) {
		t.Errorf("a group of three answers %v", err)
	}
}
