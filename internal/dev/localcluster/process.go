package localcluster

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	stopGrace = 15 * time.Second
	// childVariable tells a child that its standard input is a pipe from its parent.
	childVariable = "KEELWRIGHT_EXIT_WITH_PARENT"
)

// A Process is a child that does not outlive this process, provided that it calls [WithParent].
type Process struct {
	Name string
	Log  string // the file that takes its output

	cmd  *exec.Cmd
	done chan struct{}
	err  error // set before done is closed
}

// WithParent returns a context that, in a child of [Spawn], ends when the parent does. The
// kernel closes the parent's end of the pipe however it dies, so this survives SIGKILL.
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

// Spawn runs the cluster's binary with the given arguments. [Cluster.Stop] stops it.
func (c *Cluster) Spawn(name string, args ...string) (*Process, error) {
	return c.spawn(name, exec.Command(c.binary, args...), new(syscall.SysProcAttr))
}

// SpawnProgram is [Cluster.Spawn] for a program that knows nothing of [WithParent]. Except on
// Linux, it outlives this process if this process is killed.
func (c *Cluster) SpawnProgram(name, program string, args ...string) (*Process, error) {
	return c.spawn(name, exec.Command(program, args...), endWithParent())
}

func (c *Cluster) spawn(name string, cmd *exec.Cmd, attributes *syscall.SysProcAttr) (*Process, error) {
	p := &Process{Name: name, Log: c.Join(name + ".log"), cmd: cmd, done: make(chan struct{})}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p.cmd.Stdout, p.cmd.Stderr = log, log
	p.cmd.Env = append(os.Environ(), childVariable+"=1")
	// Its own process group keeps Ctrl-C from it, so that the parent chooses the order of stopping.
	p.cmd.SysProcAttr, attributes.Setpgid = attributes, true
	if _, err := p.cmd.StdinPipe(); err != nil { // cmd holds it open until Wait returns
		return nil, err
	}
	if err := p.cmd.Start(); err != nil {
		return nil, fmt.Errorf("starting %s: %w", name, err)
	}
	go func() {
		if err := p.cmd.Wait(); err != nil {
			p.err = fmt.Errorf("%s ended with %w; its log ends:\n%s", name, err, tail(p.Log))
		}
		close(p.done)
	}()
	c.children = append(c.children, p)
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

// Kill sends SIGKILL, and returns once the process has ended.
func (p *Process) Kill() {
	_ = p.cmd.Process.Kill() // it fails only if the process has ended
	<-p.done
	p.err = nil
}

// Stop sends SIGTERM and waits. It is an error if the process ends badly or has to be killed.
func (p *Process) Stop() error {
	_ = p.cmd.Process.Signal(syscall.SIGTERM)
	select {
	case <-p.done:
		return p.err
	case <-time.After(stopGrace):
		p.Kill()
		return fmt.Errorf("%s was still running %v after SIGTERM; its log ends:\n%s", p.Name, stopGrace, tail(p.Log))
	}
}

func tail(path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return "  " + strings.Join(lines[max(0, len(lines)-20):], "\n  ")
}

// Build compiles the keelwright command into dir for a test, with the race detector if the test
// has it, and returns the binary's path.
func Build(dir string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(dir, "keelwright"))
	if err != nil {
		return "", err
	}
	info, ok := debug.ReadBuildInfo()
	race := ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/keelwright/keelwright").Output()
	if err != nil {
		return "", fmt.Errorf("building keelwright needs Go, and must be done in a clone of its repository: %w", err)
	}
	source := filepath.Join(strings.TrimSpace(string(root)), "cmd", "keelwright")
	out, err := exec.Command("go", "-C", source, "build", fmt.Sprint("-race=", race), "-o", binary).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building keelwright: %w\n%s", err, out)
	}
	return binary, nil
}
