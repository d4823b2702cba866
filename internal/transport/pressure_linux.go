package transport

import (
	"bytes"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// cpuStalls returns a moderator's stalled function, from the kernel's pressure stall information.
var cpuStalls = sync.OnceValue(func() func() time.Duration {
	fd, err := unix.Open("/proc/pressure/cpu", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	return func() time.Duration {
		var text [128]byte
		n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(fd), uintptr(unsafe.Pointer(&text)), uintptr(len(text)), 0, 0, 0)
		if errno != 0 {
			return 0
		}
		// The first line is "some avg10=0.00 avg60=0.00 avg300=0.00 total=MICROSECONDS".
		_, total, _ := bytes.Cut(text[:n], []byte("total="))
		total, _, _ = bytes.Cut(total, []byte("\n"))
		micros, _ := strconv.ParseInt(string(total), 10, 64)
		return time.Duration(micros) * time.Microsecond
	}
})
