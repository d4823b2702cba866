package steps

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

const (
	// A try that has work elsewhere may exceed a limit so many times, since to refuse it wastes that work.
	laterShare = 2

	// Between its calls, work waits for its client and in the queues on the way. Only the queues show an overload,
	// and they show in the round trip too. So at most so many round trips of that wait are counted.
	idleRoundTrips = 32

	// Work that fails after overrunAfter has run out of time. Each adds overrunWeight to a score, and each piece that is prepared
	// takes one off. At distrustAt the limit has been far too high, and it stays wary until nothing has been refused for waryFor.
	overrunAfter              = Lease - 2*flow.MaxQueueTime
	overrunWeight, distrustAt = 4, 64
	waryFor                   = flow.LockTime
)

// Rooms bound the work that a replica has open, with a [flow.Limit] for each service. Steps, joined calls and keys pass
// no coordinator until they hold locks, so this is the only limit that their clients share. They are safe for concurrent use.
type Rooms struct {
	Now       func() protocol.Time
	RoundTrip *atomic.Int64 // to the acceptors

	mu        sync.Mutex
	byService map[string]*room
}

type room struct {
	limit     flow.Limit
	byClient  map[string]int
	overruns  int // the score
	troubleAt protocol.Time
}

// A Place is one piece of work's, in a room. The zero value has yet to be given one.
type Place struct {
	rooms atomic.Pointer[Rooms]
	left  atomic.Bool

	// The rooms' mutex guards these.
	room             *room // nil once it has left
	client           string
	since, idleSince protocol.Time
	idle             time.Duration
}

// Take gives some work a place, and reports whether there is room. first says that its try has no other work.
func (rs *Rooms) Take(p *Place, key Key, first bool) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.byService == nil {
		rs.byService = map[string]*room{}
	}
	r, now := rs.byService[key.Service], rs.Now()
	if r == nil {
		r = &room{limit: flow.NewLimit(restingTries), byClient: map[string]int{}}
		rs.byService[key.Service] = r
	}
	if has := r.byClient[key.Client]; !r.limit.Admits(now, has, 0) && (first || r.limit.Wary || !r.limit.Fits(has, 1, laterShare*r.limit.Max)) {
		r.troubleAt = now
		return false
	}
	if p.rooms.Store(rs); !p.left.Load() {
		p.room, p.client, p.since = r, key.Client, now
		r.add(key.Client, +1)
	}
	return true
}

func (r *room) add(client string, n int) {
	has := r.byClient[client]
	if r.limit.Add(&has, n); has > 0 {
		r.byClient[client] = has
	} else {
		delete(r.byClient, client)
	}
}

// update calls f under the mutex, if the place is taken.
func (p *Place) update(f func(rs *Rooms, now protocol.Time)) {
	rs := p.rooms.Load()
	if rs == nil {
		return
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if now := rs.Now(); p.room != nil {
		if p.idleSince != 0 {
			p.idle, p.idleSince = p.idle+now-p.idleSince, 0
		}
		f(rs, now)
	}
}

// Rest says that the work waits for its client.
func (p *Place) Rest() { p.update(func(_ *Rooms, now protocol.Time) { p.idleSince = now }) }

// Resume says that it no longer does.
func (p *Place) Resume() { p.update(func(*Rooms, protocol.Time) {}) }

// Leave frees the place. Work that is not to be prepared is timed only if it ran out of time, since a failure is often quick.
func (p *Place) Leave(prepared bool) {
	if p.left.Swap(true) {
		return
	}
	p.update(func(rs *Rooms, now protocol.Time) {
		took := now - p.since - max(p.idle-idleRoundTrips*time.Duration(rs.RoundTrip.Load()), 0)
		p.room.add(p.client, -1)
		p.room.ended(now, p.since, took, prepared)
		p.room = nil
	})
}

func (r *room) ended(now, since protocol.Time, took time.Duration, prepared bool) {
	r.limit.Wary = r.limit.Wary && now < r.troubleAt+waryFor
	if prepared {
		r.overruns = max(r.overruns-1, 0)
		r.limit.Answered(now, since, took)
	} else if took >= overrunAfter {
		if r.overruns += overrunWeight; r.overruns >= distrustAt {
			r.overruns, r.troubleAt = 0, now
			r.limit.Distrust()
		}
		if r.limit.Wary {
			r.limit.TimedOut(now, since)
		}
	}
}
