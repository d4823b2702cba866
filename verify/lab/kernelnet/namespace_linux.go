package kernelnet

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

func unshare() error { return unix.Unshare(unix.CLONE_NEWNET) }

// AsHost is how to start a program that cannot be told which address to dial from. It runs as a
// user whom the network routes from that host, and can still reach the lab's files.
func AsHost(host netip.Addr) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Credential:  &syscall.Credential{Uid: userOf(host), Gid: userOf(host)},
		AmbientCaps: []uintptr{unix.CAP_DAC_OVERRIDE},
	}
}
