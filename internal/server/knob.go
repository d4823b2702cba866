package server

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/transport"
)

// Scaffolding: the changes take turns within one run.
type slices4 struct {
	cpu, all, commits [4]int64
	mode              int
	began, at         int64
	allAt, cycles     int64
}

func threadCPU() int64 {
	var ts unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts)
	return ts.Nano()
}

var slicing = os.Getenv("SLICES") != ""

func (p *pipeline) beginSlice() {
	if k := &p.k; slicing {
		runtime.LockOSThread()
		if mode := int(time.Now().UnixMilli() / 101 % 4); mode != k.mode {
			var ts unix.Timespec
			unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &ts)
			k.all[k.mode] += ts.Nano() - k.allAt
			k.allAt, k.mode = ts.Nano(), mode
			transport.NoAhead.Store(mode > 0)
			if mode == 0 {
				if k.cycles++; k.cycles%15 == 7 {
					k.print(p)
				}
			}
		}
		a := p.machine.(*acceptor.Acceptor)
		a.Knobs(k.mode)
		k.began, k.at = threadCPU(), a.Total()
	}
}

func (p *pipeline) endSlice() {
	if k := &p.k; slicing {
		k.cpu[k.mode] += threadCPU() - k.began
		runtime.UnlockOSThread()
		k.commits[k.mode] += p.machine.(*acceptor.Acceptor).Total() - k.at
	}
}

func (k *slices4) print(p *pipeline) {
	s := fmt.Sprint("SLICE ", p.machine.ID())
	for i, name := range []string{"shards", "ahead", "runs", "none"} {
		n := float64(k.commits[i]+1) * 1000
		s += fmt.Sprintf(" %s=%.1f/%.1f/%dk", name, float64(k.cpu[i])/n, float64(k.all[i])/n, k.commits[i]/1515)
	}
	if k.cycles > 7 {
		fmt.Fprintln(os.Stderr, s)
	}
	k.cpu, k.all, k.commits = [4]int64{}, [4]int64{}, [4]int64{}
}
