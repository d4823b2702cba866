package transport

import "time"

// ownStalls tells a pause of this process from a lasting shortage of CPU. After a pause, whatever was
// unacknowledged is as old as the pause, although nothing is overloaded. But a stall that follows soon
// after another does mean that the process cannot keep up.
type ownStalls struct {
	flushDue      time.Duration // what Flush last returned
	pauseEnded    time.Duration
	repeatedUntil time.Duration // a stall that ends before then is not a pause
}

func (o *ownStalls) stalled(now time.Duration) bool { return !noStall && now-stallAfter >= o.flushDue }

// resumedAt is when the last pause ended. It need not wait for a Flush, since the packets that
// arrived during a pause are handled before the next one.
func (o *ownStalls) resumedAt(now time.Duration) time.Duration {
	if o.stalled(now) && now >= o.repeatedUntil {
		return now
	}
	return o.pauseEnded
}

// note is called as each Flush begins.
func (o *ownStalls) note(now time.Duration) {
	if o.stalled(now) {
		o.pauseEnded, o.repeatedUntil = o.resumedAt(now), now+suspicionMemory
	}
}
