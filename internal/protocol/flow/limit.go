package flow

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Limit bounds the requests in flight to something whose capacity is unknown and changes. It
// tells slow from stuck by experiment, once a round trip. If the limit was reached and answers
// came no later than in the round before, there is room: it rises by half. If they came later,
// the extra requests only queued, and it halves. So something slow but healthy gets all that it
// is offered, something saturated is drained, and something stuck gets no more.
type Limit struct {
	InFlight   int
	Max        int
	least      int           // it never falls below this
	resting    int           // and returns to this while it is not reached
	latency    time.Duration // smoothed
	progressAt protocol.Time // of the last answer, or the request that ended an idle spell

	// This round. A change shows only in requests made after it, so earlier ones are not timed.
	beganAt  protocol.Time
	endsAt   protocol.Time // set by its first answer
	answers  int
	sum      time.Duration
	reached  bool
	timedOut bool
	previous time.Duration // the last round's mean
}

const (
	MinRound = 10 * time.Millisecond
	maxLimit = 1 << 14
)

func NewLimit(least, resting int) Limit { return Limit{Max: resting, least: least, resting: resting} }

// Allows reports whether one more request fits within some eighths of the limit.
func (l *Limit) Allows(eighths int) bool {
	ok := l.InFlight < l.Max*eighths/8
	l.reached = l.reached || !ok
	return ok
}

func (l *Limit) Begin(now protocol.Time) {
	if l.InFlight++; l.InFlight == 1 {
		l.progressAt = now
	}
}

// Abandon ends a request whose answer we have stopped waiting for.
func (l *Limit) Abandon(now protocol.Time, timedOut bool) {
	l.InFlight--
	l.timedOut = l.timedOut || timedOut
	l.adjust(now)
}

func (l *Limit) Answered(now protocol.Time, took time.Duration) {
	l.InFlight--
	l.latency += (took - l.latency) / 8
	if l.progressAt = now; now-took < l.beganAt {
		return
	}
	if l.answers, l.sum = l.answers+1, l.sum+took; l.answers == 1 {
		l.endsAt = now + min(max(took, MinRound), MaxBackOff)
	}
	l.adjust(now)
}

func (l *Limit) adjust(now protocol.Time) {
	if now < l.endsAt || l.answers == 0 && !l.timedOut {
		return
	}
	mean := l.sum / time.Duration(max(l.answers, 1))
	switch {
	case l.reached && (l.timedOut || mean > l.previous*9/8):
		l.Max = max(l.Max/2, l.least)
	case l.reached:
		l.Max = min(l.Max*3/2, maxLimit)
	case l.Max < l.resting:
		l.Max = min(l.Max*9/8, l.resting)
	case l.Max > 2*l.InFlight:
		l.Max = max(l.Max*7/8, l.resting)
	}
	l.beganAt, l.endsAt, l.previous = now, now+MaxBackOff, mean
	l.answers, l.sum, l.reached, l.timedOut = 0, 0, false, false
}

// Expected is how long an answer is likely to take. It rises as soon as answers stop, long before
// the first late one arrives.
func (l *Limit) Expected(now protocol.Time) time.Duration {
	if l.InFlight == 0 {
		return l.latency
	}
	return max(l.latency, now-l.progressAt)
}

const LeastPerService, RestingPerService = 32, 512

const LeastInFlight, RestingInFlight = 512, 1024

// SlowVote is the wait below which asking services in turn would cost more than it saves.
const SlowVote = 15 * time.Millisecond
