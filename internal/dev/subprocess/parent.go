package subprocess

import (
	"context"
	"io"
	"os"
	"os/exec"
)

// childVariable tells a child that its standard input is a pipe from its parent.
const childVariable = "KEELWRIGHT_EXIT_WITH_PARENT"

func giveParentPipe(cmd *exec.Cmd) error {
	if cmd.Stdin != nil {
		return nil
	}
	cmd.Env = append(cmd.Environ(), childVariable+"=1")
	_, err := cmd.StdinPipe() // cmd holds it open until Wait returns
	return err
}

// WithParent returns a context that ends when the parent does, in a child that [Start] started with
// no input of its own. The kernel closes the parent's end of the pipe however it dies, so
// this survives SIGKILL on any system.
func WithParent(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if os.Getenv(childVariable) != "" {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			cancel()
		}()
	}
	return ctx, cancel
}
