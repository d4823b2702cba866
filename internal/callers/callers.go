// Package callers says what the calling goroutine is in the middle of, for the few cases in which no context can.
package callers

import (
	"bytes"
	"iter"
	"runtime"
)

// maxDepth is how many of the nearest callers are looked at.
const maxDepth = 256

// Functions returns the full names of the functions on the stack, nearest first.
func Functions() iter.Seq[string] {
	return func(yield func(string) bool) {
		var counters [maxDepth]uintptr
		frames := runtime.CallersFrames(counters[:runtime.Callers(1, counters[:])])
		for {
			if frame, more := frames.Next(); !yield(frame.Function) || !more {
				return
			}
		}
	}
}

// Goroutine returns a name that no other goroutine has.
func Goroutine() string {
	var trace [40]byte
	name, _, _ := bytes.Cut(trace[:runtime.Stack(trace[:], false)], []byte(" ["))
	return string(name)
}
