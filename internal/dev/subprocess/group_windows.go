package subprocess

import (
	"errors"
	"syscall"
)

// leadGroup fails, so no child is ever started that could not be stopped cleanly.
func leadGroup(*syscall.SysProcAttr, bool) error {
	return errors.New("supervising child processes needs Unix signals, which Windows does not have")
}

func signalGroup(int, syscall.Signal) {}
