package lab

import "syscall"

// childAttributes keep the terminal's signals from a child, and end it with the lab even if it is
// paused, when it cannot see its input close.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
