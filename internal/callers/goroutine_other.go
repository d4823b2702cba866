//go:build !((amd64 || arm64) && gc)

package callers

import (
	"bytes"
	"runtime"
	"strconv"
)

// Goroutine returns a number that no other goroutine has while this one lives.
func Goroutine() uintptr {
	var trace [40]byte
	words := bytes.Fields(trace[:runtime.Stack(trace[:], false)]) // "goroutine 7 [running]:"
	n, err := strconv.ParseUint(string(words[1]), 10, 64)
	if err != nil {
		panic("callers: a trace of the stack does not begin with its goroutine's number")
	}
	return uintptr(n)
}
