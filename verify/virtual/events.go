// Package virtual has what the simulator and the fleet share in order to run nodes in virtual time.
package virtual

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Events is a heap by time, and then by arrival. It does without container/heap, which
// would allocate for every event.
type Events struct {
	heap   []event
	pushed uint64
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

func (e event) before(other event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// Next is the time of the first event, or [protocol.Never].
func (q *Events) Next() time.Duration {
	if len(q.heap) == 0 {
		return protocol.Never
	}
	return q.heap[0].at
}

// Push adds an event.
func (q *Events) Push(at time.Duration, run func()) {
	q.pushed++
	e, i := event{at, q.pushed, run}, len(q.heap)
	q.heap = append(q.heap, e)
	for ; i > 0 && e.before(q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = e
}

// Pop removes the first event.
func (q *Events) Pop() (run func()) {
	n := len(q.heap) - 1
	first, last, i := q.heap[0], q.heap[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && q.heap[child+1].before(q.heap[child]) {
			child++
		}
		if !q.heap[child].before(last) {
			break
		}
		q.heap[i] = q.heap[child]
	}
	q.heap[i] = last
	q.heap[n], q.heap = event{}, q.heap[:n]
	return first.run
}
