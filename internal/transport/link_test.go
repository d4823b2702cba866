package transport_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/transport"
	"github.com/keelwright/keelwright/internal/transport/netfault"
)

var hostile = netfault.Conditions{Loss: 0.2, LossBurst: 3, Duplicate: 0.1, Reorder: 0.1, Delay: ms, Jitter: ms}

// A ledger sends numbered messages from one host, and fails the test if one
// arrives twice, altered or unsent.
type ledger struct {
	from        *host
	outstanding map[uint64][]byte
	sent        uint64
}

func newLedger(t testing.TB, from *host) *ledger {
	l := &ledger{from: from, outstanding: make(map[uint64][]byte)}
	from.other.onMessage = func(msg []byte) {
		id := binary.BigEndian.Uint64(msg)
		if !bytes.Equal(msg, l.outstanding[id]) {
			t.Fatalf("message %d is repeated or damaged", id)
		}
		delete(l.outstanding, id)
	}
	return l
}

func (l *ledger) message(size int) []byte {
	l.sent++
	msg := make([]byte, size)
	for i := 0; i+8 <= size; i += 8 {
		binary.BigEndian.PutUint64(msg[i:], l.sent+uint64(i)<<32)
	}
	l.outstanding[l.sent] = msg
	return msg
}

func (l *ledger) send(size int) { l.from.send(l.message(size)) }
func (l *ledger) settled() bool { return len(l.outstanding) == 0 }

func TestEveryMessageArrivesOnce(t *testing.T) {
	sizes := []int{8, 50, 600, transport.MaxUnfragmented, transport.MaxUnfragmented + 1, 5000}
	for name, c := range map[string]netfault.Conditions{
		"clean":   {},
		"lossy":   {Loss: 0.05},
		"bursty":  {Loss: 0.05, LossBurst: 4},
		"distant": {Loss: 0.05, Delay: 100 * ms},
		"hostile": hostile,
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				n := connected(t, seed, c)
				up, down := newLedger(t, n.dialer), newLedger(t, n.listener)
				n.poisson(2000, time.Second, func() { up.send(sizes[n.rand.IntN(len(sizes))]) })
				n.poisson(200, time.Second, func() { down.send(sizes[n.rand.IntN(len(sizes))]) })
				n.poisson(10, time.Second, func() { n.listener.sendBulk(down.message(32 << 10)) })
				n.run(time.Second)
				n.await(t, "delivery", 20*time.Second, func() bool {
					return up.settled() && down.settled() && n.dialer.Backlog(n.dialer.peer)+n.listener.Backlog(n.listener.peer) == 0
				})
				if n.dialer.disconnects+n.listener.disconnects > 0 {
					t.Error("the session broke")
				}
			})
		}
	}
}

func TestLargestMessage(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{Loss: 0.2})
	l := newLedger(t, n.dialer)
	l.send(transport.MaxMessage)
	n.dialer.sendBulk(l.message(transport.MaxMessage))
	n.await(t, "delivery", 5*time.Second, l.settled)
}

func TestAMessageThatIsTooLongCostsOnlyItself(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{})
	l := newLedger(t, n.dialer)
	n.dialer.send(make([]byte, transport.MaxMessage+1))
	l.send(100)
	n.await(t, "delivery", time.Second, l.settled)
}

func TestSameSeedSamePackets(t *testing.T) {
	transcript := func(seed uint64) string {
		n, hash := newNetwork(seed, hostile), sha256.New()
		n.dialer.onPacket = func(p []byte) { fmt.Fprint(hash, n.now, p) }
		n.listener.onPacket = n.dialer.onPacket
		n.poisson(500, time.Second, func() { n.dialer.send([]byte("hello")) })
		n.at(500*ms, n.listener.boot)
		n.run(time.Second)
		return string(hash.Sum(nil))
	}
	if first := transcript(1); first != transcript(1) || first == transcript(2) {
		t.Error("the packets do not follow from the seed")
	}
}

func TestCleanBusyLinkWastesNothing(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{})
	n.poisson(4000, time.Second, func() { n.dialer.send(make([]byte, 200)) })
	n.poisson(4000, time.Second, func() { n.listener.send(make([]byte, 200)) })
	n.run(2 * time.Second)
	if s := n.dialer.Stats(); s.Resends+s.Repeats > 0 || s.Acks > s.PacketsSent/20 {
		t.Errorf("%+v", s)
	}
}

func TestIdleSessionIsCheapAndLasts(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{})
	n.run(time.Minute)
	if sent := n.dialer.Stats().PacketsSent + n.listener.Stats().PacketsSent; sent > 2*60+10 {
		t.Errorf("%d packets in an idle minute", sent)
	}
	n.set(hostile)
	n.run(10 * time.Minute)
	if n.dialer.disconnects+n.listener.disconnects > 0 {
		t.Error("the session broke")
	}
}

func TestBulkGivesWay(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{Delay: ms})
	n.dialer.bytesPerSecond = 10 << 20
	var worst time.Duration
	arrived := false
	n.listener.onMessage = func(msg []byte) {
		if len(msg) > 8 {
			arrived = true
			return
		}
		worst = max(worst, n.now-time.Duration(binary.BigEndian.Uint64(msg)))
	}
	n.dialer.sendBulk(make([]byte, 5<<20))
	n.poisson(1000, time.Second, func() { n.dialer.send(binary.BigEndian.AppendUint64(nil, uint64(n.now))) })
	n.await(t, "half a second's worth of bulk", 700*ms, func() bool { return arrived })
	if worst > 5*ms {
		t.Errorf("an urgent message took %v", worst)
	}
}

func TestOverloadDoesNotFillTheNetwork(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{Loss: 0.05, Delay: 5 * ms})
	n.dialer.bytesPerSecond = 4 << 20
	l := newLedger(t, n.dialer)
	var queue time.Duration
	n.poisson(8000, time.Second, func() { // twice what fits
		l.send(1000)
		queue = max(queue, n.dialer.busyUntil-n.now)
	})
	n.run(time.Second)
	n.await(t, "delivery", 2*time.Second, l.settled)
	if queue > 75*ms {
		t.Errorf("the bottleneck held %v of packets", queue)
	}
}

func TestRecoversFromASuddenlyLongerPath(t *testing.T) {
	n := connected(t, 1, netfault.Conditions{})
	l := newLedger(t, n.dialer)
	n.poisson(100, 4*time.Second, func() { l.send(100) })
	n.run(time.Second)
	n.set(netfault.Conditions{Delay: 50 * ms})
	n.run(2 * time.Second)
	before := n.dialer.Stats().Resends
	n.run(2 * time.Second)
	if resends := n.dialer.Stats().Resends - before; resends > 0 || !l.settled() {
		t.Errorf("%d resends with no loss, %d messages missing", resends, len(l.outstanding))
	}
}

func TestDelayThatIsNotOurQueueStarvesNoLane(t *testing.T) {
	for name, after := range map[string]netfault.Conditions{
		"jitter":       {Loss: 0.05, Delay: 5 * ms, Jitter: 20 * ms},
		"longer route": {Loss: 0.05, Delay: 100 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			n := connected(t, 1, netfault.Conditions{Loss: 0.05, Delay: ms})
			n.set(after)
			arrived := 0
			n.listener.onMessage = func([]byte) { arrived++ }
			n.dialer.sendBulk(make([]byte, 512<<10))
			n.dialer.send(make([]byte, 2<<20))
			n.await(t, "both messages", 4*time.Second, func() bool { return arrived == 2 })
		})
	}
}

func TestALongLinkSeldomCostsARoundTrip(t *testing.T) {
	const delay = 5 * ms
	late := 0
	latencies := measureLink(t, netfault.Conditions{Loss: 0.05, Delay: delay}, 2000, 40_000).latencies
	for _, latency := range latencies {
		if latency > 3*delay {
			late++
		}
	}
	if late > len(latencies)/1200 { // one redundant copy would leave one in 400
		t.Errorf("%d of %d messages waited for a resend", late, len(latencies))
	}
}

func TestALongLinkKeepsItsCopiesBehindAShortQueue(t *testing.T) {
	const delay, queue = 5 * ms, 3500 * time.Microsecond // each way
	n := connected(t, 1, netfault.Conditions{Loss: 0.05, Delay: delay})
	measureTraffic(n, 2000, 2000) // so that both ends know the distance and the loss
	n.set(netfault.Conditions{Loss: 0.05, Delay: delay + queue})
	latencies, late := measureTraffic(n, 2000, 16_000).latencies, 0
	for _, latency := range latencies {
		if latency > 3*delay+queue {
			late++
		}
	}
	if late > len(latencies)/1200 { // no copies would leave one in 20
		t.Errorf("%d of %d messages waited for a resend", late, len(latencies))
	}
}
