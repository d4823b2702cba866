package flow

import (
	"container/heap"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Timer is embedded in whatever can be scheduled.
type Timer struct {
	due  protocol.Time
	slot int // position in the heap plus one; 0 if not scheduled
}

func (t *Timer) self() *Timer { return t }

// Due is the time for which the timer was last set.
func (t *Timer) Due() protocol.Time { return t.due }

// Timers is a schedule. Unlike a map, it can be walked in an order that a seed reproduces.
type Timers[T interface{ self() *Timer }] struct{ items []T }

// Set schedules an item, or changes its time.
func (s *Timers[T]) Set(item T, due protocol.Time) {
	t := item.self()
	t.due = due
	if t.slot == 0 {
		heap.Push(s, item)
	} else {
		heap.Fix(s, t.slot-1)
	}
}

// Cancel takes an item off the schedule, if it is on it.
func (s *Timers[T]) Cancel(item T) {
	if t := item.self(); t.slot != 0 {
		heap.Remove(s, t.slot-1)
	}
}

// Next is when the first item is due.
func (s *Timers[T]) Next() protocol.Time {
	if len(s.items) == 0 {
		return protocol.Never
	}
	return s.items[0].self().due
}

// maxFiredAtOnce keeps a backlog from shutting out the messages that would clear it.
const maxFiredAtOnce = 512

// Fire calls f for items that are due. It must cancel each, or set it to a later time.
func (s *Timers[T]) Fire(now protocol.Time, f func(T)) {
	for n := 0; n < maxFiredAtOnce && s.Next() <= now; n++ {
		f(s.items[0])
	}
}

// All returns a copy, so that the caller may change the schedule while it walks.
func (s *Timers[T]) All() []T { return slices.Clone(s.items) }

func (s *Timers[T]) Len() int           { return len(s.items) }
func (s *Timers[T]) Less(i, j int) bool { return s.items[i].self().due < s.items[j].self().due }

func (s *Timers[T]) Swap(i, j int) {
	s.items[i], s.items[j] = s.items[j], s.items[i]
	s.items[i].self().slot, s.items[j].self().slot = i+1, j+1
}

func (s *Timers[T]) Push(x any) {
	s.items = append(s.items, x.(T))
	x.(T).self().slot = len(s.items)
}

func (s *Timers[T]) Pop() any {
	last := len(s.items) - 1
	s.items[last].self().slot = 0
	s.items = slices.Delete(s.items, last, last+1)
	return nil
}

// Scheduled returns the items in no particular order. The schedule must not change while they are in use.
func (s *Timers[T]) Scheduled() []T { return s.items }
