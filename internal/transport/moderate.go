package transport

import "time"

// A machine that runs hundreds of participants can spend all its CPU on waking them. Queues then
// grow until the participants happen to find several packets at each wake-up, which takes a hundred
// milliseconds or more. It is far cheaper to batch on purpose. So a participant with enough traffic
// reads its socket at intervals, and packets wake nobody, while two things are true: its machine has
// about as many threads to run as CPUs, and its packets wait to be read. Either alone may have a cause that
// batching would not cure. journal/moderation.md has the measurements.

const (
	moderationWindow = 100 * time.Millisecond

	// The interval tends to this multiple of the queueing beyond what an idle system shows.
	intervalPerQueueing = 16
	idleQueueing        = 500 * time.Microsecond
	maxReadInterval     = 12 * time.Millisecond

	// Threads wait for a CPU well before there is one runnable thread for each.
	busyDemand = 0.75
)

// A moderator chooses how often a Loop reads its socket. The zero value reads it in every turn.
type moderator struct {
	demand   func() float64       // runnable threads for each CPU, at this instant
	queueing func() time.Duration // of the Loop's packets, on their way out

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
	if excess := m.queueing() - idleQueueing; excess > 0 && gap < maxReadInterval {
		if m.meanDemand += (m.demand() - m.meanDemand) / 4; m.meanDemand >= busyDemand {
			target = intervalPerQueueing * excess
		}
	}
	m.wanted = min(m.wanted+(target-m.wanted)/8, maxReadInterval)
	if m.interval = m.wanted; m.interval <= gap {
		m.interval = 0 // it would wake us more often than the packets do
	}
}

// An outboundQueue estimates how long our packets wait before the peer reads them. Round trips would
// not do: they include the wait for our own next read, so an interval would keep itself going.
type outboundQueue struct {
	smoothed time.Duration
	least    minimum
	origin   stamp // the first sample, so that later ones do not wrap
}

// observe takes the time at which the peer read a packet, by its clock, less the time at which we sent
// it, by ours. The difference between the clocks cancels out against the least recent sample.
func (q *outboundQueue) observe(now time.Duration, transit stamp) {
	if q.least.period == 0 {
		q.least, q.origin = newMinimum(recentRTTPeriod), transit
	}
	sample := transit.since(q.origin)
	q.least.observe(now, sample)
	// A peer that was paused yields samples of seconds.
	q.smoothed += (min(sample-q.least.value(), maxReadInterval) - q.smoothed) / 8
}

// queueing is the mean outbound queue to the peers that answer.
func (e *Endpoint) queueing() time.Duration {
	var sum, count time.Duration
	for _, s := range e.timers {
		if s.rtt.measured && !s.suspect {
			sum, count = sum+s.outbound.smoothed, count+1
		}
	}
	return sum / max(count, 1)
}
