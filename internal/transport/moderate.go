package transport

import "time"

// A machine that runs hundreds of participants can spend all its CPU on waking them. Queues then
// grow until the participants happen to find several packets at each wake-up, which takes a hundred
// milliseconds or more. It is far cheaper to batch on purpose. So while its machine is short of CPU,
// a participant with enough traffic reads its socket at intervals, and packets wake nobody. With CPU
// to spare it answers each packet at once. journal/moderation.md has the measurements.

const (
	// The interval grows from 0 to its maximum as the pressure goes from the threshold to 1.
	pressureThreshold = 0.2
	maxReadInterval   = 8 * time.Millisecond

	moderationWindow = 100 * time.Millisecond
)

// A moderator chooses how often a Loop reads its socket.
type moderator struct {
	// stalled returns how long, in all, threads on this machine have waited for a CPU. It is nil
	// where the system does not say.
	stalled func() time.Duration

	interval time.Duration // between reads, or 0
	readAt   time.Duration // the earliest for the next

	began     time.Duration // this window
	packets   int           // read in it
	sampledAt time.Duration
	sample    time.Duration // of stalled
	pressure  float64       // the share of the time in which some thread waited
}

// noteRead follows a read that emptied the socket.
func (m *moderator) noteRead(now time.Duration, packets int) {
	m.packets += packets
	if window := now - m.began; window >= moderationWindow {
		m.interval = m.choose(now, window/time.Duration(max(m.packets, 1)))
		m.began, m.packets = now, 0
	}
	m.readAt = now + m.interval
}

// choose returns the interval for packets that come so far apart. It is 0 unless that saves wake-ups.
func (m *moderator) choose(now, gap time.Duration) time.Duration {
	if m.stalled == nil || gap >= maxReadInterval {
		return 0
	}
	sample := m.stalled()
	if m.sampledAt != 0 {
		m.pressure += (float64(sample-m.sample)/float64(now-m.sampledAt) - m.pressure) / 2
	}
	m.sample, m.sampledAt = sample, now
	excess := min((m.pressure-pressureThreshold)/(1-pressureThreshold), 1)
	if interval := time.Duration(excess * float64(maxReadInterval)); interval > gap {
		return interval
	}
	return 0
}
