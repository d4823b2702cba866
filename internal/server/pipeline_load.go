package server

import "time"

const (
	loadWindow = 50 * time.Millisecond

	// The pipeline splits once its work takes the first of these shares of one thread, and is joined again
	// below the second. Splitting adds work of its own, so it does not flap.
	splitAbove, joinBelow = 0.9, 0.7

	// With fewer threads than this, the two halves would only take turns with the senders and the log.
	leastThreadsToSplit = 4
)

// A loadMeter decides when the state machine has a thread of its own.
type loadMeter struct {
	threads       int           // that may run at once
	began, worked time.Duration // at the start of this window
	split         bool
}

// wantSplit takes the time for which both halves have worked, in all.
func (m *loadMeter) wantSplit(now, worked time.Duration) bool {
	if window := now - m.began; window >= loadWindow {
		share := float64(worked-m.worked) / float64(window)
		m.split = (share > splitAbove || m.split && share > joinBelow) && m.threads >= leastThreadsToSplit
		m.began, m.worked = now, worked
	}
	return m.split
}
