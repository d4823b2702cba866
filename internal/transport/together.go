package transport

import (
	"github.com/keelwright/keelwright/internal/knob"
	"sync/atomic"
	"time"
)

// Each shard that waits for its own packets and timers pays for its own wake-ups. That is a waste when there is enough news
// for polling, but little enough work for one thread. The first shard then polls for all of them, and takes their turns.
// journal/link-shards.md has the measurements.
const (
	togetherWindow = 20 * time.Millisecond

	// They come together when their turns take less than the first of these percentages of a thread, and part above the second.
	// The same work takes less together, so they do not flap.
	togetherBelow, apartAbove = 60, 70
)

// together is a Port's choice between the two.
type together struct {
	on             atomic.Bool
	events, worked atomic.Int64  // in this window
	began          time.Duration // of the window; only the first shard uses it
}

// pollOthers takes a turn for each of the other shards, if this is the first and they are together. With onlyWithNews
// it is for those that have been given something to send since.
func (l *Loop) pollOthers(onlyWithNews bool) {
	if e := l.endpoint; e.cfg.Listen && e.shard == 0 && e.port.together.on.Load() {
		e.port.turnOthers(onlyWithNews)
	}
}

func (p *Port) turnOthers(onlyWithNews bool) {
	for i := 1; i < p.Shards(); i++ {
		other := p.loops[i].Load()
		if other == nil {
			continue // it has yet to start
		}
		if other.mu.Lock(); other.news || !onlyWithNews {
			other.takeTurns(1, false)
		} else {
			other.mu.Unlock()
		}
	}
}

// paceTogether counts a turn, and overrules the Loop's own pace while the shards are together.
func (l *Loop) paceTogether(began, now time.Duration, events int, next time.Duration, how waitMode) (time.Duration, waitMode) {
	p, first := l.endpoint.port, l.endpoint.shard == 0
	if !l.pace.maySleep || p.Shards() == 1 {
		return next, how
	}
	t, interval := &p.together, pollInterval+l.pace.stretch
	on := t.on.Load()
	if t.events.Add(int64(events)); first || !on { // or else this turn is part of the first shard's
		t.worked.Add(int64(now - began))
	}
	if first {
		was := on
		if on = t.review(now, interval); was && !on {
			p.turnOthers(false) // so that each listens for itself again
		}
	}
	switch {
	case !on:
		return next, how
	case first:
		return began + interval, sleeping
	}
	// The alarm is only for a first shard that is held up. It is rounded, so that it is seldom set.
	return (now + 2*togetherWindow).Truncate(togetherWindow), awaitingAlarm
}

// review reports whether the shards are together, given how often they would then be polled.
func (t *together) review(now, interval time.Duration) bool {
	window := now - t.began
	if window >= togetherWindow {
		percent := 100 * time.Duration(t.worked.Swap(0)) / window
		worthPolling := time.Duration(t.events.Swap(0))*interval >= window
		t.on.Store(!knob.APART.On() && worthPolling && (percent < togetherBelow || percent < apartAbove && t.on.Load()))
		t.began = now
	}
	return t.on.Load()
}
