package library

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log"
	"log/slog"
	"net"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/conform"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/subprocess"
)

// The roles in which the test binary stands in for a test application.
const (
	sound  = "sound-application"
	flawed = "flawed-application"
)

func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != sound && os.Args[1] != flawed {
		os.Exit(m.Run())
	}
	socket := os.Args[2]
	if os.Args[1] == flawed {
		socket = spoil(socket)
	}
	log.Fatal(reference.RunTestApplication(context.Background(), socket, os.Args[3]))
}

func configure(t *testing.T, role string) Config {
	binary, err := localcluster.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return Config{Binary: binary, Command: []string{os.Args[0], role}, Logger: slog.New(slog.DiscardHandler)}
}

func wantPass(t *testing.T, run func(report func(conform.Result)) (logs string, err error)) {
	logs, err := run(func(r conform.Result) {
		if len(r.Failures) > 0 {
			t.Errorf("%s: %s", r.Case, strings.Join(r.Failures, "\n"))
		}
	})
	if err != nil || logs != "" {
		t.Errorf("the logs are in %s, and the error is %v", logs, err)
	}
}

func TestTheReferenceLibraryConforms(t *testing.T) {
	t.Parallel()
	wantPass(t, func(report func(conform.Result)) (string, error) {
		return Run(t.Context(), configure(t, sound), report)
	})
}

// These faults are no test of a library, so they are not in the suite.
func TestAnswersAreTrueThroughPausesAndCrashesAroundTheAgent(t *testing.T) {
	t.Parallel()
	faults := testCase{"under load", func(t *trial) {
		pause := func(p *subprocess.Process) { // for longer than a lease, and than the deadline for a vote
			t.check(syscall.Kill(p.PID(), syscall.SIGSTOP))
			time.Sleep(keelwright.Lease + 500*time.Millisecond)
			t.check(syscall.Kill(p.PID(), syscall.SIGCONT))
		}
		t.db.SetMaxIdleConns(0) // or the audit would meet connections from before the crash
		t.underLoad(
			func() { pause(t.b.app) },
			func() { pause(t.b.agent) },
			func() {
				t.server.Kill()
				t.check(t.server.Start())
				t.db.SetMaxIdleConns(2)
			},
			func() {
				for i, acceptor := range t.cluster.Issuer.Acceptors {
					t.cluster.Acceptors[i].Kill()
					t.a.agent.Kill()
					t.check(t.cluster.StartAcceptor(acceptor.ID))
					t.check(t.revive(t.ctx))
				}
			},
			func() { t.check(t.b.agent.Stop()) },
		)
	}}
	wantPass(t, func(report func(conform.Result)) (string, error) {
		return runCases(t.Context(), configure(t, sound), []testCase{faults}, report)
	})
}

// Each flaw changes what the reference library sends, and only the case that it names is run to catch it.
var flaws = []struct{ pattern, replacement, caughtBy string }{
	{`,"key":\{[^}]*\}`, ``, "a key commits once"},
	{`,"traceparent":"[^"]*"`, ``, "its trace context reaches"},
	{`,"announce":true`, ``, "a client that loses its agent"},
	{`,"error":\{"reason":"changed its mind"\}`, ``, "a function that fails commits nothing"},
	{`"error":\{"message":"sold out","cause":"declined"`, `"error":{"message":"sold out"`, "it can decline"},
	{`%20`, `+`, "a caller in Go reaches the library"},
	{`,"refusal":"elsewhere"`, ``, "calls find the replica"},
}

func TestEachFlawIsCaught(t *testing.T) {
	t.Parallel()
	var names []string
	for _, f := range flaws {
		names = append(names, f.caughtBy)
	}
	cfg, caught := configure(t, flawed), 0
	cfg.Only = regexp.MustCompile(strings.Join(names, "|"))
	logs, err := Run(t.Context(), cfg, func(r conform.Result) {
		if t.Log(r); len(r.Failures) > 0 {
			caught++
		}
	})
	if err := errors.Join(err, os.RemoveAll(logs)); caught != len(flaws) || err != nil {
		t.Errorf("%d flaws of %d were caught, and the error is %v", caught, len(flaws), err)
	}
}

// spoil returns a socket that leads to the agent's, with the flaws in between.
func spoil(agent string) string {
	ln, err := net.Listen("unix", agent+".flawed")
	if err != nil {
		log.Fatal(err)
	}
	relay := func(library net.Conn) {
		defer library.Close()
		onward, err := net.Dial("unix", agent)
		if err != nil {
			return
		}
		go func() {
			defer onward.Close()
			for lines := bufio.NewScanner(library); lines.Scan(); {
				line := lines.Text()
				for _, f := range flaws {
					line = regexp.MustCompile(f.pattern).ReplaceAllString(line, f.replacement)
				}
				_, _ = io.WriteString(onward, line+"\n") // if it fails, so does the copy
			}
		}()
		_, _ = io.Copy(library, onward)
	}
	go func() {
		for library, err := ln.Accept(); err == nil; library, err = ln.Accept() {
			go relay(library)
		}
	}()
	return ln.Addr().String()
}
