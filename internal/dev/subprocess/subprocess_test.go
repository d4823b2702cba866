package subprocess

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/notrun"
)

const roleVariable = "SUBPROCESS_TEST_ROLE"

// The test binary is also a parent that will be killed, and that parent's child.
func TestMain(m *testing.M) {
	switch role := os.Getenv(roleVariable); role {
	case "":
		m.Run()
	case "child", "watching child":
		ctx := context.Background()
		if role == "watching child" {
			ctx, _ = WithParent(ctx)
		}
		fmt.Print("!")
		select {
		case <-ctx.Done():
		case <-time.After(time.Hour):
		}
	default:
		cmd := self(strings.Replace(role, "parent", "child", 1))
		cmd.Stdout = os.Stdout
		if _, err := Start(cmd, Options{WatchesParent: role == "watching parent"}); err != nil {
			panic(err)
		}
		time.Sleep(time.Hour)
	}
}

func self(role string) *exec.Cmd {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), roleVariable+"="+role)
	return cmd
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// started returns once the command has written a byte. Its second result waits until every process
// that inherited the command's output has ended.
func started(t *testing.T, cmd *exec.Cmd) (p *Process, awaitAll func()) {
	r, w, err := os.Pipe()
	check(t, err)
	t.Cleanup(func() { r.Close() })
	check(t, r.SetDeadline(time.Now().Add(time.Minute)))
	cmd.Stdout = w
	p, err = Start(cmd, Options{})
	check(t, errors.Join(err, w.Close()))
	t.Cleanup(p.Kill)
	_, err = r.Read(make([]byte, 1))
	check(t, err)
	return p, func() {
		if _, err := io.ReadAll(r); err != nil {
			t.Errorf("%v left a descendant behind: %v", cmd.Args, err)
		}
	}
}

func TestNoDescendantIsLeftBehind(t *testing.T) {
	p, awaitAll := started(t, exec.Command("sh", "-c", "sleep 600 & echo; wait"))
	p.Kill()
	awaitAll()
	_, awaitAll = started(t, exec.Command("sh", "-c", "sleep 600 & echo"))
	awaitAll()
}

func TestAChildEndsWhenItsParentIsKilled(t *testing.T) {
	for _, role := range []string{"watching parent", "parent"} {
		t.Run(role, func(t *testing.T) {
			if role == "parent" && runtime.GOOS != "linux" {
				notrun.SkipIf(t, errors.New("only Linux signals a child when its parent dies"))
			}
			p, awaitAll := started(t, self(role))
			p.Kill() // which does not reach the child, since that leads a group of its own
			awaitAll()
		})
	}
}

func TestStopReportsABadEnd(t *testing.T) {
	for _, c := range []struct {
		onTerm string
		grace  time.Duration
		want   string
	}{
		{"exit 0", time.Minute, "<nil>"},
		{"exit 3", time.Minute, "sh ended with exit status 3"},
		{"", time.Millisecond, "sh was still running 1ms after SIGTERM"},
	} {
		p, _ := started(t, exec.Command("sh", "-c", "trap '"+c.onTerm+"' TERM; echo; while :; do sleep 0.05; done"))
		p.Grace = c.grace
		if got := fmt.Sprint(p.Stop()); got != c.want || p.Running() {
			t.Errorf("trapping SIGTERM with %q: %s, running: %v", c.onTerm, got, p.Running())
		}
		p.Kill()
		check(t, p.Stop())
	}
}

func TestAFailedStartQuotesTheLog(t *testing.T) {
	p, err := Start(exec.Command("sh", "-c", "echo 'panic: no disk'; seq 100; exit 2"), Options{Log: filepath.Join(t.TempDir(), "log")})
	check(t, err)
	refused := errors.New("refused")
	err = p.AwaitReady(t.Context(), func(context.Context) error { return refused })
	if !errors.Is(err, refused) || !strings.Contains(err.Error(), "panic: no disk") {
		t.Error(err)
	}
}
