//go:build etcd

package kernelnet

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel's timeout is the least one plus what it has measured, which a busy machine can raise.
// So one connection in several has to show it.
func TestTheLeastRetransmissionTimeoutAppliesToBothEnds(t *testing.T) {
	const byDefault = 200 * time.Millisecond
	for _, rtoMin := range []time.Duration{0, 5 * time.Millisecond} {
		n := newNetwork(t, rtoMin)
		var listener net.Listener
		must(t, n.Do(func() (err error) {
			listener, err = net.Listen("tcp", b.String()+":0")
			return err
		}))
		defer listener.Close()
		dialling, accepting := time.Hour, time.Hour
		for range 5 {
			out, err := DialerFrom(WithHost(WithNetwork(t.Context(), n), a))(t.Context(), listener.Addr().String())
			must(t, err)
			defer out.Close()
			in, err := listener.Accept()
			must(t, err)
			defer in.Close()
			dialling, accepting = min(dialling, timeoutOf(t, out)), min(accepting, timeoutOf(t, in))
		}
		if lowered := rtoMin > 0; dialling < byDefault != lowered || accepting < byDefault != lowered {
			t.Errorf("with rtoMin %v, the timeouts are %v and %v", rtoMin, dialling, accepting)
		}
	}
}

func timeoutOf(t *testing.T, conn net.Conn) time.Duration {
	t.Helper()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	var info *unix.TCPInfo
	must(t, raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }))
	must(t, err)
	return time.Duration(info.Rto) * time.Microsecond
}
