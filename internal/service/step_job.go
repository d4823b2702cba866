package service

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/steps"
)

// A stepJob runs a [Step] at its service, and is its handler's context. The handler sees it as a [Call], but few look,
// so that is made on demand: it would be a tenth of a service's garbage.
type stepJob struct {
	context.Context
	Step
	host *Host

	mu     sync.Mutex
	call   *Call
	joined context.Context // in the scope of that
	work   api.Work
	ended  bool
}

func newStepJob(h *Host, step Step) HostedJob {
	x := &h.stepJobs.Take(1)[0]
	x.Step, x.host = step, h
	return x
}

// Value implements [context.Context].
func (x *stepJob) Value(key any) any {
	if !scope.IsKey(key) {
		return x.Context.Value(key)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.call == nil {
		x.call = new(Call)
		x.call.init(x.host, x.Entered, x.Service, x.Info)
		x.call.work, x.joined = x.work, x.call.scope.Attach(x.Context)
		if x.ended { // the handler has kept its context
			x.call.scope.Close(context.Background())
		}
	}
	return x.joined.Value(key)
}

func (x *stepJob) setWork(work api.Work) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.work = work; x.call != nil {
		x.call.work = work
	}
}

func (x *stepJob) Run(h *Host, j *Job) error {
	x.Context = j.Context()
	reply, err := x.Execute(x, h, x.setWork)
	if errors.Is(err, api.ErrElsewhere) { // a joined call is under way, so there was no receipt to follow
		err = fmt.Errorf("a joined call has begun the work at another replica, so for this step it counts as %w", api.ErrConflict)
	}
	if _, checks := x.work.(FinishChecker); checks {
		scope.From(x) // the store looks, even if the handler has not
	}
	x.mu.Lock()
	call := x.call
	x.ended = true
	x.mu.Unlock()
	if call != nil {
		x.SetReply(h, call.exit(reply, err))
	} else {
		x.SetReply(h, exitCall(h, x.Entered, x.Service, steps.Tally{}, reply, err))
	}
	return nil
}
