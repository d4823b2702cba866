package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sharePort opens n more sockets on first's port. The first was bound without SO_REUSEPORT, so a second process
// that is started on the same port still fails.
func sharePort(first *net.UDPConn, n int) (others []*net.UDPConn, err error) {
	raw, err := first.SyscallConn()
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			closeAll(others)
			others = nil
		}
	}()
	share := func(_, _ string, raw syscall.RawConn) error {
		return control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	}
	if err := share("", "", raw); err != nil {
		return nil, err
	}
	for range n {
		conn, err := (&net.ListenConfig{Control: share}).ListenPacket(context.Background(), "udp", first.LocalAddr().String())
		if err != nil {
			return others, err
		}
		others = append(others, conn.(*net.UDPConn))
	}
	return others, control(raw, func(fd int) error { return attachSteering(fd, n, nil) })
}

func control(raw syscall.RawConn, f func(fd int) error) (err error) {
	controlErr := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return errors.Join(controlErr, err)
}

// steer replaces the program of the socket's port.
func (s *socket) steer(others int, pinned []sessionID) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return net.ErrClosed
	}
	return attachSteering(int(s.fd), others, pinned)
}

// attachSteering gives the kernel a classic BPF program, which needs no privilege. It sees a packet from its UDP payload
// on, in IPv4 and IPv6 alike, and returns a socket's number, in the order in which they were bound.
func attachSteering(fd, others int, pinned []sessionID) error {
	const idBegins, idEnds = 2, headerSize - 1
	toFirst := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: idEnds},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 1, Jf: 1}, toFirst, // it is for a dialer
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: idBegins},
	}
	for _, id := range pinned {
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(id >> 32), Jf: 1}, toFirst)
	}
	program = append(program,
		unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(others)},
		unix.SockFilter{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_K, K: 1},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_A},
	)
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// readable has bit i set if the i-th shard, other than the first, may have something to read.
func (p *Port) readable() (set uint32) {
	var fds [MaxShards]unix.PollFd
	for i := range p.Shards() {
		fds[i] = unix.PollFd{Fd: -1, Events: unix.POLLIN} // which the kernel passes over
		if l := p.loops[i].Load(); i > 0 && l != nil {
			if fds[i].Fd = int32(l.socket.fd); l.socket.streams.count.Load() > 0 {
				set |= 1 << i
			}
		}
	}
	var noWait unix.Timespec
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL,
		uintptr(unsafe.Pointer(&fds)), uintptr(p.Shards()), uintptr(unsafe.Pointer(&noWait)), 0, 0, 0)
	for i := range p.Shards() {
		if fds[i].Revents != 0 || errno != 0 {
			set |= 1 << i
		}
	}
	return set
}
