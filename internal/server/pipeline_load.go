package server

import (
	"time"

	"github.com/keelwright/keelwright/internal/transport/alarm"
)

// Nearly all of the state machine's time is cache misses, so a busy one is quicker if it stays on one thread. Its own
// goroutine then keeps it between rounds, and polls for news as a busy link does.
const (
	loadWindow = 20 * time.Millisecond

	// The machine is busy if it worked for this share of the last window. Below that, polling costs more than it saves.
	busyPercent = 35

	// With fewer threads than this, one that sleeps between polls would keep the link and the log waiting.
	leastThreadsToPoll = 4

	// Every transaction waits for a poll three times. A shorter interval is lost in the kernel's slack; see journal/the-last-milliseconds.md.
	machinePollInterval = 60 * time.Microsecond
	// After so many polls in vain it runs a round anyway, which finds out whether it is still busy.
	maxIdlePolls = 10
)

// A loadMeter tells whether the state machine is busy enough to poll.
type loadMeter struct {
	threads       int           // that may run at once
	began, worked time.Duration // at the start of this window
	wasBusy       bool
}

// busy takes the time for which the machine has worked, in all.
func (m *loadMeter) busy(now, worked time.Duration) bool {
	if window := now - m.began; window >= loadWindow {
		m.wasBusy = worked-m.worked >= window*busyPercent/100
		m.began, m.worked = now, worked
	}
	return m.wasBusy && alarm.CanSleep && m.threads >= leastThreadsToPoll
}
