//go:build !linux

package localcluster

import "syscall"

func endWithParent() *syscall.SysProcAttr { return new(syscall.SysProcAttr) }
