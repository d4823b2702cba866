package subprocess

import (
	"errors"
	"syscall"
)

// Pause and Resume are never sent, since no child is started.
const Pause, Resume syscall.Signal = 0, 0

// leadGroup fails, so no child is ever started that could not be stopped cleanly.
func leadGroup(*syscall.SysProcAttr, bool) error {
	return errors.New("supervising child processes needs Unix signals, which Windows does not have")
}

func signalGroup(int, syscall.Signal) {}
