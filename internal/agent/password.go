package agent

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

// passwordFrom returns a function that runs a program, with no shell, and gives what it prints.
func passwordFrom(program string) func(context.Context) (string, error) {
	return func(ctx context.Context) (string, error) {
		command := exec.CommandContext(ctx, program)
		command.Stderr, command.WaitDelay = os.Stderr, time.Second
		printed, err := command.Output()
		if err != nil {
			return "", fmt.Errorf("%s: %w", program, err)
		}
		return strings.TrimRight(string(printed), "\r\n"), nil
	}
}
