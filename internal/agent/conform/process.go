package conform

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/keelwright/keelwright/internal/agent"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

const (
	startTimeout = 30 * time.Second
	keptOutput   = 4 << 10
)

// A process is the service under test. Without a command it is somebody else's, and is left alone.
type process struct {
	command []string
	store   *agent.Store

	child  *subprocess.Process // nil unless we have started it
	output tail
}

// start returns once the service answers.
func (p *process) start(ctx context.Context) error {
	_, err := p.store.Held(ctx)
	switch {
	case len(p.command) == 0 && err != nil:
		return fmt.Errorf("is the service running? %w", err)
	case len(p.command) == 0:
		return nil
	case err == nil:
		// Its crashes would be another process's, and would prove nothing.
		return errors.New("the service answers although its command is not running: stop it, and have the command run it in the foreground")
	}
	cmd := exec.Command(p.command[0], p.command[1:]...)
	p.output = nil
	cmd.Stdout, cmd.Stderr = &p.output, &p.output
	if p.child, err = subprocess.Start(cmd, subprocess.Options{Name: "the service"}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := p.child.AwaitReady(ctx, func(ctx context.Context) error { _, err := p.store.Held(ctx); return err }); err != nil {
		return fmt.Errorf("%w\n%s", err, bytes.TrimSpace(p.output))
	}
	return nil
}

func (p *process) kill() {
	if p.child != nil {
		p.child.Kill()
		p.child = nil
	}
}

// A tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(b []byte) (int, error) {
	*t = append(*t, b...)
	*t = (*t)[max(0, len(*t)-keptOutput):]
	return len(b), nil
}
