package spare

import (
	"github.com/keelwright/keelwright/internal/knob"
	"reflect"
	"unsafe"
)

// A service that has slept for a few milliseconds finds its caches and its address translations gone. On a virtual
// machine each pointer that it then follows takes about 500 ns, one after another. Asked for side by side, the same
// lines take 70 each. journal/a-warm-start.md has the measurements.

const (
	lineBytes = 64
	maxRuns   = 256

	// maxLinesEach bounds what is taken of one object.
	maxLinesEach = 24

	// A goroutine's calls reach about this far below the frame that fetches, and return through this much above it.
	stackBelow, stackAbove = 4 << 10, 1 << 10
)

// A HotLister adds the memory that it uses in nearly every turn to a set.
type HotLister interface{ ListHot(*HotSet) }

// A HotSet is the lines of memory that a process will need when it wakes, in that order. The zero value is empty.
//
// It holds addresses as numbers, and never reads through them. So one that is stale or wrong only wastes a moment,
// and any goroutine may fetch the set while its owner changes it.
type HotSet struct {
	n    int
	runs [maxRuns]uintptr // each is the address of a line, plus the number of lines from there
}

// Clear empties the set.
func (s *HotSet) Clear() { s.n = 0 }

// Fetch begins to load the lines, and the caller's stack. It does not wait for them.
//
//go:norace
func (s *HotSet) Fetch() {
	n := s.n
	if n == 0 || knob.Variant == 11 {
		return
	}
	var stack [2]uintptr
	here := uintptr(unsafe.Pointer(&stack))
	stack = [...]uintptr{run(here-stackBelow/2, stackBelow/2+stackAbove), run(here-stackBelow, stackBelow/2)}
	prefetch(s.runs[:n])
	if knob.Variant != 14 && knob.Variant != 24 {
		prefetch(stack[:])
	}
}

// run describes from 1 to 63 lines.
func run(from, size uintptr) uintptr {
	first := from &^ (lineBytes - 1)
	return first + (from+size-first+lineBytes-1)/lineBytes
}

func (s *HotSet) add(p unsafe.Pointer, size uintptr) {
	if p != nil && size > 0 && s.n < maxRuns {
		switch knob.Variant {
		case 12:
			size = 1
		case 24:
			size = min(size, 3*lineBytes)
		}
		s.runs[s.n] = run(uintptr(p), min(size, (maxLinesEach-1)*lineBytes))
		s.n++
	}
}

// Hot adds an object, or the start of a large one, unless it is nil.
func Hot[T any](s *HotSet, p *T) { s.add(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// HotFields adds the fields of a struct from one up to another, which is left out.
func HotFields[A, B any](s *HotSet, from *A, until *B) {
	s.add(unsafe.Pointer(from), uintptr(unsafe.Pointer(until))-uintptr(unsafe.Pointer(from)))
}

// HotFirst adds the first n places of a slice's array, as far as it has them.
func HotFirst[T any](s *HotSet, slice []T, n int) {
	first := unsafe.SliceData(slice)
	s.add(unsafe.Pointer(first), uintptr(min(n, cap(slice)))*unsafe.Sizeof(*first))
}

// HotStart adds the start of a slice's array.
func HotStart[T any](s *HotSet, slice []T) { HotFirst(s, slice, 1) }

// HotEnd adds the place at which a slice will be appended to.
func HotEnd[T any](s *HotSet, slice []T) { HotStart(s, slice[len(slice):]) }

// HotFunc adds the variables that f has captured. It must be a function, or nil.
func HotFunc[F any](s *HotSet, f F) { s.add(*(*unsafe.Pointer)(unsafe.Pointer(&f)), 1) }

// AddBoxed adds whatever x lists if it is a [HotLister], or else what it points to.
func (s *HotSet) AddBoxed(x any) {
	if l, ok := x.(HotLister); ok {
		l.ListHot(s)
	} else if v := reflect.ValueOf(x); v.Kind() == reflect.Pointer {
		s.add(v.UnsafePointer(), v.Type().Elem().Size())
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
	HotStart(s, l.items[max(l.n-1, 0):])
	for _, x := range l.items[max(l.n-Few, 0):l.n] {
		Hot(s, x)
	}
}

// ListHot implements [HotLister].
func (b *Block[T]) ListHot(s *HotSet) { HotStart(s, b.free) }

// HotMethods adds the table through which an interface's methods are called. I must be an interface type.
func HotMethods[I any](s *HotSet, x I) { s.add(*(*unsafe.Pointer)(unsafe.Pointer(&x)), lineBytes) }

// HotContext adds a context and those that it wraps, as far as each begins with the next.
func HotContext(s *HotSet, ctx any) {
	for v := reflect.ValueOf(ctx); v.Kind() == reflect.Pointer && !v.IsNil(); {
		s.add(v.UnsafePointer(), lineBytes)
		if v = v.Elem(); v.Kind() == reflect.Struct && v.NumField() > 0 && v.Field(0).Kind() == reflect.Interface {
			v = v.Field(0).Elem()
		}
	}
}
