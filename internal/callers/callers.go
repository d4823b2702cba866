// Package callers says what the calling goroutine is in the middle of, for the few cases in which no context can.
package callers

import (
	"iter"
	"runtime"
	"slices"
)

// maxDepth is how many of the nearest callers are looked at.
const maxDepth = 256

// Functions returns the full names of the functions on the stack, nearest first.
func Functions() iter.Seq[string] {
	return func(yield func(string) bool) {
		var counters [maxDepth]uintptr
		// The copy keeps the whole array off the heap.
		frames := runtime.CallersFrames(slices.Clone(counters[:runtime.Callers(1, counters[:])]))
		for {
			if frame, more := frames.Next(); !yield(frame.Function) || !more {
				return
			}
		}
	}
}
