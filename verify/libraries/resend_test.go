package libraries

import (
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/transport/alarm"
)

// DTLS and QUIC's datagrams do not repair a loss, so this file does it for them, in the cheapest way that
// this benchmark allows. The reply serves as the acknowledgement, and a repeated request is simply answered again.
// A transport could do neither: most of our messages have no prompt reply, and each is delivered at most once.

type dialer = func(t trial, replied func([]byte)) (send func([]byte))

// resending sends each batch in several copies, and again whenever its reply is late.
func resending(copies int, dial dialer) dialer {
	return func(t trial, replied func([]byte)) func([]byte) {
		r := &resender{roundTrip: t.RoundTrip + 200*time.Microsecond, unanswered: map[int]time.Time{}}
		r.alarm = must(alarm.New(r.resend))
		send := dial(t, func(replies []byte) {
			replied(replies)
			r.acknowledge(replies)
		})
		r.send = func(b []byte) {
			for range copies {
				send(b)
			}
		}
		return r.track
	}
}

type resender struct {
	alarm *alarm.Alarm
	send  func([]byte)

	mu         sync.Mutex
	roundTrip  time.Duration     // a running median, which the tenth of replies that needed a resend hardly move
	unanswered map[int]time.Time // when each batch was first sent, by the number of its first request
	queue      []sent            // soonest first
}

type sent struct {
	requests []byte
	due      time.Time
	tries    int
}

func (r *resender) track(requests []byte) {
	r.mu.Lock()
	r.unanswered[numberOf(requests)] = time.Now()
	r.schedule(sent{requests: slices.Clone(requests)})
	r.mu.Unlock()
	r.send(requests)
}

// schedule doubles the timeout from the third try on, so that a stall does not become a flood. The caller holds mu.
func (r *resender) schedule(s sent) {
	timeout := (r.roundTrip*3/2 + 200*time.Microsecond) << min(max(s.tries-1, 0), 8)
	s.due, s.tries = time.Now().Add(timeout), s.tries+1
	i, _ := slices.BinarySearchFunc(r.queue, s.due, func(s sent, due time.Time) int { return s.due.Compare(due) })
	if r.queue = slices.Insert(r.queue, i, s); i == 0 {
		r.alarm.Set(timeout)
	}
}

func (r *resender) acknowledge(replies []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for reply := range slices.Chunk(replies, messageBytes) {
		if began, ok := r.unanswered[numberOf(reply)]; !ok {
			continue
		} else if time.Since(began) > r.roundTrip {
			r.roundTrip += r.roundTrip / 32
		} else {
			r.roundTrip -= r.roundTrip / 32
		}
		delete(r.unanswered, numberOf(reply))
	}
	if r.dropAnswered() {
		r.setAlarm() // which is cheaper than being woken for nothing
	}
}

// resend puts as many late batches in each packet as fit.
func (r *resender) resend() {
	for packet := r.takeLate(); len(packet) > 0; packet = r.takeLate() {
		r.send(packet)
	}
}

func (r *resender) takeLate() (packet []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.dropAnswered(); len(r.queue) > 0; r.dropAnswered() {
		s := r.queue[0]
		if time.Until(s.due) > 0 || len(packet)+len(s.requests) > batchBytes {
			break
		}
		packet, r.queue = append(packet, s.requests...), r.queue[1:]
		r.schedule(s)
	}
	if len(packet) == 0 {
		r.setAlarm()
	}
	return packet
}

// dropAnswered removes answered batches from the front of the queue, and reports whether there were any.
func (r *resender) dropAnswered() (dropped bool) {
	for len(r.queue) > 0 && r.unanswered[numberOf(r.queue[0].requests)].IsZero() {
		r.queue, dropped = r.queue[1:], true
	}
	return dropped
}

func (r *resender) setAlarm() {
	if len(r.queue) == 0 {
		r.alarm.Set(time.Hour)
	} else {
		r.alarm.Set(time.Until(r.queue[0].due))
	}
}

// repeating sends each reply in several copies, but does not answer a request's own second copy.
func repeating(copies int, send func([]byte)) func([]byte) {
	last, left := -1, 0
	return func(b []byte) {
		if numberOf(b) == last && left > 0 {
			left--
			return
		}
		last, left = numberOf(b), copies-1
		for range copies {
			send(b)
		}
	}
}
