package localdb

import (
	"errors"
	"syscall"
)

type owner struct{}

func disown(string) (owner, error) {
	return owner{}, errors.New("a private database server cannot be started on Windows")
}

func (owner) attributes() *syscall.SysProcAttr { return nil }
