package acceptor

import (
	"fmt"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

const firstOfCrowd protocol.Peer = 1000

// sentOf counts the messages of a type that were sent, and forgets them all.
func sentOf[M protocol.Message](b *bench) (n int) {
	for _, m := range b.sent {
		if _, is := m.(M); is {
			n++
		}
	}
	b.sent = nil
	return n
}

// spread runs for a second, and returns how many messages of a type were sent, in all and in the busiest round.
func spread[M protocol.Message](b *bench) (all, most int) {
	for range rotaTurns {
		b.Tick(b.now + maintenanceInterval)
		b.Synced(b.now, b.log.written)
		n := sentOf[M](b)
		all, most = all+n, max(most, n)
	}
	return all, most
}

// postAll has every replica of so many services post a count. It connects them for the first.
func (b *bench) postAll(services, replicas int, count uint32) {
	for i := range services * replicas {
		p, name := firstOfCrowd+protocol.Peer(i), fmt.Sprint("s", i%services)
		if count == 1 {
			b.Connected(b.now, p, protocol.Identity{Role: protocol.RoleParticipant, Holder: name, Services: []string{name}})
			b.Receive(b.now, p, protocol.Claim{Store: 7, Confirmed: true})
		}
		b.Receive(b.now, p, protocol.Post{Version: count, Check: 1, Own: protocol.StoreMark{Writer: protocol.MarkSeries(uint64(i + 1)), Count: count, State: protocol.Serving}})
	}
	b.Synced(b.now, b.log.written)
}

func TestEveryReplicaIsShownTheOthersCountsWithinASecondAndFewAtOnce(t *testing.T) {
	const services, replicas = 200, 10
	b := newBench()
	b.postAll(services, replicas, 1)
	spread[protocol.Board](b)
	b.postAll(services, replicas, 2)
	if all, most := spread[protocol.Board](b); all != services*replicas || most > all/50 {
		t.Errorf("it sent %d boards, and %d in one round", all, most)
	}
	for _, m := range b.peers.sessions[firstOfCrowd].board.Marks {
		if m.Count != 2 {
			t.Errorf("a replica was last shown %+v", m)
		}
	}
}

func TestThousandsOfClientsHearOfANewEpochWithinASecondAndFewAtOnce(t *testing.T) {
	const clients = 2000
	b := newBench()
	b.run()
	own := b.minter.minting.series
	b.hear(1, 1, protocol.Extended{Series: own.ID, Reach: own.Reach})
	b.run()
	for i := range protocol.Peer(clients) {
		b.Connected(b.now, firstOfCrowd+i, protocol.Identity{Role: protocol.RoleClient})
	}
	b.sent = nil
	b.minter.roll()
	b.Tick(b.now)
	b.Receive(b.now, firstOfCrowd, protocol.Submit{})
	if n := sentOf[protocol.Notice](b); n != 1 {
		t.Errorf("%d were told at once, and one has submitted", n)
	}
	if all, most := spread[protocol.Notice](b); all != clients-1 || most > all/50 {
		t.Errorf("it told %d others, and %d in one round", all, most)
	}
}

func TestAClientAmongThousandsHearsOfFewOfABusyCoordinatorsEpochs(t *testing.T) {
	b := newBench()
	b.run()
	own := b.minter.minting.series
	b.hear(1, 1, protocol.Extended{Series: own.ID, Reach: own.Reach})
	b.run()
	for i := range protocol.Peer(2000) {
		b.Connected(b.now, firstOfCrowd+i, protocol.Identity{Role: protocol.RoleClient})
	}
	noticesFor := func(m protocol.Submit) int {
		b.sent = nil
		b.minter.roll()
		b.Tick(b.now)
		b.Receive(b.now, firstOfCrowd, m)
		return sentOf[protocol.Notice](b)
	}
	told := 0
	for range 1 + 2*submitsPerNotice {
		told += noticesFor(protocol.Submit{})
	}
	if told != 3 {
		t.Errorf("it was told %d times; want 3", told)
	}
	if noticesFor(protocol.Submit{Retries: 1}) != 1 {
		t.Error("a retry was not told")
	}
}

// A tape is a log that keeps its records.
type tape struct {
	Storage
	first   uint64
	records []protocol.Message
}

func (t *tape) Append(m protocol.Message) uint64 {
	t.records = append(t.records, m)
	return t.first + uint64(len(t.records)) - 1
}

func TestACheckpointThatIsWrittenInPartsKeepsEveryMark(t *testing.T) {
	const services, replicas = 1000, 2
	b := newBench()
	log := &tape{Storage: b, first: b.log.written + 1}
	b.storage = log
	b.postAll(services, replicas, 1)
	if !b.BeginCheckpoint(b.now) {
		t.Fatal("it wrote the whole record at once")
	}
	keepFrom, next := b.Checkpoint(b.now), New(b.cfg, b, b)
	for i, record := range log.records[keepFrom-log.first:] {
		next.Replay(keepFrom+uint64(i), record)
	}
	if bindings, marks := len(next.binder.all()), len(next.binder.allMarks()); bindings != services || marks != services*replicas {
		t.Errorf("the trimmed log has %d bindings and %d marks", bindings, marks)
	}
}
