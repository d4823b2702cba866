// Package subprocess starts, signals and stops the child processes of the local cluster, the local
// databases, the conformance suites and the lab. It sees to it that none is left behind. The audit
// does this for itself, since it shares no code with what it checks.
package subprocess

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"
)

// Options say how a child is run. The zero value suits most.
type Options struct {
	// Name is what errors call it. The default is the program's name.
	Name string
	// Log is a file to which its output is appended, and which errors quote.
	// Without one, the output goes where the command says.
	Log string
	// CrashSignal ends it at once. The default is SIGKILL.
	CrashSignal syscall.Signal
	// Grace is how long [Process.Stop] waits. The default is 15 s.
	Grace time.Duration
	// WatchesParent says that it calls [WithParent], and so stops cleanly when this process ends.
	// On Linux any other child is sent its CrashSignal then, or when the thread that started it ends.
	WatchesParent bool
	// ShareGroup keeps it in this process's group, so that whoever pauses that pauses it too.
	// Otherwise it leads its own, which keeps Ctrl-C from it and lets a signal reach its descendants.
	ShareGroup bool
}

// A Process is a child that has been started. Its methods may be called concurrently.
type Process struct {
	Options

	cmd    *exec.Cmd
	killed atomic.Bool
	done   chan struct{}
}

// Start starts a command. The caller must not wait for the command itself.
func Start(cmd *exec.Cmd, opts Options) (*Process, error) {
	p := &Process{Options: opts, cmd: cmd, done: make(chan struct{})}
	p.Name = cmp.Or(p.Name, filepath.Base(cmd.Path))
	p.CrashSignal = cmp.Or(p.CrashSignal, syscall.SIGKILL)
	p.Grace = cmp.Or(p.Grace, 15*time.Second)
	if p.Log != "" {
		log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return nil, err
		}
		defer log.Close()
		cmd.Stdout, cmd.Stderr = log, log
	}
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, new(syscall.SysProcAttr))
	if err := leadGroup(cmd.SysProcAttr, !p.ShareGroup); err != nil {
		return nil, err
	}
	if !p.WatchesParent {
		signalOnParentDeath(cmd.SysProcAttr, p.CrashSignal)
	}
	if err := giveParentPipe(cmd); err != nil {
		return nil, err
	}
	// A descendant that has kept an output pipe open must not hide the child's end.
	cmd.WaitDelay = cmp.Or(cmd.WaitDelay, time.Second)
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("starting %s: %w", p.Name, err)
	}
	go func() {
		_ = cmd.Wait() // State says how it ended
		if !p.ShareGroup {
			signalGroup(p.PID(), syscall.SIGKILL) // any descendants that are left
		}
		close(p.done)
	}()
	return p, nil
}

// PID returns the process id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Running reports whether the process has yet to end.
func (p *Process) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// State waits for the process to end, and says how it did.
func (p *Process) State() *os.ProcessState {
	<-p.done
	return p.cmd.ProcessState
}

// Signal signals the process and the group that it leads. It does nothing once the process has
// ended, since its id may be another's by then.
func (p *Process) Signal(s syscall.Signal) {
	if p.ShareGroup {
		_ = p.cmd.Process.Signal(s) // either fails only if the process has just ended
	} else if p.Running() {
		signalGroup(p.PID(), s)
	}
}

// Kill crashes the process, and returns once it has ended. From then on [Process.Stop] reports nothing.
func (p *Process) Kill() {
	p.killed.Store(true)
	p.Signal(p.CrashSignal)
	<-p.done
}

// Stop sends SIGTERM and waits. It is an error if the process ends badly or has already done so,
// or if it is still running after the grace period, when it is killed.
func (p *Process) Stop() error {
	p.Signal(syscall.SIGTERM)
	select {
	case <-p.done:
		if p.killed.Load() || p.State().Success() {
			return nil
		}
		return fmt.Errorf("%s ended with %v%s", p.Name, p.State(), p.quoteLog())
	case <-time.After(p.Grace):
		p.Kill()
		return fmt.Errorf("%s was still running %v after SIGTERM%s", p.Name, p.Grace, p.quoteLog())
	}
}

// AwaitReady calls probe until it succeeds. If the process or the context ends first, it kills the
// process and returns the probe's last error.
func (p *Process) AwaitReady(ctx context.Context, probe func(context.Context) error) error {
	for {
		err := probe(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(10 * time.Millisecond):
			continue
		case <-p.done:
		case <-ctx.Done():
		}
		p.Kill()
		return fmt.Errorf("%s did not start: %w%s", p.Name, err, p.quoteLog())
	}
}
