// Package conform runs the stores' conformance suite against an HTTP service, through the same
// code by which the agent calls it.
package conform

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"sync"

	"github.com/keelwright/keelwright/internal/agent"
	"github.com/keelwright/keelwright/store/storetest"
)

// A Result is how one case went. It passed if there are no failures.
type Result struct {
	Case     string   `json:"case"`
	Failures []string `json:"failures,omitempty"`
}

// Run tests the service at an address, and reports each case as it ends. Given a command, it
// starts the service, and kills it wherever a case calls for a crash. Given none, it expects the
// service to be running, and the cases go on as if each crash had lost nothing.
func Run(ctx context.Context, address string, command []string, report func(Result)) error {
	store, err := agent.NewStore(address)
	if err != nil {
		return err
	}
	other, err := agent.NewStore(address)
	if err != nil {
		return err
	}
	service := &process{command: command, store: store}
	defer service.kill()
	if err := service.start(ctx); err != nil {
		return err
	}
	for name, run := range cases() {
		failures := try(run, newSubject(ctx, store, other, service))
		if ctx.Err() != nil {
			break
		}
		report(Result{name, failures})
	}
	return ctx.Err()
}

// cases yields those of every store, and then those that only a service needs.
func cases() iter.Seq2[string, func(storetest.T, *subject)] {
	return func(yield func(string, func(storetest.T, *subject)) bool) {
		for name, run := range storetest.Cases() {
			if !yield(name, func(t storetest.T, s *subject) { run(t, s) }) {
				return
			}
		}
		for _, c := range overlapCases {
			if !yield(c.name, c.run) {
				return
			}
		}
	}
}

func try(run func(storetest.T, *subject), s *subject) (failures []string) {
	t := &recorder{ctx: s.ctx}
	var wg sync.WaitGroup // Fatal ends the goroutine
	wg.Go(func() { run(t, s) })
	wg.Wait()
	return t.failures
}

// A recorder is a [storetest.T] outside `go test`.
type recorder struct {
	ctx      context.Context
	mu       sync.Mutex
	failures []string
}

func (r *recorder) Context() context.Context { return r.ctx }
func (r *recorder) Helper()                  {}

func (r *recorder) Error(args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, fmt.Sprint(args...))
}

func (r *recorder) Fatal(args ...any) {
	r.Error(args...)
	runtime.Goexit()
}

func (r *recorder) Errorf(format string, args ...any) { r.Error(fmt.Sprintf(format, args...)) }
func (r *recorder) Fatalf(format string, args ...any) { r.Fatal(fmt.Sprintf(format, args...)) }
