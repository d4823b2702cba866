package knob

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

var (
	mu     sync.Mutex
	counts = map[string]int{}
	once   sync.Once

	// Hold is the latest interval of this process's listener.
	Hold atomic.Int64
)

// Count adds to a counter, which is printed ten times a second.
func Count(name string, n int) {
	Start()
	mu.Lock()
	counts[name] += n
	mu.Unlock()
}

// Start begins the printing.
func Start() { once.Do(func() { go print() }) }

func print() {
	for range time.Tick(100 * time.Millisecond) {
		var ts unix.Timespec
		unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts)
		mu.Lock()
		counts["hold"] = int(Hold.Swap(0))
		for name, n := range counts {
			if n > 0 {
				fmt.Fprintln(os.Stderr, "KW", ts.Nano(), name, n)
			}
		}
		clear(counts)
		mu.Unlock()
	}
}
