package transport

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var machineGauges = sync.OnceValue(func() cpuGauges {
	stat, err := os.ReadFile("/proc/stat")
	cpus := bytes.Count(stat, []byte("\ncpu"))
	loadavg, errLoad := unix.Open("/proc/loadavg", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	uptime, errUp := unix.Open("/proc/uptime", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil || errLoad != nil || errUp != nil || cpus == 0 {
		return cpuGauges{}
	}
	return cpuGauges{
		demand: func() float64 {
			var text [128]byte
			return float64(runnableThreads(reread(loadavg, &text))) / float64(cpus)
		},
		worked: func() time.Duration {
			var text [128]byte
			return timeWorked(reread(uptime, &text), cpus) / time.Duration(runtime.NumCPU())
		},
	}
})

// reread returns nothing if the file cannot be read.
func reread(fd int, text *[128]byte) []byte {
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(fd), uintptr(unsafe.Pointer(text)), uintptr(len(text)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return text[:n]
}

// timeWorked takes a line such as "100.00 350.25", which has the seconds since the machine started and those for
// which its CPUs have been idle.
func timeWorked(uptime []byte, cpus int) time.Duration {
	first, second, _ := bytes.Cut(bytes.TrimSpace(uptime), []byte(" "))
	up, _ := strconv.ParseFloat(string(first), 64)
	idle, _ := strconv.ParseFloat(string(second), 64)
	return time.Duration((up*float64(cpus) - idle) * float64(time.Second))
}

// runnableThreads takes the 3 from a line such as "0.20 0.18 0.12 3/80 11206", or returns 0.
func runnableThreads(loadavg []byte) int {
	before, _, _ := bytes.Cut(loadavg, []byte("/"))
	n, _ := strconv.Atoi(string(before[bytes.LastIndexByte(before, ' ')+1:]))
	return n
}
