package knob

import (
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"
)

func init() {
	if path := os.Getenv("HEAP"); path != "" && strings.HasPrefix(role, "acceptor-") {
		time.AfterFunc(14*time.Second, func() {
			if f, err := os.Create(path + role); err == nil {
				runtime.GC()
				pprof.WriteHeapProfile(f)
				f.Close()
			}
		})
	}
}
