//go:build !linux

package subprocess

import "syscall"

func signalOnParentDeath(*syscall.SysProcAttr, syscall.Signal) {}
