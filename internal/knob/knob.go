// Package knob is scaffolding for trials: switches from the variable KW, and a trace of one step in 64.
package knob

import (
	"fmt"
	"os"
	"runtime/metrics"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Int returns the value of NAME=N, or 1 for NAME alone.
func Int(name string, otherwise int) int {
	for _, word := range strings.Split(os.Getenv("KW"), ",") {
		if k, v, has := strings.Cut(word, "="); k == name && has {
			n, _ := strconv.Atoi(v)
			return n
		} else if k == name {
			return 1
		}
	}
	return otherwise
}

// On reports whether a switch is set.
func On(name string) bool { return Int(name, 0) != 0 }

var (
	dir  = os.Getenv("KWTRACE")
	once sync.Once
	mu   sync.Mutex
	buf  []byte
)

func now() int64 {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return t.Nano() / 1000
}

// Trace notes that a step has reached a stage.
func Trace(tag uint64, stage int) {
	if dir == "" || tag < 16 {
		return
	}
	once.Do(func() {
		go func() {
			f, _ := os.Create(fmt.Sprint(dir, "/", os.Getpid()))
			s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}}
			for {
				var u unix.Rusage
				unix.Getrusage(0, &u)
				metrics.Read(s)
				mu.Lock()
				b := fmt.Appendf(buf, "u %d %d %d %d %d %d\n", stage, now(), (u.Utime.Nano()+u.Stime.Nano())/1000, u.Nvcsw+u.Nivcsw, s[0].Value.Uint64(), s[1].Value.Uint64())
				buf = nil
				mu.Unlock()
				f.Write(b)
				if to := os.Getenv("KWHEAP"); to != "" {
					h, _ := os.Create(fmt.Sprint(to, stage, ".", os.Getpid()))
					pprof.Lookup("allocs").WriteTo(h, 0)
					h.Close()
				}
				time.Sleep(time.Second)
			}
		}()
	})
	if tag>>20&63 == 0 {
		t := now()
		mu.Lock()
		buf = fmt.Appendf(buf, "t %d %d %d\n", tag, stage, t)
		mu.Unlock()
	}
}
