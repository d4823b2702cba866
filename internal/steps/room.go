package steps

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/fewmap"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

const (
	// A try that has work elsewhere may exceed a limit so many times, since to refuse it wastes that work.
	laterShare = 2

	// Between its calls, work waits for its client and in the queues on the way. Only the queues show an overload,
	// and they show in the round trip too. So that wait counts for at most so many times what they add to one.
	idleRoundTrips = 32
)

// Rooms bound the work that a replica has open, with a [capacity] for each service. Steps, joined calls and keys pass
// no coordinator until they hold locks, so this is the only limit that their clients share. They are safe for concurrent use.
type Rooms struct {
	Now      func() protocol.Time
	Queueing *atomic.Int64 // what queues add to a round trip to the acceptors

	mu        sync.Mutex
	barred    []string
	byService fewmap.Map[string, *room]
}

type room struct {
	capacity
	open     flow.Pool
	byClient fewmap.Map[string, int]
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
	few              bool
}

// Take gives some work a place, and reports whether there is room. first says that its try has no other work.
func (rs *Rooms) Take(p *Place, key Key, first bool) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r, now := rs.byService.Get(key.Service), rs.Now()
	if r == nil {
		r = new(room)
		rs.byService.Set(key.Service, r)
	}
	limit := r.limit(now)
	if !first && r.overloadedAt == 0 {
		limit *= laterShare
	}
	if slices.Contains(rs.barred, key.Client) {
		return false
	}
	if !r.open.Fits(r.byClient.Get(key.Client), 1, limit) {
		r.refusedAt = now
		return false
	}
	if p.rooms.Store(rs); !p.left.Load() {
		p.room, p.client, p.since, p.few = r, key.Client, now, r.open.Total < flow.LeastInFlight
		r.add(key.Client, +1)
		r.draining = r.draining && !p.few
	}
	return true
}

// Open is how much work has a place at a service.
func (rs *Rooms) Open(service string) int {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r := rs.byService.Get(service); r != nil {
		return r.open.Total
	}
	return 0
}

// Bar names the clients for which the store has no room, whatever their services have; see [participant.Participant.Crowding].
func (rs *Rooms) Bar(clients []string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.barred = clients
}

func (r *room) add(client string, n int) {
	has := r.byClient.Get(client)
	if r.open.Add(&has, n); has > 0 {
		r.byClient.Set(client, has)
	} else {
		r.byClient.Delete(client)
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

// Leave frees the place.
func (p *Place) Leave(prepared bool) {
	if p.left.Swap(true) {
		return
	}
	p.update(func(rs *Rooms, now protocol.Time) {
		queued := min(p.idle, idleRoundTrips*time.Duration(rs.Queueing.Load()))
		p.room.add(p.client, -1)
		p.room.ended(now, ending{p.since, now - p.since - p.idle + queued, queued, p.idle - queued, prepared, p.few, p.room.open.Total})
		p.room = nil
	})
}
