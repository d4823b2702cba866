// Package spare keeps memory ready for use. Unlike a [sync.Pool] it keeps that across collections, and within its owner,
// which matters to a process whose caches are cold at every wake-up. journal/a-shorter-path.md has the measurements.
package spare

// A List's zero value is empty and ready to use. It is not safe for concurrent use.
type List[T any] struct {
	n     int
	items [128]*T
}

// Get returns a pointer to a zero value.
func (l *List[T]) Get() *T {
	if l.n == 0 {
		return new(T)
	}
	l.n--
	x := l.items[l.n]
	l.items[l.n] = nil
	return x
}

// Put takes an object that nothing will use any more, and zeroes it.
func (l *List[T]) Put(x *T) {
	var zero T
	if *x = zero; l.n < len(l.items) {
		l.items[l.n] = x
		l.n++
	}
}
