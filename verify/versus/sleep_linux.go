package main

import (
	"syscall"
	"time"
)

// sleepUntil asks the kernel, since time.Sleep can be a millisecond late.
func sleepUntil(t time.Time) {
	for left := time.Until(t); left > 0; left = time.Until(t) {
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(left))), nil) // a signal ends it early
	}
}
