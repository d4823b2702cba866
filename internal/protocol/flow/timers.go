package flow

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Timer is embedded in whatever can be scheduled.
type Timer struct {
	due  protocol.Time
	slot int // position among the items plus one; 0 if not scheduled
}

func (t *Timer) self() *Timer { return t }

// Due is the time for which the timer was last set.
func (t *Timer) Due() protocol.Time { return t.due }

// Timers is a schedule. Unlike a map, it can be walked in an order that a seed reproduces.
//
// It is a binary heap, written out here so that its times and positions can be in small arrays of their own. With thousands
// of transactions in flight, to keep either in the items took about a tenth of a coordinator's thread.
type Timers[T interface{ self() *Timer }] struct {
	items     []T
	positions []int32 // of the items, in the heap
	heap      []timed
}

type timed struct {
	due  protocol.Time
	item int32
}

// Set schedules an item, or changes its time.
func (s *Timers[T]) Set(item T, due protocol.Time) {
	t := item.self()
	t.due = due
	if t.slot == 0 {
		s.items, s.positions, s.heap = append(s.items, item), append(s.positions, int32(len(s.heap))), append(s.heap, timed{})
		t.slot = len(s.items)
	}
	s.settle(int(s.positions[t.slot-1]), timed{due, int32(t.slot - 1)})
}

// Cancel takes an item off the schedule, if it is on it.
func (s *Timers[T]) Cancel(item T) {
	t := item.self()
	if t.slot == 0 {
		return
	}
	i, last := t.slot-1, len(s.items)-1
	hole := int(s.positions[i])
	s.items[i], s.positions[i] = s.items[last], s.positions[last]
	s.items[i].self().slot, s.heap[s.positions[i]].item = i+1, int32(i)

	filler := s.heap[last]
	s.items, s.positions, s.heap, t.slot = slices.Delete(s.items, last, last+1), s.positions[:last], s.heap[:last], 0
	if hole < last {
		s.settle(hole, filler)
	}
}

// settle fills a hole in the heap, once the hole has moved down or up to where its filler belongs.
func (s *Timers[T]) settle(hole int, filler timed) {
	for child := 2*hole + 1; child < len(s.heap); child = 2*hole + 1 {
		if child+1 < len(s.heap) && s.heap[child+1].due < s.heap[child].due {
			child++
		}
		if s.heap[child].due >= filler.due {
			break
		}
		s.place(hole, s.heap[child])
		hole = child
	}
	for hole > 0 && filler.due < s.heap[(hole-1)/2].due {
		parent := (hole - 1) / 2
		s.place(hole, s.heap[parent])
		hole = parent
	}
	s.place(hole, filler)
}

func (s *Timers[T]) place(i int, t timed) { s.heap[i], s.positions[t.item] = t, int32(i) }

// Next is when the first item is due.
func (s *Timers[T]) Next() protocol.Time {
	if len(s.items) == 0 {
		return protocol.Never
	}
	return s.heap[0].due
}

// Fire calls f for items that are due. It must cancel each, or set it to a later time.
func (s *Timers[T]) Fire(now protocol.Time, f func(T)) {
	for n := 0; n < maxFiredAtOnce && s.Next() <= now; n++ {
		f(s.items[s.heap[0].item])
	}
}

// All returns a copy, so that the caller may change the schedule while it walks.
func (s *Timers[T]) All() []T { return slices.Clone(s.items) }

// Len is how many items are scheduled.
func (s *Timers[T]) Len() int { return len(s.items) }

// Scheduled returns the items in no particular order. The schedule must not change while they are in use.
func (s *Timers[T]) Scheduled() []T { return s.items }

// Order returns where the items' order is kept, for an owner that fetches its memory ahead of time. first may be nil.
func (s *Timers[T]) Order() (positions []int32, first *protocol.Time) {
	if cap(s.heap) > 0 {
		first = &s.heap[:1][0].due
	}
	return s.positions, first
}
