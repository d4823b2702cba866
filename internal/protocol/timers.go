package protocol

import (
	"container/heap"
	"slices"
)

// A timer is embedded in whatever can be scheduled.
type timer struct {
	due  Time
	slot int // position in the heap plus one; 0 if not scheduled
}

func (t *timer) self() *timer { return t }

// dueAt is the time for which the timer was last set.
func (t *timer) dueAt() Time { return t.due }

// timers is a schedule. Unlike a map, it can be walked in an order that a seed reproduces.
type timers[T interface{ self() *timer }] struct{ items []T }

// set schedules an item, or changes its time.
func (s *timers[T]) set(item T, due Time) {
	t := item.self()
	t.due = due
	if t.slot == 0 {
		heap.Push(s, item)
	} else {
		heap.Fix(s, t.slot-1)
	}
}

// cancel takes an item off the schedule, if it is on it.
func (s *timers[T]) cancel(item T) {
	if t := item.self(); t.slot != 0 {
		heap.Remove(s, t.slot-1)
	}
}

// next is when the first item is due.
func (s *timers[T]) next() Time {
	if len(s.items) == 0 {
		return Never
	}
	return s.items[0].self().due
}

// maxFiredAtOnce keeps a backlog from shutting out the messages that would clear it.
const maxFiredAtOnce = 512

// fire calls f for items that are due. It must cancel each, or set it to a later time.
func (s *timers[T]) fire(now Time, f func(T)) {
	for n := 0; n < maxFiredAtOnce && s.next() <= now; n++ {
		f(s.items[0])
	}
}

// all returns a copy, so that the caller may change the schedule while it walks.
func (s *timers[T]) all() []T { return slices.Clone(s.items) }

func (s *timers[T]) Len() int           { return len(s.items) }
func (s *timers[T]) Less(i, j int) bool { return s.items[i].self().due < s.items[j].self().due }

func (s *timers[T]) Swap(i, j int) {
	s.items[i], s.items[j] = s.items[j], s.items[i]
	s.items[i].self().slot, s.items[j].self().slot = i+1, j+1
}

func (s *timers[T]) Push(x any) {
	s.items = append(s.items, x.(T))
	x.(T).self().slot = len(s.items)
}

func (s *timers[T]) Pop() any {
	last := len(s.items) - 1
	s.items[last].self().slot = 0
	s.items = slices.Delete(s.items, last, last+1)
	return nil
}

// scheduled returns the items in no particular order. The schedule must not change while they are in use.
func (s *timers[T]) scheduled() []T { return s.items }
