package steps

import (
	"math"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

const (
	// A service may have open what it prepares in usualHorizon, beside restingTries. Under overload the horizon is at least leastHorizon.
	usualHorizon, leastHorizon = 1250 * time.Millisecond, 2 * flow.MaxQueueTime

	// Work that fails after overrunAfter has run out of time. Each adds overrunWeight to a score, and each piece that is prepared
	// takes one off. A score of overloadScore shows an overload if they have gone on for overloadAfter. After a stall they come all at once.
	overrunAfter                 = Lease - 2*flow.MaxQueueTime
	overrunWeight, overloadScore = 4, 64
	overloadAfter                = 2 * flow.MaxQueueTime

	// It was only a stall if nothing was prepared meanwhile, and one in stallShare of the backlog then is, in good time.
	// In a queue, each would have waited as long as those before it.
	stallShare = 8
)

// A capacity says how much work a service may have open: a fixed amount, and what it gets through in a short time.
//
// It is no [flow.Limit], because a slow handler says nothing of a queue: one service may have quick and slow ones. Only
// queues on the way, and work that keeps running out of time, show an overload.
type capacity struct {
	recent   float64 // the work that was done lately, which fades over the horizon
	recentAt protocol.Time
	queued   median // how long work waits on the way

	overruns      int // the score
	overrunsSince protocol.Time
	preparedAt    protocol.Time
	doubts        int // so much more of the backlog must be prepared in good time to show a stall; 0 if none can

	overloadedAt, refusedAt protocol.Time // the first is 0 unless there is an overload
	alone                   time.Duration // the longest that work has taken since then, if it found few others

	// What recent was before the overload is allowed again for a lease, once work is prepared again. After a stall, that
	// spares a service with slow handlers many rounds of growth. After a real overload, it is a queue of usualHorizon.
	proven      float64
	provenUntil protocol.Time

	// Work that takes longer than the horizon keeps the limit from growing. It may be in a queue, or the handlers may have
	// become slower than alone says. So a room that is full is drained now and then, until some work finds few others.
	drainedAt protocol.Time
	draining  bool
}

func (c *capacity) limit(now protocol.Time) int {
	if now >= c.refusedAt+flow.LockTime {
		c.overloadedAt = 0
	}
	fixed := restingTries
	if c.overloadedAt != 0 {
		fixed = flow.LeastInFlight
	}
	if c.fade(now); time.Duration(c.queued) > flow.MaxQueueTime || c.draining && c.overloadedAt != 0 {
		return fixed
	}
	if now < c.provenUntil {
		return fixed + int(max(c.recent, c.proven))
	}
	return fixed + int(c.recent)
}

func (c *capacity) horizon() time.Duration {
	if c.overloadedAt != 0 {
		return max(leastHorizon, c.alone*3/2)
	}
	return usualHorizon
}

func (c *capacity) fade(now protocol.Time) {
	c.recent, c.recentAt = c.recent*math.Exp(float64(c.recentAt-now)/float64(c.horizon())), now
}

// credit is what a piece of work adds to recent. Work keeps its place while it waits for its client, which burdens nobody, so it
// earns more than that place back. Work that is turned down may have been quick for that reason, so it earns no more than it took.
func (c *capacity) credit(e ending) float64 {
	own, horizon := 1.0, float64(c.horizon())
	if !e.prepared {
		own = min(2*float64(e.took)/horizon, 1)
	}
	return own + 2*float64(e.idle)/horizon
}

// An ending is what became of one piece of work.
type ending struct {
	began         protocol.Time
	took, queued  time.Duration // without the time that its client spent, and the part of that on the way
	idle          time.Duration // the time that its client spent
	prepared, few bool          // it found few others
	others        int           // that are still open
}

func (c *capacity) ended(now protocol.Time, e ending) {
	switch c.fade(now); {
	case e.began < c.overloadedAt: // it belongs to the backlog
		if c.doubts > 0 && e.prepared && e.took < overrunAfter && e.queued <= flow.MaxQueueTime {
			if c.doubts--; c.doubts == 0 {
				c.overloadedAt = 0
			}
		}
	case e.prepared:
		c.recent, c.overruns, c.preparedAt = c.recent+c.credit(e), max(c.overruns-1, 0), now
		if c.provenUntil == 0 {
			c.provenUntil = now + Lease
		} else if now >= c.provenUntil {
			c.proven = c.recent
		}
		if c.overloadedAt != 0 && !e.few && e.took > c.horizon() && now < c.refusedAt+flow.MaxQueueTime && now >= max(c.drainedAt+flow.LockTime, c.provenUntil) {
			c.draining, c.drainedAt = true, now
		}
		if c.queued.observe(max(e.queued, time.Millisecond)); e.few {
			c.alone = max(c.alone, e.took)
		}
	case e.took < overrunAfter:
		if e.took+e.idle < Lease { // or else its client has gone
			if c.recent += c.credit(e); e.few {
				c.alone = max(c.alone, e.took)
			}
		}
	default:
		if c.overruns == 0 || now >= c.overrunsSince+2*flow.LockTime {
			c.overruns, c.overrunsSince = 0, now
		}
		if c.overruns += overrunWeight; c.overruns >= overloadScore && now >= c.overrunsSince+overloadAfter {
			stalled, proven := c.preparedAt < c.overrunsSince, c.proven
			if *c = (capacity{recentAt: now, overloadedAt: now, refusedAt: now}); stalled {
				c.doubts, c.proven = max(flow.LeastInFlight, e.others/stallShare), proven
			}
		}
	}
}
