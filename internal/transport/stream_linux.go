package transport

import (
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// immediateWriter returns a function, for one goroutine at a time, that writes as many bytes as it can without waiting.
func immediateWriter(conn net.Conn) func([]byte) int {
	raw := must(conn.(syscall.Conn).SyscallConn())
	var data []byte
	var written int
	write := func(fd uintptr) {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			written = int(n)
		}
	}
	return func(b []byte) int {
		data, written = b, 0
		_ = raw.Control(write) // whoever writes the rest meets the error
		return written
	}
}

// maxStreams leaves half of the process's file descriptors for its log.
var maxStreams = sync.OnceValue(func() int {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // with these arguments it cannot fail
	return int(min(limit.Cur/2, MaxSessions+maxUnproven))
})
