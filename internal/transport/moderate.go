package transport

import "time"

// A machine that runs hundreds of participants can spend all its CPU on waking them. Queues then
// grow until the participants happen to find several packets at each wake-up, which takes a hundred
// milliseconds or more. It is far cheaper to batch on purpose. So a participant with enough traffic
// reads its socket at intervals, and packets wake nobody, while two things are true: its machine has
// about as many threads to run as CPUs, and its round trips show a queue. Either alone may have a cause that
// batching would not cure. journal/moderation.md has the measurements.

const (
	moderationWindow = 100 * time.Millisecond

	// The interval tends to this multiple of the queueing beyond what an idle system shows.
	intervalPerQueueing = 8
	idleQueueing        = time.Millisecond
	maxReadInterval     = 12 * time.Millisecond

	// Threads wait for a CPU well before there is one runnable thread for each.
	busyDemand = 0.75
)

// A moderator chooses how often a Loop reads its socket. The zero value reads it in every turn.
type moderator struct {
	demand   func() float64       // runnable threads for each CPU, at this instant
	queueing func() time.Duration // in the Loop's round trips

	interval time.Duration // between reads, or 0
	readAt   time.Duration // the earliest for the next

	began      time.Duration // this window
	packets    int           // read in it
	meanDemand float64
	wanted     time.Duration // the interval, if there is enough traffic
}

// noteRead follows a read that emptied the socket.
func (m *moderator) noteRead(now time.Duration, packets int) {
	m.packets += packets
	if window := now - m.began; window >= moderationWindow && m.demand != nil {
		m.adjust(window / time.Duration(max(m.packets, 1)))
		m.began, m.packets = now, 0
	}
	m.readAt = now + m.interval
}

// adjust sets the interval, given the mean gap between packets.
func (m *moderator) adjust(gap time.Duration) {
	var target time.Duration
	// A packet waits half an interval for us, which is no sign of a queue.
	if excess := m.queueing() - m.interval/2 - idleQueueing; excess > 0 && gap < maxReadInterval {
		if m.meanDemand += (m.demand() - m.meanDemand) / 4; m.meanDemand >= busyDemand {
			target = intervalPerQueueing * excess
		}
	}
	m.wanted = min(m.wanted+(target-m.wanted)/8, maxReadInterval)
	if m.interval = m.wanted; m.interval <= gap {
		m.interval = 0 // it would wake us more often than the packets do
	}
}

// queueing is how much longer than their least the round trips to the peers that answer are, on average.
func (e *Endpoint) queueing() time.Duration {
	var sum, count time.Duration
	for _, s := range e.timers {
		if s.rtt.measured && !s.suspect {
			sum, count = sum+s.rtt.smoothed-s.rtt.lowest(), count+1
		}
	}
	return sum / max(count, 1)
}
