//go:build unix

package subprocess

import "syscall"

// Pause and Resume are the signals that freeze a process, and let it go on.
const Pause, Resume = syscall.SIGSTOP, syscall.SIGCONT

func leadGroup(attributes *syscall.SysProcAttr, lead bool) error {
	attributes.Setpgid = lead
	return nil
}

// signalGroup does nothing if the whole group has ended.
func signalGroup(leader int, s syscall.Signal) { _ = syscall.Kill(-leader, s) }
