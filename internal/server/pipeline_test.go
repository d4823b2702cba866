package server

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/transport/alarm"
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

// ReceiveVote answers with a prepare of the same id.
func (e *echo) ReceiveVote(now protocol.Time, from protocol.Peer, m protocol.Vote) {
	e.note(now)
	e.net.(protocol.PrepareSender).SendPrepare(from, protocol.Prepare{ID: m.ID})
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

func (e *echo) Layout() protocol.Layout                                   { return protocol.Layout{} }
func (e *echo) Connected(protocol.Time, protocol.Peer, protocol.Identity) {}
func (e *echo) Disconnected(protocol.Time, protocol.Peer)                 {}

// A testLink is a shard's node and loop. It takes a turn when it is told to, and keeps what is sent.
type testLink struct {
	turn   sync.Mutex
	woken  atomic.Bool
	shard  *shard
	peer   protocol.Peer // its only one
	behind time.Duration
	next   protocol.Time
	sent   []output
}

func (l *testLink) Wake() { l.woken.Store(true) }
func (l *testLink) Help() { l.Wake() }

func (l *testLink) Send(to protocol.Peer, m protocol.Message)         { l.sent = append(l.sent, output{to, m}) }
func (l *testLink) SendPrepare(to protocol.Peer, m protocol.Prepare)  { l.Send(to, m) }
func (l *testLink) RoundTrip(protocol.Peer) time.Duration             { return 0 }
func (l *testLink) Distance(protocol.Peer) time.Duration              { return 0 }
func (l *testLink) Behind(protocol.Time, protocol.Peer) time.Duration { return l.behind }

func (l *testLink) Turn(f func(time.Duration)) {
	l.turn.Lock()
	defer l.turn.Unlock()
	l.woken.Store(false)
	f(l.shard.pipe.now())
	l.next = l.shard.Tick(l.shard.pipe.now())
}

func (l *testLink) ping(now time.Duration) { l.shard.Receive(now, l.peer, protocol.Ping{}) }

type testLinks []*testLink

// settle takes turns for as long as the machine asks for them. It is called in a bubble.
func (all testLinks) settle() {
	for {
		synctest.Wait()
		i := slices.IndexFunc(all, func(l *testLink) bool { return l.woken.Load() })
		if i < 0 {
			return
		}
		all[i].Turn(func(time.Duration) {})
	}
}

func startPipeline(t *testing.T) (*pipeline, testLinks, *echo) {
	p, origin := newPipeline(), time.Now()
	p.now, p.sleep = func() time.Duration { return time.Since(origin) }, time.Sleep
	e := &echo{t: t, net: &p.net, due: protocol.Never}
	p.attach(e, func() {})
	all := testLinks{{peer: 16}, {peer: 17}, {peer: 18}}
	for _, l := range all {
		l.shard = p.addShard(l)
		l.shard.link = l
	}
	p.start()
	t.Cleanup(p.stop)
	for _, l := range all {
		l.Turn(func(now time.Duration) { l.shard.Connected(now, l.peer, protocol.Identity{}) })
	}
	return p, all, e
}

func TestAPipelineKeepsEachShardsCallsInOrderWhoeverRunsTheMachine(t *testing.T) {
	const calls, syncs = 50_000, 2000
	p, all, e := startPipeline(t)
	var threads sync.WaitGroup
	threads.Go(func() {
		for index := range uint64(syncs) {
			p.tellSynced(index + 1)
		}
	})
	call := func(n int) protocol.Message {
		if n%7 == 0 {
			return protocol.Ping{}
		}
		return protocol.Phase2b{Ballot: protocol.Ballot{Round: uint32(n)}}
	}
	for _, l := range all {
		threads.Go(func() {
			for n := 0; len(l.sent) < calls; runtime.Gosched() {
				if n == calls && !l.woken.Load() {
					continue // for ever, if a wake-up is lost
				}
				l.Turn(func(now time.Duration) {
					for end := min(n+rand.N(8), calls); n < end; n++ {
						if n%7 == 0 {
							l.shard.Suspected(now, l.peer, true)
						} else {
							l.shard.Receive(now, l.peer, call(n))
						}
					}
					if n%100 == 0 && l == all[0] {
						p.exclusive(e.note)
					}
				})
			}
		})
	}
	threads.Wait()
	for running := true; running; runtime.Gosched() {
		p.mu.Lock()
		running = p.running
		p.mu.Unlock()
	}
	if e.synced != syncs {
		t.Errorf("the machine heard of sync %d of %d", e.synced, syncs)
	}
	for _, l := range all {
		for i, o := range l.sent {
			if o != (output{l.peer, call(i)}) {
				t.Fatalf("answer %d to peer %d is %v", i, l.peer, o)
			}
		}
	}
}

func TestVotesAndPreparesKeepTheirPlacesAmongOtherMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, all, e := startPipeline(t)
		all.settle()
		release, l := e.occupy(all[1]), all[2] // so that the turns' queues are joined
		var want []protocol.Message
		for turn := range uint32(3) {
			l.Turn(func(now time.Duration) {
				for n := range turn + 1 {
					id := protocol.ID{Epoch: protocol.Epoch{Number: 10*turn + n}}
					l.shard.ReceiveVote(now, l.peer, protocol.Vote{ID: id})
					want = append(want, protocol.Prepare{ID: id})
				}
				l.ping(now)
				want = append(want, protocol.Ping{})
			})
		}
		release()
		all.settle()
		same := func(o output, m protocol.Message) bool { return reflect.DeepEqual(o, output{l.peer, m}) }
		if !slices.EqualFunc(l.sent, want, same) {
			t.Errorf("it sent %v, want %v", l.sent, want)
		}
	})
}

// occupy keeps the machine at work on one link's message until the function that it returns is called.
func (e *echo) occupy(l *testLink) (release func()) {
	e.hold = make(chan struct{})
	go l.Turn(l.ping)
	synctest.Wait()
	return func() { close(e.hold) }
}

func TestAPipelineNeedsNoTrafficToFinishItsWork(t *testing.T) {
	for _, round := range []time.Duration{0, borrowFor} { // after the longer, the machine's own goroutine takes over
		synctest.Test(t, func(t *testing.T) {
			p, all, e := startPipeline(t)
			all.settle()
			e.due = p.now() + time.Millisecond
			release := e.occupy(all[1])
			all[2].Turn(all[2].ping)
			p.tellSynced(3)
			time.Sleep(round)
			release()
			if all.settle(); len(all[1].sent) != 1 || len(all[2].sent) != 1 || e.synced != 3 || all[0].next != e.due {
				t.Fatalf("%d and %d messages were sent, sync %d was heard of, and the next turn is at %v for a timer at %v", len(all[1].sent), len(all[2].sent), e.synced, all[0].next, e.due)
			}
			time.Sleep(all[0].next - p.now())
			all[0].Turn(func(time.Duration) {})
			if all.settle(); !e.fired {
				t.Error("the timer did not fire")
			}
		})
	}
}

func TestAnOperatorsRequestIsFollowedByARound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, all, e := startPipeline(t)
		all.settle()
		all[0].Turn(func(time.Duration) {
			p.exclusive(func(now time.Duration) {
				e.due = now + time.Millisecond
				e.net.Send(all[1].peer, protocol.Ping{})
			})
		})
		if all.settle(); len(all[1].sent) != 1 || all[0].next != e.due {
			t.Errorf("%d messages were sent, and the next turn is at %v for a timer at %v", len(all[1].sent), all[0].next, e.due)
		}
	})
}

func TestAShardWaitsForAMachineThatFallsBehind(t *testing.T) {
	const fit, turns = 4, 12
	for _, each := range []struct {
		messages int
		time     time.Duration
	}{{maxQueuedInputs / fit, 0}, {1, maxInputWait / fit}} {
		synctest.Test(t, func(t *testing.T) {
			_, all, e := startPipeline(t)
			all.settle()
			release, l := e.occupy(all[1]), all[2]
			var taken atomic.Int32
			go func() {
				for range turns {
					l.Turn(func(now time.Duration) {
						for range each.messages {
							l.ping(now)
						}
					})
					taken.Add(1)
					time.Sleep(each.time)
				}
			}()
			if time.Sleep(time.Second); taken.Load() != fit {
				t.Errorf("%+v: the shard took %d turns, want %d", each, taken.Load(), fit)
			}
			release()
			time.Sleep(time.Second)
			if all.settle(); len(l.sent) != turns*each.messages {
				t.Errorf("%d of %d messages were answered", len(l.sent), turns*each.messages)
			}
		})
	}
}

func TestTheMachineSeesASessionsQueueComeAndGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, all, e := startPipeline(t)
		all.settle()
		l := all[1]
		for _, l.behind = range []time.Duration{50 * time.Millisecond, 20 * time.Millisecond, 0, time.Second} {
			l.Turn(func(now time.Duration) { l.shard.measure(now, l.peer) })
			if got := e.net.Behind(0, l.peer); got != l.behind {
				t.Errorf("the session is %v behind, and the machine sees %v", l.behind, got)
			}
		}
		l.Turn(func(now time.Duration) { l.shard.Disconnected(now, l.peer) })
		if got := e.net.Behind(0, l.peer); got != 0 {
			t.Errorf("a session that is over is %v behind", got)
		}
	})
}

// produce returns what waits for a shard once the machine has sent a message.
func produce(m protocol.Message) []output {
	s := new(shard)
	(&machineNet{shards: []*shard{s}}).Send(1, m)
	return s.produced.items
}

func TestAMessageThatWaitsForTheLinkDoesNotChangeWithTheMachine(t *testing.T) {
	floors := []protocol.Epoch{{Series: 1, Number: 5}}
	waiting := produce(protocol.Settled{Below: floors})
	floors[0].Number++
	if got := waiting[0].message.(protocol.Settled).Below[0].Number; got != 5 {
		t.Errorf("the message says %d, and said 5 when it was sent", got)
	}
}

func TestAMessageThatNoPeerCouldReadIsDropped(t *testing.T) {
	if waiting := produce(protocol.Inquiry{Service: strings.Repeat("x", protocol.MaxNameBytes+1)}); len(waiting) != 0 {
		t.Errorf("it kept %v", waiting)
	}
}

func TestTheMachinePollsOnlyUnderLoad(t *testing.T) {
	if small := (loadMeter{threads: leastThreadsToPoll - 1}); small.busy(loadWindow, loadWindow) {
		t.Error("it polls with too few threads")
	}
	m := loadMeter{threads: leastThreadsToPoll}
	var now, worked time.Duration
	for i, window := range []struct {
		percent time.Duration
		busy    bool
	}{{0, false}, {20, false}, {60, true}, {100, true}, {20, false}, {40, true}, {0, false}} {
		now, worked = now+loadWindow, worked+loadWindow*window.percent/100
		if got := m.busy(now, worked); got != (window.busy && alarm.CanSleep) {
			t.Errorf("window %d, in which it worked for %d%%: busy is %v", i, int(window.percent), got)
		}
	}
}
