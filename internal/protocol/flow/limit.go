package flow

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Limit bounds the work in flight through a client, a coordinator or a service, and shares it out
// by credential. journal/overload.md explains the whole design.
//
// An answer is late if it took MaxQueueTime longer than it would have with no queue. Each round, one
// prompt answer shows that there is room, and the limit rises. If only late ones come for a while,
// the queue is a standing one (Nichols and Jacobson, 2012), and the limit is cut.
type Limit struct {
	Pool     // the work in flight
	Max      int
	Strict   bool // work is being refused anyway, so queues may take only a third of MaxQueueTime
	Crowded  bool // its owner is one of hundreds, whose floors would add up to an overload
	resting  int
	unloaded time.Duration // how long an answer takes with no queue
	cutAt    protocol.Time // a cut shows only in requests made after it, so earlier ones are not timed

	quicker      []time.Duration // the latest answers that took less than unloaded
	sinceQuicker int             // the other answers since the last of those

	// A limit needs many rounds to recover from time-outs, and slow work has long rounds. So the first prompt answer
	// restores what was in flight with no queue before them. If that is now too much, it is not tried again.
	proven   int
	timedOut bool

	// This round, which lasts for one answer to fill the limit and for another to show the effect.
	beganAt    protocol.Time
	peak       int           // the most of the limit that was in use
	lateSince  protocol.Time // 0 if no answer has been late
	turnedAway bool
	answers    int
	sum        time.Duration

	fullSince protocol.Time // 0 once a round has ended promptly with nothing turned away
}

// NewLimit returns a limit that starts at resting, and returns there while answers are prompt.
func NewLimit(resting int) Limit { return Limit{Max: resting, resting: resting} }

// Admits reports whether an account that has part of the work in flight may add one more. behind is
// how long the link that would carry it has been queueing, which shows before any answer is late.
func (l *Limit) Admits(now protocol.Time, part int, behind time.Duration) bool {
	limit := l.Max
	if behind >= CongestedAfter {
		// The limit comes down too, or all that has waited meanwhile would flood in when the link clears.
		limit, l.Max = l.floor(), max(min(l.Max, l.Total), l.floor())
	}
	if l.Fits(part, 1, limit) {
		return true
	}
	if l.turnedAway = true; l.fullSince == 0 {
		l.fullSince = now
	}
	return false
}

// AdmitsBegun is Admits for work that may hold locks already. That is not shed under overload. But
// anybody can claim that their work has begun, so it has a bound too. That leaves room for all that a
// stalled peer had admitted, and for what was still queued on the way to it.
func (l *Limit) AdmitsBegun(part int) bool { return l.Fits(part, 1, max(2*l.Max, 4*l.resting)) }

// RetryAfter is how long what was turned away should wait. The longer that a limit has been full, the
// longer it is likely to stay so.
func (l *Limit) RetryAfter(now protocol.Time) time.Duration {
	if l.fullSince == 0 {
		return RetryAfterPause
	}
	return min(max(now-l.fullSince, RetryAfterPause), OutageAfter)
}

// Add changes an account's part of the work in flight.
func (l *Limit) Add(part *int, n int) {
	l.Pool.Add(part, n)
	l.peak = min(max(l.peak, l.Total), l.Max)
}

// SentBack says that one request in flight found no room further on. Nothing takes its place, or is
// added to the rest, until the next prompt answer.
func (l *Limit) SentBack() { l.Max = max(min(l.Max, l.Total-1), l.floor()) }

// Answered takes the time that a request spent in the bottleneck that this limit protects. Time that it
// spent waiting for something else must be left out, or one stuck service would hold back all the others.
func (l *Limit) Answered(now, askedAt protocol.Time, took time.Duration) {
	if askedAt < l.cutAt {
		return
	}
	l.learnUnloaded(took)
	l.answers, l.sum = l.answers+1, l.sum+took
	if took > l.allowed() {
		l.late(now, took, min(leastWhenLate, l.Max))
		return
	}
	if l.timedOut {
		l.Max, l.proven, l.timedOut = max(l.Max, l.proven), 0, false
	}
	if l.lateSince = 0; now < l.beganAt+max(2*took, minRound) {
		return
	}
	if !l.turnedAway {
		l.fullSince = 0
	}
	// By Little's law, so many times the work would take all the time that is allowed. But a queue that
	// has just drained says nothing of how much it will take to fill it, so the rise is spread out too.
	mean := max(l.sum/time.Duration(l.answers), 1)
	if l.proven = 0; l.unloaded >= MaxQueueTime && mean <= l.unloaded*9/8 {
		l.proven = min(l.Total*5/4, l.Max)
	}
	times := min(max(float64(l.allowed())/float64(mean), 1.125), 1+float64(now-l.beganAt)/float64(MaxQueueTime), 2)
	l.set(now, min(max(int(float64(l.Max)*times), l.Max+1), max(2*l.peak, l.resting)))
}

// Resumed is Answered for a request whose work may have begun earlier, for somebody else. If that is quick, it
// does not show that the work has become quicker.
func (l *Limit) Resumed(now, askedAt protocol.Time, took time.Duration) {
	l.Answered(now, askedAt, max(took, l.unloaded))
}

// learnUnloaded keeps track of how long an answer takes with no queue. If slow work were judged by one quick
// answer, all the rest would be late and the limit would collapse. So it takes several, close together.
func (l *Limit) learnUnloaded(took time.Duration) {
	switch {
	case took < l.unloaded:
		if l.unloaded <= MaxQueueTime/3 { // such work is never late, whatever we take for quick
			l.unloaded = took
			return
		}
		l.quicker = append(l.quicker, took)
		if l.sinceQuicker = 0; len(l.quicker) == quickerAnswers {
			slices.Sort(l.quicker)
			l.unloaded, l.quicker = l.quicker[quickerAnswers/2], l.quicker[:0]
		}
		return
	case l.peak <= leastWhenLate && (l.unloaded == 0 || took > l.allowed()):
		l.unloaded, l.quicker = took, l.quicker[:0] // with so little in flight, a late answer means that it has become slower
	}
	if l.sinceQuicker++; l.sinceQuicker >= quickerAnswers {
		l.quicker = l.quicker[:0]
	}
}

// TimedOut says that a request was awaited in vain, or was turned away only after a long wait.
func (l *Limit) TimedOut(now, askedAt protocol.Time) {
	if askedAt >= l.cutAt {
		l.late(now, now-askedAt, LeastInFlight)
		l.timedOut = l.timedOut || l.cutAt == now
	}
}

func (l *Limit) floor() int {
	if l.Crowded {
		return leastInCrowd
	}
	return LeastInFlight
}

func (l *Limit) allowed() time.Duration {
	if l.Strict {
		return l.unloaded*3/2 + MaxQueueTime/3
	}
	return l.unloaded*3/2 + MaxQueueTime
}

func (l *Limit) late(now protocol.Time, took time.Duration, floor int) {
	if l.lateSince == 0 {
		l.lateSince = now
	} else if now >= l.lateSince+lateFor {
		l.cutAt = now // the cut aims a little below the time that is allowed
		l.set(now, max(int(float64(min(l.peak, l.Max))*min(float64(l.allowed())/float64(took), 1)*7/8), floor))
	}
}

// set begins a round.
func (l *Limit) set(now protocol.Time, limit int) {
	l.Max = min(max(limit, l.floor()), maxLimit)
	l.beganAt, l.peak, l.lateSince, l.turnedAway = now, min(l.Total, l.Max), 0, false
	l.answers, l.sum = 0, 0
}
