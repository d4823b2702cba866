package child

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/transport/alarm"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/load"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// A server's goroutine is woken by its own request, and goes on to commit. A load generator that handed each booking to
// another goroutine would wake a second thread for it, which would count as the system's cost. So several callers, each
// with an alarm, take turns to wait for the next arrival. The one that is woken sets another's alarm, and then books.

const (
	// maxInFlight bounds a client's memory. Bookings that arrive beyond it count as refused.
	maxInFlight = 1 << 16
	// maxCallers bounds the alarms, each of which is an open file.
	maxCallers = 256
	// maxIdle is how many workers, their stacks already grown, are kept for bookings that no caller is free for.
	maxIdle = 512
	// minSleep makes a busy client take up several arrivals for the price of one wake-up. The
	// lateness that it causes counts against the system, as part of the wait.
	minSleep = 100 * time.Microsecond
	// Bookings that arrive within sharedDeadline after another have its deadline, which spares a timer for each.
	sharedDeadline = 20 * time.Millisecond
)

// A generator takes up each booking when it is due.
type generator struct {
	*booker
	handed      chan *job
	idleWorkers atomic.Int32

	mu      sync.Mutex
	stream  *load.Stream
	waiting *caller // for the next arrival; nil once the load has stopped
	idle    []*caller
	callers int
	arrived []*job

	patience   context.Context
	patienceAt time.Duration // when that was made
}

// A caller lasts as long as the process, since its alarm cannot be closed while it books.
type caller struct{ alarm *alarm.Alarm }

// generate runs until ctx ends.
func (b *booker) generate(ctx context.Context) {
	g := &generator{booker: b, handed: make(chan *job)}
	g.mu.Lock()
	g.stream = load.NewStream(b.setup.Scenario, b.plan, b.spec.Process, max(b.now(), -scenario.WarmUp))
	g.waiting = g.freeCaller()
	g.waiting.alarm.Set(0)
	g.mu.Unlock()
	<-ctx.Done()
	g.mu.Lock()
	g.waiting = nil
	g.mu.Unlock()
}

// freeCaller returns nil if all that there may be are booking.
func (g *generator) freeCaller() *caller {
	if last := len(g.idle) - 1; last >= 0 {
		c := g.idle[last]
		g.idle = g.idle[:last]
		return c
	}
	if g.callers == maxCallers {
		return nil
	}
	g.callers++
	c := new(caller)
	var err error
	c.alarm, err = alarm.New(func() { g.ring(c) })
	must(err)
	return c
}

func (g *generator) ring(c *caller) {
	if j := g.takeUp(c); j != nil {
		g.commit(j)
		g.mu.Lock()
		g.idle = append(g.idle, c)
		g.mu.Unlock()
	}
}

// takeUp starts the bookings that are due. If it leaves one to the caller, another is waiting in its place.
func (g *generator) takeUp(c *caller) (own *job) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting != c { // an alarm may ring without cause
		return nil
	}
	now := g.now()
	next := g.stream.Due(now, g.arrive)
	for i, j := range g.arrived {
		if g.setup.Scenario.Load.Call == scenario.CallGo {
			g.submit(j)
		} else if i == len(g.arrived)-1 && g.relieve() {
			own = j
		} else {
			g.handOver(j)
		}
	}
	clear(g.arrived)
	if g.arrived = g.arrived[:0]; next != scenario.Forever {
		g.waiting.alarm.Set(max(next, now+minSleep) - g.now())
	}
	return own
}

// relieve has another caller wait for the next arrival, if any is free.
func (g *generator) relieve() bool {
	c := g.freeCaller()
	if c != nil {
		g.waiting = c
	}
	return c != nil
}

func (g *generator) arrive(due time.Duration, booking load.Booking) {
	key := g.drawKey(due, booking.Services)
	record := g.recorder.Arrive(g.origin.Add(due), booking.Services, booking.Traits)
	if g.busy.Load() >= maxInFlight {
		g.recorder.End(record, history.ResultRefused)
		return
	}
	g.busy.Add(1)
	if now := g.now(); g.patience == nil || now >= g.patienceAt+sharedDeadline {
		var expire context.CancelFunc
		g.patience, expire = context.WithTimeout(context.Background(), Patience)
		g.patienceAt, _ = now, expire // its deadline frees it
	}
	g.arrived = append(g.arrived, &job{Context: g.patience, Booking: booking, record: record, key: key})
}

func (g *generator) handOver(j *job) {
	select {
	case g.handed <- j:
	default:
		go g.work(j)
	}
}

func (g *generator) work(j *job) {
	for {
		g.commit(j)
		if g.idleWorkers.Add(1) > maxIdle {
			g.idleWorkers.Add(-1)
			return
		}
		j = <-g.handed
		g.idleWorkers.Add(-1)
	}
}
