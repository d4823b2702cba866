// Package library is the conformance suite for the agent's libraries. It runs a library's test application
// against a real cluster, real agents and a real PostgreSQL server, beside a client and a service in Go.
package library

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"runtime"
	"slices"
	"sync"

	"github.com/keelwright/keelwright/internal/agent/conform"
)

// Config says what to test.
type Config struct {
	Binary  string         // the keelwright command
	Command []string       // the test application; the suite adds the agent's socket and a port
	Only    *regexp.Regexp // the cases to run; nil for all
	Logger  *slog.Logger   // of the client and the service in Go
}

type testCase struct {
	name string
	run  func(*trial)
}

// Run reports each case as it ends. If any fails, it keeps the processes' logs and returns their folder.
func Run(ctx context.Context, cfg Config, report func(conform.Result)) (logs string, err error) {
	cases := slices.DeleteFunc(slices.Concat(clientCases, participantCases, joiningCases, boundaryCases, sqlCases, costCases, killCases),
		func(c testCase) bool { return cfg.Only != nil && !cfg.Only.MatchString(c.name) })
	if len(cases) == 0 {
		return "", fmt.Errorf("no case matches %q", cfg.Only)
	}
	return runCases(ctx, cfg, cases, report)
}

func runCases(ctx context.Context, cfg Config, cases []testCase, report func(conform.Result)) (logs string, err error) {
	w, keep := &world{cfg: cfg}, false
	defer func() {
		if keep = keep || err != nil && ctx.Err() == nil; keep {
			logs = w.dir
		}
		err = errors.Join(err, w.close(keep))
	}()
	if err := w.start(ctx); err != nil {
		return "", err
	}
	for i, c := range cases {
		t := &trial{world: w, ctx: ctx, index: i}
		var wg sync.WaitGroup // a failure ends the goroutine
		wg.Go(func() { c.run(t) })
		if wg.Wait(); ctx.Err() != nil {
			return "", ctx.Err()
		}
		report(conform.Result{Case: c.name, Failures: t.failures})
		keep = keep || len(t.failures) > 0
		if err := w.revive(ctx); err != nil { // a case may end with a process down
			return "", err
		}
	}
	return "", nil
}

// A trial is one run of a case.
type trial struct {
	*world
	ctx   context.Context
	index int

	mu       sync.Mutex
	failures []string
}

// fatalf ends the goroutine that calls it.
func (t *trial) fatalf(format string, args ...any) {
	t.mu.Lock()
	t.failures = append(t.failures, fmt.Sprintf(format, args...))
	t.mu.Unlock()
	runtime.Goexit()
}

func (t *trial) check(err error) {
	if err != nil {
		t.fatalf("%v", err)
	}
}
