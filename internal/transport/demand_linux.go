package transport

import (
	"bytes"
	"os"
	"strconv"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// cpuDemand returns a cpuMonitor's demand function, or nil if the system does not say. Both its
// figures are the whole machine's, also in a container.
var cpuDemand = sync.OnceValue(func() func() float64 {
	stat, err := os.ReadFile("/proc/stat")
	cpus := bytes.Count(stat, []byte("\ncpu"))
	if err != nil || cpus == 0 {
		return nil
	}
	fd, err := unix.Open("/proc/loadavg", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	return func() float64 {
		var text [128]byte
		n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(fd), uintptr(unsafe.Pointer(&text)), uintptr(len(text)), 0, 0, 0)
		if errno != 0 {
			return 0
		}
		return float64(runnableThreads(text[:n])) / float64(cpus)
	}
})

// runnableThreads takes the 3 from a line such as "0.20 0.18 0.12 3/80 11206", or returns 0.
func runnableThreads(loadavg []byte) int {
	before, _, _ := bytes.Cut(loadavg, []byte("/"))
	n, _ := strconv.Atoi(string(before[bytes.LastIndexByte(before, ' ')+1:]))
	return n
}
