package server

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An echo sends back whatever it is given. It has no locks, so the race detector sees any two calls at once.
type echo struct {
	machine
	t      *testing.T
	net    protocol.Network
	now    protocol.Time
	due    protocol.Time
	fired  bool
	synced uint64
	hold   chan struct{} // if not nil, each message waits for it
}

func (e *echo) note(now protocol.Time) {
	if now < e.now {
		e.t.Errorf("the machine's time went back from %v to %v", e.now, now)
	}
	e.now = now
}

func (e *echo) Receive(now protocol.Time, from protocol.Peer, m protocol.Message) {
	if e.hold != nil {
		<-e.hold
	}
	e.note(now)
	e.net.Send(from, m)
}

func (e *echo) Suspected(now protocol.Time, p protocol.Peer, _ bool) {
	e.Receive(now, p, protocol.Ping{})
}

func (e *echo) Synced(now protocol.Time, index uint64) {
	e.note(now)
	e.synced = max(e.synced, index)
}

func (e *echo) Tick(now protocol.Time) protocol.Time {
	if e.note(now); now >= e.due {
		e.due, e.fired = protocol.Never, true
	}
	return e.due
}

func (e *echo) Layout() protocol.Layout { return protocol.Layout{} }

// A testLink takes a turn when it is told to, and keeps what is sent.
type testLink struct {
	protocol.Network
	turn   sync.Mutex
	origin time.Time
	woken  atomic.Bool
	pipe   *pipeline
	next   protocol.Time
	sent   []output
}

func (l *testLink) Now() time.Duration    { return time.Since(l.origin) }
func (l *testLink) Worked() time.Duration { return 0 }
func (l *testLink) Wake()                 { l.woken.Store(true) }

func (l *testLink) Turn(f func(time.Duration)) {
	l.turn.Lock()
	defer l.turn.Unlock()
	l.woken.Store(false)
	f(l.Now())
	l.next = l.pipe.Tick(l.Now())
}

func (l *testLink) Send(to protocol.Peer, m protocol.Message) { l.sent = append(l.sent, output{to, m}) }

// settle takes turns for as long as the machine asks for them. It is called in a bubble.
func (l *testLink) settle() {
	for synctest.Wait(); l.woken.Load(); synctest.Wait() {
		l.Turn(func(time.Duration) {})
	}
}

func startPipeline(t *testing.T, split func() bool) (*testLink, *echo) {
	p := newPipeline(func(_, _ time.Duration) bool { return split() })
	l := &testLink{origin: time.Now(), pipe: p}
	e := &echo{t: t, net: p.network(l), due: protocol.Never}
	p.attach(e, func() {})
	p.start(l)
	t.Cleanup(p.stop)
	l.Turn(func(time.Duration) {})
	return l, e
}

func TestAPipelineKeepsEveryCallInOrderAsItSplitsAndJoins(t *testing.T) {
	const calls, syncs = 50_000, 2000
	split, done := true, false
	l, e := startPipeline(t, func() bool {
		split = split != (rand.IntN(16) == 0)
		return split && !done
	})
	var syncer sync.WaitGroup
	syncer.Go(func() {
		for index := range uint64(syncs) {
			l.pipe.tellSynced(index + 1)
		}
	})
	for n := protocol.Peer(0); n < calls; {
		l.Turn(func(now time.Duration) {
			for end := min(n+rand.N[protocol.Peer](8), calls); n < end; n++ {
				if n%7 == 0 {
					l.pipe.Suspected(now, n, true)
				} else {
					l.pipe.Receive(now, n, protocol.Phase2b{})
				}
			}
			if n%100 == 0 {
				l.pipe.exclusive(now, e.note)
			}
		})
	}
	syncer.Wait()
	l.Turn(func(time.Duration) { done = true })
	if len(l.sent) != calls || e.synced != syncs {
		t.Fatalf("%d of %d calls were answered, and the machine heard of sync %d of %d", len(l.sent), calls, e.synced, syncs)
	}
	for i, o := range l.sent {
		if o.to != protocol.Peer(i) {
			t.Fatalf("answer %d is to call %d", i, o.to)
		}
	}
}

func TestASplitPipelineNeedsNoTrafficToFinishItsWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, e := startPipeline(t, func() bool { return true })
		l.Turn(func(now time.Duration) {
			l.pipe.Receive(now, 1, protocol.Ping{})
			l.pipe.exclusive(now, func(now time.Duration) { e.due = now + time.Millisecond })
		})
		l.pipe.tellSynced(3)
		l.settle()
		if len(l.sent) != 1 || e.synced != 3 || l.next != e.due {
			t.Fatalf("%d messages were sent, sync %d was heard of, and the next turn is at %v for a timer at %v", len(l.sent), e.synced, l.next, e.due)
		}
		time.Sleep(l.next - l.Now())
		l.Turn(func(time.Duration) {})
		if l.settle(); !e.fired {
			t.Error("the timer did not fire")
		}
	})
}

func TestTheLinkWaitsForAMachineThatFallsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, e := startPipeline(t, func() bool { return true })
		l.settle()
		e.hold = make(chan struct{})
		var turns atomic.Int32
		go func() {
			for range 3 * maxQueuedTurns {
				l.Turn(func(now time.Duration) { l.pipe.Receive(now, 1, protocol.Ping{}) })
				turns.Add(1)
			}
		}()
		if synctest.Wait(); turns.Load() != 1+maxQueuedTurns {
			t.Errorf("the link took %d turns, want one that the machine is working on and %d that wait", turns.Load(), maxQueuedTurns)
		}
		close(e.hold)
		if l.settle(); len(l.sent) != 3*maxQueuedTurns {
			t.Errorf("%d of %d messages were answered", len(l.sent), 3*maxQueuedTurns)
		}
	})
}

func TestAMessageThatWaitsForTheLinkDoesNotChangeWithTheMachine(t *testing.T) {
	n := machineNet{deferred: true}
	floors := []protocol.Epoch{{Series: 1, Number: 5}}
	n.Send(1, protocol.Floors{Below: floors})
	floors[0].Number++
	if got := n.outputs[0].message.(protocol.Floors).Below[0].Number; got != 5 {
		t.Errorf("the message says %d, and said 5 when it was sent", got)
	}
}

func TestAMessageThatNoPeerCouldReadIsDropped(t *testing.T) {
	n := machineNet{deferred: true}
	n.Send(1, protocol.Inquiry{Service: strings.Repeat("x", protocol.MaxNameBytes+1)})
	if len(n.outputs) != 0 {
		t.Errorf("it kept %v", n.outputs)
	}
}

func TestThePipelineSplitsOnlyUnderLoad(t *testing.T) {
	m := loadMeter{threads: leastThreadsToSplit}
	var now, worked time.Duration
	for i, window := range []struct {
		percent time.Duration
		split   bool
	}{{10, false}, {80, false}, {95, true}, {80, true}, {150, true}, {60, false}, {80, false}} {
		now, worked = now+loadWindow, worked+loadWindow*window.percent/100
		if got := m.wantSplit(now, worked); got != window.split {
			t.Errorf("window %d, %d%% busy: split is %v", i, int(window.percent), got)
		}
	}
	if small := (loadMeter{threads: leastThreadsToSplit - 1}); small.wantSplit(loadWindow, loadWindow) {
		t.Error("it split with too few threads")
	}
}
