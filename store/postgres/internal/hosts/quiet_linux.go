package hosts

import (
	"net"
	"sync"
	"syscall"
	"unsafe"
)

// quiet returns a connection whose reads and writes wake no other thread. Go's own tell the runtime of each system call, although
// it cannot block. In a process that was idle, as one is while its server works, that wakes the runtime's monitor, which costs more than the call.
func quiet(conn net.Conn) net.Conn {
	switch conn.(type) {
	case *net.TCPConn, *net.UnixConn:
	default:
		return conn
	}
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return conn
	}
	return &quietConn{conn, newDirection(syscall.SYS_READ, raw.Read), newDirection(syscall.SYS_WRITE, raw.Write)}
}

// A quietConn leaves all but the usual case to Go's connection, whose errors the driver knows.
type quietConn struct {
	net.Conn
	in, out *direction
}

func (c *quietConn) Read(p []byte) (int, error) {
	if n := c.in.move(p); n > 0 {
		return n, nil
	}
	return c.Conn.Read(p)
}

func (c *quietConn) Write(p []byte) (int, error) {
	n := c.out.move(p)
	if n == len(p) {
		return n, nil
	}
	rest, err := c.Conn.Write(p[n:])
	return n + rest, err
}

// A direction keeps the arguments of a call, which a closure would allocate each time.
type direction struct {
	await func(try func(fd uintptr) bool) error
	try   func(fd uintptr) (done bool)

	mu    sync.Mutex
	bytes []byte
	moved int
}

func newDirection(call uintptr, await func(func(uintptr) bool) error) *direction {
	d := &direction{await: await}
	d.try = func(fd uintptr) bool {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(d.bytes))), uintptr(len(d.bytes)))
		if errno == 0 {
			d.moved = int(n)
		}
		return errno != syscall.EAGAIN
	}
	return d
}

// move waits until it can move some bytes, and returns how many. That is none after any error.
func (d *direction) move(p []byte) int {
	if len(p) == 0 {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.bytes, d.moved = p, 0
	_ = d.await(d.try) // the caller's own call fails too
	d.bytes = nil
	return d.moved
}
