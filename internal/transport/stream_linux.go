package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Connections are kept out of the runtime's poller too. A goroutine to read each one doubled the context switches;
// see journal/tcp.md.

// A streamSet is the connections that one Loop reads. They are in an epoll instance, which rings its socket's bell.
type streamSet struct {
	fd    int
	byFD  sync.Map // of *streamConn
	count atomic.Int32

	// Only turns use these.
	armed  bool
	events [batchPackets]unix.EpollEvent
	buffer []byte
}

func (set *streamSet) open(bell int) (err error) {
	if set.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	return unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, set.fd, new(unix.EpollEvent))
}

// readStreams reads once from each connection that has something, and reports whether there may be more.
func (s *socket) readStreams(l *Loop) (more bool) {
	set := &s.streams
	if set.count.Load() == 0 {
		return false
	} else if set.buffer == nil {
		set.buffer = make([]byte, streamBuffer)
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set.fd), uintptr(unsafe.Pointer(&set.events)), batchPackets, 0, 0, 0)
	if errno != 0 {
		return true
	}
	for _, event := range set.events[:n] {
		if c, ok := set.byFD.Load(event.Fd); ok {
			more = c.(*streamConn).read(set.buffer, l) || more
		}
	}
	return more || n == batchPackets
}

// A streamConn reads and writes a connection without blocking. It is safe for concurrent use.
type streamConn struct {
	stream *stream

	mu     sync.Mutex
	fd     int     // -1 once it is closed
	reader *socket // whose set it is in, if any
}

// newStreamConn takes conn's place, and closes it.
func newStreamConn(conn net.Conn, s *stream) (*streamConn, error) {
	fd, err := takeDescriptor(conn)
	return &streamConn{stream: s, fd: fd}, err
}

func (c *streamConn) read(buffer []byte, l *Loop) (more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stream.read(buffer, l, func(into []byte) int { return c.transfer(unix.SYS_RECVFROM, into) })
}

func (c *streamConn) write(data []byte) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.transfer(unix.SYS_SENDTO, data)
}

func (c *streamConn) transfer(trap uintptr, data []byte) int {
	n, _, errno := unix.RawSyscall6(trap, uintptr(c.fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno == 0 && n > 0 {
		return int(n)
	} else if errno != unix.EAGAIN {
		c.stream.end(errHungUp)
	}
	return 0
}

// readIn moves the connection to a Loop's set.
func (c *streamConn) readIn(l *Loop) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd < 0 || c.reader == l.socket {
		return
	}
	c.leaveSet()
	c.reader = l.socket
	c.reader.streams.byFD.Store(int32(c.fd), c)
	c.reader.streams.count.Add(1)
	if err := c.control(unix.EPOLL_CTL_ADD); err != nil {
		c.stream.end(err)
	}
	l.Wake() // to arm its bell
}

func (c *streamConn) leaveSet() {
	if c.reader != nil {
		_ = c.control(unix.EPOLL_CTL_DEL) // it fails only if there is nothing to undo
		c.reader.streams.byFD.Delete(int32(c.fd))
		c.reader.streams.count.Add(-1)
	}
}

func (c *streamConn) control(op int) error {
	c.reader.mu.RLock()
	defer c.reader.mu.RUnlock()
	if c.reader.closed {
		return net.ErrClosed
	}
	return unix.EpollCtl(c.reader.streams.fd, op, c.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(c.fd)})
}

func (c *streamConn) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaveSet()
	unix.Close(c.fd)
	c.fd = -1
}

// maxStreams leaves half of the process's file descriptors for its log.
var maxStreams = sync.OnceValue(func() int {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // with these arguments it cannot fail
	return int(min(limit.Cur/2, MaxSessions+maxUnproven))
})
