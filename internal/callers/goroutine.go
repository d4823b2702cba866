//go:build (amd64 || arm64) && gc

package callers

// Goroutine returns a number that no other goroutine has while this one lives. It is the address of the runtime's
// record of the goroutine, of which nothing is read. A trace of the stack would take a thousand times as long.
func Goroutine() uintptr
