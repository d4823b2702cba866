package lab

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// minCores is the smallest machine that can spare one.
const minCores = 16

// SpareDiskCore keeps this process, and those that it starts, off the core that takes the disk's
// interrupts, if a single core takes them all. It returns that core.
//
// The lab piles a whole cluster's logs onto one disk. Their interrupts can fill that core, and the
// kernel likes to wake a thread where its sync completed, where it then starves for tens of
// milliseconds. That would measure the lab and not the system; see journal/wake-ups.md.
func SpareDiskCore() (core int, spared bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	softirqs, err := proc.Softirqs()
	var set unix.CPUSet
	if err != nil || unix.SchedGetaffinity(0, &set) != nil || set.Count() < minCores {
		return 0, false
	}
	if core, spared = soleDiskCore(softirqs.Block); !spared || !set.IsSet(core) {
		return 0, false
	}
	set.Clear(core)
	for range 2 { // a thread may be born during the first pass
		threads, _ := proc.AllThreads(os.Getpid())
		for _, t := range threads {
			_ = unix.SchedSetaffinity(t.PID, &set) // it may have ended
		}
	}
	return core, usableCores() == set.Count()
}

func soleDiskCore(interrupts []uint64) (core int, found bool) {
	var most, total uint64
	for i, n := range interrupts {
		if total += n; n > most {
			core, most = i, n
		}
	}
	return core, most*10 > total*9
}

func usableCores() int {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // cannot fail for the calling thread
	return set.Count()
}
