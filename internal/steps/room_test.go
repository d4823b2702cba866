package steps

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// A yard is a service in virtual time, which does the work that it has room for in order.
type yard struct {
	Rooms
	now      protocol.Time
	queue    []func()
	refusals []func()
	entered  map[uint64]bool

	restsFrom protocol.Time // from then on, if it is set, work spends its time waiting for its client
	declines  int           // so many tries in ten
}

func newYard() *yard {
	y := &yard{entered: map[uint64]bool{}}
	y.Now, y.Queueing = func() protocol.Time { return y.now }, new(atomic.Int64)
	return y
}

// A wayToYard is one caller's network.
type wayToYard struct {
	services
	yard   *yard
	caller *Caller
}

func (w *wayToYard) Send(_ protocol.Peer, m protocol.Message) {
	y, tag, place := w.yard, m.(protocol.Request).Tag, new(Place)
	answer := func(reply []byte) func() {
		return func() {
			place.Leave(true)
			w.caller.Receive(y.now, 0, protocol.Response{Tag: tag, Service: "yard", Body: reply})
		}
	}
	if y.entered[tag] {
		return
	}
	if y.entered[tag] = y.Take(place, Key{Service: "yard"}, true); y.entered[tag] {
		y.queue = append(y.queue, answer(Reply{}.Encode()))
	} else {
		y.refusals = append(y.refusals, answer(Failed(WhyNoRoom("yard"))))
	}
}

// For ten seconds a hundred clients offer four times what the service can do, and then half of it.
func TestManyClientsShareAServicesLimit(t *testing.T) {
	const burst = 10 * time.Second
	for _, kind := range []Kind{Step, Reserve} {
		y := newYard()
		var callers []*Caller
		for range 100 {
			w := &wayToYard{yard: y}
			w.caller = NewCaller(client.New(3, w, func([]protocol.Epoch) {}), w)
			w.caller.SetEpochs([]protocol.Epoch{{}})
			callers = append(callers, w.caller)
		}
		var offered, done, refusals int
		var slowestFailure, lastFailure time.Duration
		for ms := 1; y.now < burst+2*flow.LockTime; ms++ {
			y.now += time.Millisecond
			calls := ms % 2
			if y.now < burst {
				calls = 4
			}
			for range calls {
				began := y.now
				o := &Outgoing{Service: "yard", MaxWait: Lease, Request: Request{Kind: kind, First: true}, Done: func(r Reply) {
					if r.Failure != nil {
						slowestFailure, lastFailure = max(slowestFailure, y.now-began), y.now
					} else if y.now < burst {
						done++
					}
				}}
				offered++
				o.Encode(uint64(offered))
				callers[offered%len(callers)].Call(y.now, o)
			}
			next := min(len(y.queue), 1)
			answers := slices.Concat(y.refusals, y.queue[:next])
			refusals, y.refusals, y.queue = refusals+len(y.refusals), nil, y.queue[next:]
			for _, answer := range answers {
				answer()
			}
			for i := ms % 10; i < len(callers); i += 10 {
				callers[i].Tick(y.now)
			}
		}
		if done < 9500 || refusals > done || slowestFailure > flow.OutageAfter+2*mostWait || lastFailure > burst+flow.LockTime {
			t.Errorf("kind %d: of 10,000 that the service can do, %d were done, and it refused %d. A failure took %v, and the last came at %v",
				kind, done, refusals, slowestFailure, lastFailure)
		}
	}
}

// Each of 400 tries a second waits two seconds for its own function, which is no sign of an overload.
func TestSlowClientsDoNotMakeAServiceSeemFull(t *testing.T) {
	y := newYard()
	y.Queueing.Store(int64(time.Millisecond))
	var open []*Place
	for y.now < 20*time.Second {
		y.now += time.Second / 400
		place := new(Place)
		if !y.Take(place, Key{Service: "yard"}, true) {
			t.Fatalf("a try was refused at %v, with %d open", y.now, len(open))
		}
		place.Rest()
		if open = append(open, place); len(open) > 800 {
			open[0].Leave(true)
			open = open[1:]
		}
	}
}

// offer has 250 tries come in each second, for 30 s. A try that finds room ends when the function says, or with its lease.
// It counts, from a given time on, those that were refused, and those that were prepared.
func (y *yard) offer(from protocol.Time, endsAt func(n int) protocol.Time) (refused, prepared int) {
	ends := map[protocol.Time][]func(){}
	for n := 1; y.now < 30*time.Second; n++ {
		y.now += 4 * time.Millisecond
		for _, end := range ends[y.now] {
			end()
		}
		place, counts := new(Place), y.now >= from
		if !y.Take(place, Key{Service: "yard"}, true) {
			if counts {
				refused++
			}
			continue
		}
		leaseEnds := y.now + Lease
		at := min(endsAt(n), leaseEnds)
		ends[at] = append(ends[at], func() { place.Leave(at < leaseEnds && n*7/3%10 >= y.declines) })
		if y.restsFrom != 0 && y.now >= y.restsFrom {
			place.Rest()
		}
		if counts && at < leaseEnds {
			prepared++
		}
	}
	return refused, prepared
}

func TestAServiceThatKeepsUpRefusesNothing(t *testing.T) {
	for name, took := range map[string]func(n int) time.Duration{
		"a few calls are quick, and the rest slow": func(n int) time.Duration { return max(time.Duration(min(n%50, 1))*time.Second, 4*time.Millisecond) },
		"twenty calls hang in every four seconds":  func(n int) time.Duration { return max(time.Duration(20-n%1000)*time.Hour, 300*time.Millisecond) },
	} {
		y := newYard()
		if refused, _ := y.offer(0, func(n int) protocol.Time { return y.now + took(n) }); refused > 0 {
			t.Errorf("%s, and %d were refused", name, refused)
		}
	}
}

// The service does 50 a second, in order, and spends that time even on work whose lease has ended.
func TestAVerySlowServiceGetsOnlyWhatItCanFinish(t *testing.T) {
	y, freeAt := newYard(), protocol.Time(0)
	_, prepared := y.offer(10*time.Second, func(int) protocol.Time {
		freeAt = min(max(freeAt, y.now)+20*time.Millisecond, y.now+Lease)
		return freeAt
	})
	if prepared < 950 {
		t.Errorf("of the 1,000 that it could do in the last 20 s, it prepared %d", prepared)
	}
}

// The handler takes a second, and what it depends on stalls once, until the tenth second.
func TestASlowServiceRefusesNothingFiveSecondsAfterAStall(t *testing.T) {
	const over = 10 * time.Second
	play := func(t *testing.T, stall time.Duration) {
		y := newYard()
		if refused, _ := y.offer(over+flow.LockTime, func(int) protocol.Time {
			if ends := y.now + time.Second; ends < over-stall || ends > over {
				return ends
			}
			return over
		}); refused > 0 {
			t.Errorf("%d were refused", refused)
		}
	}
	t.Run("control, the stall is short", func(t *testing.T) { play(t, 2*time.Second) })
	t.Run("it outlasts a lease", func(t *testing.T) { play(t, 3500*time.Millisecond) })
	t.Run("it outlasts the backlog", func(t *testing.T) { play(t, 5*time.Second) })
	t.Run("it outlasts two leases", func(t *testing.T) { play(t, 7*time.Second) })
}

// The service does 125 a second, and stalls from the first second to the seventh. Later it keeps up, but each try stays open for long.
func TestAnOverloadDoesNotSustainItself(t *testing.T) {
	const over = 7 * time.Second
	for name, c := range map[string]struct {
		slowFrom, stay time.Duration
		rests          bool
		declines       int
	}{
		"its client goes on to a slow service": {slowFrom: over, stay: 2 * time.Second, rests: true},
		"most of the work is declined":         {slowFrom: over, stay: time.Second, declines: 8},
		"a queue gives way to slow handlers":   {slowFrom: over + 4*time.Second, stay: 800 * time.Millisecond},
	} {
		y, freeAt := newYard(), protocol.Time(0)
		if y.declines = c.declines; c.rests {
			y.restsFrom = c.slowFrom
		}
		if refused, _ := y.offer(28*time.Second, func(int) protocol.Time {
			switch {
			case y.now >= c.slowFrom:
				return y.now + c.stay
			case y.now >= time.Second && y.now < over:
				return protocol.Never
			}
			freeAt = max(freeAt, y.now) + 8*time.Millisecond
			return freeAt
		}); refused > 0 {
			t.Errorf("%s, and %d were refused twenty seconds after the stall", name, refused)
		}
	}
}

// A keyed call can wait at its client's gate, then to reserve its key, and then to ask about it.
func TestATrysWaitsForRoomShareOneSecond(t *testing.T) {
	y := newYard()
	y.Bar([]string{""})
	w := &wayToYard{yard: y}
	w.caller = NewCaller(client.New(3, w, func([]protocol.Epoch) {}), w)
	w.caller.SetEpochs([]protocol.Epoch{{}})
	y.now = 900 * time.Millisecond // at the gate
	failed := false
	o := &Outgoing{Service: "yard", MaxWait: Lease, Waited: y.now, Request: Request{Kind: Reserve, First: true}, Done: func(r Reply) { failed = r.Failure != nil }}
	o.Encode(1)
	for w.caller.Call(y.now, o); y.now < flow.OutageAfter+serviceWait+mostWait; y.now += time.Millisecond {
		for _, refuse := range y.refusals {
			refuse()
		}
		y.refusals = nil
		w.caller.Tick(y.now)
	}
	if !failed {
		t.Errorf("it still waits after %v", y.now)
	}
}
