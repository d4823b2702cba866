package spare

import "unsafe"

// A service that has slept for a few milliseconds finds its caches and its address translations gone. On a virtual machine
// each pointer that it then follows takes about 500 ns, one after another. Asked for side by side, the same lines take 70 each.
// journal/a-warm-start.md has the measurements.

const (
	lineBytes = 64
	maxLines  = 320

	// maxLinesEach bounds what is taken of one object. The rest of its page is then much cheaper to reach anyway.
	maxLinesEach = 4
)

// A HotLister adds the memory that it uses in nearly every turn to a set.
type HotLister interface{ ListHot(*HotSet) }

// A HotSet is the lines of memory that a process will need when it wakes, in that order. The zero value is empty.
//
// It holds addresses as numbers, and never reads through them. So one that is stale or wrong only wastes a moment.
type HotSet struct {
	n     int
	lines [maxLines]uintptr
}

// Clear empties the set.
func (s *HotSet) Clear() { s.n = 0 }

// Fetch begins to load the lines, and does not wait for them.
func (s *HotSet) Fetch() { prefetch(s.lines[:s.n]) }

func (s *HotSet) add(p unsafe.Pointer, size uintptr) {
	first := uintptr(p) &^ (lineBytes - 1)
	end := min(uintptr(p)+size, first+maxLinesEach*lineBytes)
	for line := first; p != nil && line < end && s.n < maxLines; line += lineBytes {
		s.lines[s.n] = line
		s.n++
	}
}

// Hot adds the start of an object, unless it is nil.
func Hot[T any](s *HotSet, p *T) { s.add(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// HotStart adds the start of a slice's array.
func HotStart[T any](s *HotSet, slice []T) {
	if cap(slice) > 0 {
		s.add(unsafe.Pointer(unsafe.SliceData(slice)), 1)
	}
}

// HotEnd adds the place at which a slice will be appended to.
func HotEnd[T any](s *HotSet, slice []T) { HotStart(s, slice[len(slice):]) }

// HotFunc adds the variables that f has captured. It must be a function, or nil.
func HotFunc[F any](s *HotSet, f F) { s.add(*(*unsafe.Pointer)(unsafe.Pointer(&f)), 1) }

// AddBoxed adds the start of the value in an interface, and whatever that lists if it is a [HotLister].
func (s *HotSet) AddBoxed(x any) {
	for _, word := range (*[2]unsafe.Pointer)(unsafe.Pointer(&x)) { // its type, and its value
		s.add(word, 1)
	}
	if l, ok := x.(HotLister); ok {
		l.ListHot(s)
	}
}

// HotMap adds what is read for a map's length.
func HotMap[K comparable, V any](s *HotSet, m map[K]V) {
	s.add(*(*unsafe.Pointer)(unsafe.Pointer(&m)), 1)
}

// HotText adds the start of a string.
func HotText(s *HotSet, text string) { s.add(unsafe.Pointer(unsafe.StringData(text)), 1) }

// Few is about how many objects a quiet owner takes in one turn.
const Few = 4

// ListHot implements [HotLister], with the objects that will be given out next.
func (l *List[T]) ListHot(s *HotSet) {
	Hot(s, &l.n)
	for _, x := range l.items[max(l.n-Few, 0):l.n] {
		Hot(s, x)
	}
}

// ListHot implements [HotLister].
func (b *Block[T]) ListHot(s *HotSet) { HotStart(s, b.free) }
