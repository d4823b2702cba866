package alarm

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Watchdog is an [Alarm] with a thread of its own, which waits in the kernel.
//
// An Alarm is heard only by a thread that is in the runtime's poller. An idle process has one, and if the
// goroutine that it wakes for keeps computing, no other takes its place until a Go timer is due.
type Watchdog struct {
	alarm  Alarm
	closed atomic.Bool
}

// NewWatchdog returns a Watchdog that is not set. It calls ring on its own goroutine.
func NewWatchdog(ring func()) (*Watchdog, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	w := &Watchdog{alarm: Alarm{fd: uintptr(fd), done: make(chan struct{})}}
	go func() {
		defer close(w.alarm.done)
		for expiries := make([]byte, 8); !w.closed.Load(); {
			if _, err := unix.Read(fd, expiries); err == nil { // the only error is an interruption
				ring()
			}
		}
	}()
	return w, nil
}

// Set is like [Alarm.Set].
func (w *Watchdog) Set(d time.Duration) { w.alarm.Set(d) }

// Clear undoes Set.
func (w *Watchdog) Clear() {
	var never unix.ItimerSpec
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, w.alarm.fd, 0, uintptr(unsafe.Pointer(&never)), 0, 0, 0) // it can neither block nor fail
}

// Close stops the Watchdog, which may ring once more first.
func (w *Watchdog) Close() error {
	w.closed.Store(true)
	w.Set(0)
	<-w.alarm.done
	return unix.Close(int(w.alarm.fd))
}
