package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
)

// These tests run the real binary, as a user would.
var binary string

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "keelwright-test-"))
	defer os.RemoveAll(dir)
	binary = must(localcluster.Build(dir))
	os.Unsetenv(profileVariable)
	os.Setenv("GORACE", "atexit_sleep_ms=0") // or every command takes a second to exit
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A shell runs commands in a folder of its own.
type shell struct {
	*testing.T
	ctx context.Context
	dir string
}

// Most shells run a cluster against real deadlines, and scripts/test allows a package about four cores, however many the machine has.
var shells = make(chan struct{}, 8)

func newShell(t *testing.T) shell {
	t.Parallel()
	return newShellAlone(t)
}

// newShellAlone is for a test that cannot be parallel.
func newShellAlone(t *testing.T) shell {
	shells <- struct{}{}
	t.Cleanup(func() { <-shells })
	dir := t.TempDir()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	t.Cleanup(cancel)
	return shell{t, ctx, dir}
}

func (s shell) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, binary, strings.Fields(line)...)
	cmd.Dir, cmd.Stderr = s.dir, new(bytes.Buffer)
	cmd.Env = append(os.Environ(), "TMPDIR="+s.dir)
	return cmd
}

// ok runs a command that must succeed and print each of wants, and returns its output.
func (s shell) ok(line string, wants ...string) string {
	s.Helper()
	cmd := s.command(line)
	out, err := cmd.Output()
	if err != nil {
		s.Fatalf("keelwright %s: %v\n%s%s", line, err, out, cmd.Stderr)
	}
	for _, want := range wants {
		if !strings.Contains(string(out), want) {
			s.Errorf("keelwright %s did not print %q:\n%s", line, want, out)
		}
	}
	return string(out)
}

// fails runs a command that must exit with status 1 and an error that says want.
func (s shell) fails(line, want string) {
	s.Helper()
	cmd := s.command(line)
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != 1 || !strings.Contains(fmt.Sprint(cmd.Stderr), want) {
		s.Errorf("keelwright %s: %v, want an error that says %q:\n%s", line, err, want, cmd.Stderr)
	}
}

// start runs a command in the background. If into is not nil, it waits for the command's JSON.
func (s shell) start(line string, into any) *exec.Cmd {
	s.Helper()
	cmd := s.command(line)
	out := must(cmd.StdoutPipe())
	if err := cmd.Start(); err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() {
		if cmd.ProcessState == nil {
			s.terminate(cmd)
		}
	})
	if into != nil {
		if err := json.NewDecoder(out).Decode(into); err != nil {
			s.Fatalf("keelwright %s: %v", line, err)
		}
	}
	return cmd
}

// terminate expects SIGTERM to end a command cleanly.
func (s shell) terminate(cmd *exec.Cmd) {
	s.Helper()
	_ = cmd.Process.Signal(syscall.SIGTERM)
	if err := cmd.Wait(); err != nil {
		s.Errorf("%v, after SIGTERM: %v\n%s", cmd.Args[1:], err, cmd.Stderr)
	}
}

// eventually repeats a command until it prints want, whatever its exit status.
func (s shell) eventually(line, want string) {
	s.Helper()
	var last []byte
	for s.ctx.Err() == nil {
		cmd := s.command(line)
		cmd.Stderr = nil
		if out, _ := cmd.CombinedOutput(); len(out) > 0 {
			last = out
		}
		if strings.Contains(string(last), want) {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
	s.Fatalf("keelwright %s never printed %q:\n%s", line, want, last)
}

// found makes a cluster in ./c, and returns its addresses.
func (s shell) found(acceptors int) []string {
	s.Helper()
	addresses := must(localcluster.FreeAddresses(acceptors))
	s.ok("init c --services yard --acceptors "+strings.Join(addresses, ","), "c/acceptor-0/", "c/services/yard.toml")
	return addresses
}

func TestEveryCommandHasHelpWithExamples(t *testing.T) {
	s := newShell(t)
	for _, cmd := range rootCommand().Commands() {
		s.ok(cmd.Name()+" --help", "Examples:\n  keelwright "+cmd.Name())
		if cmd.Name() != "demo" && cmd.Flags().Lookup("json") == nil { // which is only for watching
			t.Errorf("%s has no --json", cmd.Name())
		}
	}
}

func TestDemo(t *testing.T) {
	s := newShell(t)
	out := s.ok("demo", "waiting for customs", "kill -9", "after the kill", "The books balance.")
	if !strings.HasSuffix(out, "go run ./cmd/keelwright-lab run scenarios/peak.toml --out out/peak\n") {
		t.Errorf("the demo does not end by naming the lab:\n%s", out)
	}
	if left := must(os.ReadDir(s.dir)); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}
