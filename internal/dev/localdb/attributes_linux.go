package localdb

import "syscall"

// attributes end a server with the process that started it, even if that is killed.
func attributes(owner *syscall.Credential, crash syscall.Signal) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: owner, Setpgid: true, Pdeathsig: crash}
}
