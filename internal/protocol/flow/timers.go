package flow

import (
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
//
// It is a binary heap, written out here so that the times can be in an array of their own. With thousands
// of transactions in flight, to fetch each time from its item took a tenth of a coordinator's thread.
type Timers[T interface{ self() *Timer }] struct {
	items []T
	dues  []protocol.Time // of the items
}

// Set schedules an item, or changes its time.
func (s *Timers[T]) Set(item T, due protocol.Time) {
	t := item.self()
	t.due = due
	if t.slot == 0 {
		s.items, s.dues = append(s.items, item), append(s.dues, due)
		t.slot = len(s.items)
	}
	s.settle(t.slot-1, item, due)
}

// Cancel takes an item off the schedule, if it is on it.
func (s *Timers[T]) Cancel(item T) {
	t := item.self()
	if t.slot == 0 {
		return
	}
	hole, last := t.slot-1, len(s.items)-1
	filler, due := s.items[last], s.dues[last]
	s.items, s.dues, t.slot = slices.Delete(s.items, last, last+1), s.dues[:last], 0
	if hole < last {
		s.settle(hole, filler, due)
	}
}

// settle puts an item in a hole in the heap, once the hole has moved down or up to where the item belongs.
func (s *Timers[T]) settle(hole int, item T, due protocol.Time) {
	for child := 2*hole + 1; child < len(s.dues); child = 2*hole + 1 {
		if child+1 < len(s.dues) && s.dues[child+1] < s.dues[child] {
			child++
		}
		if s.dues[child] >= due {
			break
		}
		s.place(hole, s.items[child], s.dues[child])
		hole = child
	}
	for hole > 0 && due < s.dues[(hole-1)/2] {
		parent := (hole - 1) / 2
		s.place(hole, s.items[parent], s.dues[parent])
		hole = parent
	}
	s.place(hole, item, due)
}

func (s *Timers[T]) place(i int, item T, due protocol.Time) {
	s.items[i], s.dues[i], item.self().slot = item, due, i+1
}

// Next is when the first item is due.
func (s *Timers[T]) Next() protocol.Time {
	if len(s.items) == 0 {
		return protocol.Never
	}
	return s.dues[0]
}

// Fire calls f for items that are due. It must cancel each, or set it to a later time.
func (s *Timers[T]) Fire(now protocol.Time, f func(T)) {
	for n := 0; n < maxFiredAtOnce && s.Next() <= now; n++ {
		f(s.items[0])
	}
}

// All returns a copy, so that the caller may change the schedule while it walks.
func (s *Timers[T]) All() []T { return slices.Clone(s.items) }

// Len is how many items are scheduled.
func (s *Timers[T]) Len() int { return len(s.items) }

// Scheduled returns the items in no particular order. The schedule must not change while they are in use.
func (s *Timers[T]) Scheduled() []T { return s.items }
