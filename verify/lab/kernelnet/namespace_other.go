//go:build !linux

package kernelnet

import (
	"errors"
	"net/netip"
	"syscall"
)

func unshare() error { return errors.New("only Linux has them") }

// AsHost means nothing where there can be no [Network].
func AsHost(netip.Addr) *syscall.SysProcAttr { return nil }
