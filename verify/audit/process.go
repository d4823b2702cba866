//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A process is one life of a node.
type process struct {
	name    string
	cmd     *exec.Cmd
	done    chan struct{}
	err     error         // how it ended, once done is closed
	ended   time.Duration // and when
	mayExit atomic.Bool   // if not, its end breaks a promise
}

func (p *process) exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// signal ignores a process that has already ended, since that is reported where it is reaped.
func (p *process) signal(s syscall.Signal) {
	if p.cmd.SysProcAttr.Setpgid && !p.exited() {
		syscall.Kill(-p.cmd.Process.Pid, s)
	} else {
		p.cmd.Process.Signal(s)
	}
}

// freeze returns once every thread has stopped.
func (p *process) freeze() {
	p.signal(syscall.SIGSTOP)
	var info unix.Siginfo
	for unix.Waitid(unix.P_PID, p.cmd.Process.Pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
}

func (p *process) hasAny(sockets map[string]bool) bool {
	fds, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.cmd.Process.Pid))
	for _, fd := range fds {
		if link, _ := os.Readlink(fd); sockets[link] {
			return true
		}
	}
	return false
}

// socketsOn names the UDP sockets that are bound to a port, as /proc/PID/fd does.
func socketsOn(port uint16) map[string]bool {
	sockets := map[string]bool{}
	suffix := fmt.Sprintf(":%04X", port)
	for _, table := range []string{"/proc/net/udp", "/proc/net/udp6"} {
		text, _ := os.ReadFile(table)
		for line := range strings.Lines(string(text)) {
			if f := strings.Fields(line); len(f) > 9 && strings.HasSuffix(f[1], suffix) {
				sockets["socket:["+f[9]+"]"] = true
			}
		}
	}
	return sockets
}
