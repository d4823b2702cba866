package spare

import "unsafe"

// These begin to load memory that is about to be used, and do not wait for it. They read nothing, so any pointer will do.

// maxFetchBytes bounds one call. The processor follows a longer array by itself.
const maxFetchBytes = 16 * lineBytes

func fetch(p unsafe.Pointer, size uintptr) {
	prefetchSpan(uintptr(p)&^(lineBytes-1), uintptr(p)+min(size, maxFetchBytes))
}

// Fetch is for an object.
func Fetch[T any](p *T) { fetch(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// FetchStart is for its first line.
func FetchStart[T any](p *T) { fetch(unsafe.Pointer(p), lineBytes) }

// FetchBefore is for the fields of a struct that come before a given one.
func FetchBefore[T, F any](p *T, field *F) {
	fetch(unsafe.Pointer(p), uintptr(unsafe.Pointer(field))-uintptr(unsafe.Pointer(p)))
}

// FetchAll is for the items of a slice.
func FetchAll[T any](items []T) {
	if len(items) > 0 {
		fetch(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}

// FetchText is for a string.
func FetchText(text string) { fetch(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text))) }

// FetchBoxed is for so many bytes of the value in an interface.
func FetchBoxed(x any, size uintptr) { fetch((*[2]unsafe.Pointer)(unsafe.Pointer(&x))[1], size) }
