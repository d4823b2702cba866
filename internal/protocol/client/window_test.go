package client

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// A bench is a client, and three acceptors whose answers the test gives.
type bench struct {
	*Client
	now   protocol.Time
	sent  []sentCopy // and not yet answered
	told  map[protocol.ID]Result
	next  uint32
	stuck protocol.Peer // whose link is congested
}

type sentCopy struct {
	to protocol.Peer
	protocol.Submit
}

// RoundTrip is a millisecond for each copy that the acceptors have yet to come to.
func (b *bench) Distance(protocol.Peer) time.Duration { return 0 }

func (b *bench) RoundTrip(protocol.Peer) time.Duration {
	return time.Duration(1+len(b.sent)) * time.Millisecond
}

func (b *bench) Behind(now protocol.Time, p protocol.Peer) time.Duration {
	if p == b.stuck {
		return now
	}
	return 0
}

func (b *bench) Send(to protocol.Peer, m protocol.Message) {
	if s, ok := m.(protocol.Submit); ok {
		b.sent = append(b.sent, sentCopy{to, s})
	}
}

func newBench() *bench {
	b := &bench{now: time.Second, told: map[protocol.ID]Result{}}
	b.Client = New(3, b, func([]protocol.Epoch) {})
	b.connect()
	return b
}

func (b *bench) connect() {
	for m := range protocol.Member(3) {
		b.Connected(b.now, protocol.Peer(m)+1, protocol.Identity{Role: protocol.RoleAcceptor, Member: m})
		b.Receive(b.now, protocol.Peer(m)+1, protocol.Notice{Version: 1, Serving: true})
	}
}

func (b *bench) submit() *Call {
	b.next++
	id := protocol.ID{Epoch: protocol.Epoch{Number: b.next}}
	call := &Call{Submit: protocol.Submit{ID: id, Ops: []protocol.Op{{Service: "yard"}}}, MaxWait: time.Hour, Done: func(r Result) { b.told[id] = r }}
	b.Start(b.now, call)
	return call
}

// step lets a millisecond pass, and answers the n oldest copies.
func (b *bench) step(n int, answer func(protocol.ID) protocol.Message) {
	b.now += time.Millisecond
	n = min(n, len(b.sent))
	copies := b.sent[:n]
	b.sent = b.sent[n:]
	for _, s := range copies {
		b.Receive(b.now, s.to, answer(s.ID))
	}
	b.Tick(b.now)
}

func (b *bench) refused() (n int) {
	for _, r := range b.told {
		if r.Outcome == protocol.Undecided {
			n++
		}
	}
	return n
}

func commit(id protocol.ID) protocol.Message {
	return protocol.Decision{ID: id, Outcome: protocol.Committed}
}

func noRoom(id protocol.ID) protocol.Message {
	return protocol.Refusal{ID: id, Why: protocol.Why{Cause: protocol.Busy}, RetryAfter: flow.RetryAfterPause}
}

func TestHalfASecondWithNoRoomRefusesNothing(t *testing.T) {
	b := newBench()
	for i := range 2000 {
		if i < 500 {
			b.submit()
			b.step(100, noRoom)
		} else {
			b.step(100, commit)
		}
	}
	if len(b.told) != 500 || b.refused() != 0 {
		t.Errorf("%d of 500 were answered, and %d of those refused", len(b.told), b.refused())
	}
}

func TestTransactionsThatAreStuckLeaveTheWindowToOthers(t *testing.T) {
	for waited, want := range map[time.Duration]int{3 * time.Second: 0, 7 * time.Second: 1} {
		b := newBench()
		for range firstWindow {
			b.submit()
		}
		for b.sent = nil; b.now < time.Second+waited; {
			b.step(0, nil)
		}
		if b.submit(); len(b.sent) != want {
			t.Errorf("after %v, %d were sent, want %d", waited, len(b.sent), want)
		}
	}
}

func TestOneLongRetryAfterDoesNotUseUpAllOfTheWait(t *testing.T) {
	b := newBench()
	b.submit()
	for range 3000 {
		if b.now < 1700*time.Millisecond {
			b.step(1, func(id protocol.ID) protocol.Message {
				return protocol.Refusal{ID: id, Why: protocol.Why{Cause: protocol.Busy, Service: "yard"}, RetryAfter: 990 * time.Millisecond}
			})
		} else if b.now < 1900*time.Millisecond {
			b.step(1, commit)
		}
	}
	if len(b.told) != 1 || b.refused() != 0 {
		t.Errorf("there was room for 200 ms of its second, and it was told %+v", b.told)
	}
}

func TestLastingOverloadIsRefusedAtOnceAndEndsQuickly(t *testing.T) {
	b := newBench()
	for range 8000 {
		for range 3 {
			b.submit()
		}
		b.step(1, commit)
	}
	if committed := len(b.told) - b.refused(); committed < 7990 || len(b.pending) > 500 {
		t.Errorf("%d of a possible 8000 committed, and %d are waiting", committed, len(b.pending))
	}
}

func TestAnOwnerThatKeepsToTheCapacityLosesNoCommitsAndHasFewRefused(t *testing.T) {
	b := newBench()
	offer := func(millis, each int) (turnedAway int) {
		for range millis {
			for range each {
				if len(b.pending) < b.Capacity() {
					b.submit()
				} else {
					turnedAway++
				}
			}
			b.step(2, commit)
		}
		return turnedAway
	}
	offer(4000, 20)
	clear(b.told)
	offer(4000, 20)
	if committed := len(b.told) - b.refused(); committed < 7990 || b.refused() > 800 {
		t.Errorf("%d of a possible 8000 committed, and the client itself refused %d", committed, b.refused())
	}
	offer(1000, 1)
	if n := offer(1000, 1); n > 0 || b.Capacity() != MaxSubmissions {
		t.Errorf("after the overload %d were turned away, and the capacity is %d", n, b.Capacity())
	}
}

// A client that is short of CPU has few turns, and each fires only so many timers.
func TestAStarvedClientSendsNothingWhosePatienceHasRunOut(t *testing.T) {
	b := newBench()
	for range MaxSubmissions * 3 / 4 {
		b.submit()
	}
	for range 20 {
		b.now += 400 * time.Millisecond
		b.step(len(b.sent), commit)
		for _, s := range b.sent {
			if s.Age > 2*flow.OutageAfter {
				t.Fatalf("a transaction was first sent after %v", s.Age)
			}
		}
	}
	if len(b.told) != MaxSubmissions*3/4 {
		t.Errorf("only %d were answered", len(b.told))
	}
}

// The first acceptor may yet commit its copy, whatever the second says of another.
func TestNoRoomIsNoRefusalWhileACopyIsOut(t *testing.T) {
	b := newBench()
	call := b.submit()
	b.step(1, noRoom)
	if len(b.sent) != 1 || b.sent[0].to != 2 || b.sent[0].Again {
		t.Fatalf("after one refusal it sent %+v", b.sent)
	}
	b.Suspected(b.now, 2, true)
	if len(b.sent) != 2 || !b.sent[1].Again {
		t.Fatalf("after a silence it sent %+v", b.sent)
	}
	b.step(1, noRoom)
	for range 3000 {
		b.step(0, nil)
	}
	if b.Withdraw(call); len(b.told) != 0 {
		t.Errorf("it was told %+v", b.told)
	}
}

func TestWhatIsWithdrawnWhileItWaitsIsRefusedAndNeverSent(t *testing.T) {
	b := newBench()
	call := b.submit()
	b.step(1, noRoom)
	b.step(1, noRoom)
	b.Withdraw(call)
	for range 2000 {
		b.step(0, nil)
	}
	if b.refused() != 1 || len(b.sent) != 0 {
		t.Errorf("it was told %+v, and then sent %+v", b.told, b.sent)
	}
}

func TestACallThatEndsAtOnceBlamesNoOutage(t *testing.T) {
	b := newBench()
	call := b.submit()
	unreachable := func(id protocol.ID) protocol.Message {
		return protocol.Refusal{ID: id, Why: protocol.Why{Cause: protocol.Unreachable, Service: "yard"}}
	}
	for range 3 {
		b.step(1, unreachable)
	}
	if b.Withdraw(call); len(b.told) != 1 || b.told[call.Submit.ID].Why.Cause != protocol.Timeout {
		t.Errorf("after %v it was told %+v", b.now, b.told)
	}
}

// P3: a transaction waits a second for a silent service before it is refused for that. Lasting overload may
// refuse it sooner, but then as busy.
func TestAMomentsSilenceUnderOverloadIsNotCalledAnOutage(t *testing.T) {
	for name, backlog := range map[string]int{"at rest": 0, "under lasting overload": MaxSubmissions * 3 / 4} {
		t.Run(name, func(t *testing.T) {
			b := newBench()
			for range backlog + 1 {
				b.submit()
			}
			for len(b.pending) > 0 {
				b.step(len(b.sent), commit)
			}
			began, call := b.now, b.submit()
			const silence = 300 * time.Millisecond // in all, of which 250 ms had passed when the call began
			for len(b.pending) > 0 {
				b.step(1, func(id protocol.ID) protocol.Message {
					if away := 250*time.Millisecond + b.now - began; away < silence {
						return protocol.Refusal{ID: id, Why: protocol.Why{Cause: protocol.Unreachable, Service: "yard"}, RetryAfter: away}
					}
					return commit(id)
				})
			}
			if r := b.told[call.Submit.ID]; r.Why.Cause == protocol.Unreachable {
				t.Errorf("a service that was silent for %v was called unreachable, %v after the call", silence, b.now-began)
			}
		})
	}
}

func TestUnderOverloadOnlyALongSilenceOfTheAcceptorsIsCalledAnOutage(t *testing.T) {
	for silence, want := range map[time.Duration]protocol.Cause{0: protocol.Busy, 800 * time.Millisecond: protocol.NoQuorum} {
		b := newBench()
		for range MaxSubmissions*3/4 + 1 {
			b.submit()
		}
		for len(b.pending) > 0 {
			b.step(len(b.sent), commit)
		}
		b.now += silence
		for p := range protocol.Peer(3) {
			b.Suspected(b.now, p+1, true)
		}
		call := b.submit()
		for len(b.pending) > 0 {
			b.step(0, nil)
		}
		if got := b.told[call.Submit.ID].Why.Cause; got != want {
			t.Errorf("a call that began %v into the silence was refused as %v, want %v", silence, got, want)
		}
	}
}

// The window stays full, and no call lasts for as long as a transaction may wait in line.
func TestSubmittingAgainDoesNotRestartTheWait(t *testing.T) {
	b := newBench()
	for range firstWindow {
		b.submit()
	}
	b.sent = nil
	began := b.now
	for len(b.sent) == 0 && b.now-began < 5*time.Second {
		call := &Call{Submit: protocol.Submit{Again: true, Ops: []protocol.Op{{Service: "yard"}}}}
		b.Start(b.now, call)
		for range 300 {
			b.step(0, nil)
		}
		b.Cancel(call)
	}
	if len(b.sent) == 0 || b.sent[0].Age < longestInLine {
		t.Errorf("after %v it has sent %+v, want a copy that says how long the caller has waited", b.now-began, b.sent)
	}
}
