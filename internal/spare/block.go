package spare

import "unsafe"

const blockBytes = 4 << 10

// A Block gives out small pieces of one allocation after another, since a cold process pays a microsecond for each call of
// the allocator. It never takes a piece back, so one may be kept, though that keeps its neighbours in memory too.
// The zero value is ready to use. It is not safe for concurrent use.
type Block[T any] struct{ free []T }

// Take returns n zero values, with no room to append more.
func (b *Block[T]) Take(n int) []T {
	if n > len(b.free) {
		var one T
		b.free = make([]T, max(n, blockBytes/int(unsafe.Sizeof(one))))
	}
	own := b.free[:n:n]
	b.free = b.free[n:]
	return own
}

// New returns a pointer to a copy of x.
func (b *Block[T]) New(x T) *T {
	p := &b.Take(1)[0]
	*p = x
	return p
}
