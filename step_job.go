package keelwright

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/keelwright/keelwright/internal/sdk"
	"github.com/keelwright/keelwright/internal/steps"
)

// A stepJob runs a [Step] at its service, and is its handler's context. The handler sees it as a [Call], but few look,
// so that is made on demand: it would be a tenth of a service's garbage.
type stepJob struct {
	context.Context
	sdk.Step
	host *sdk.Host

	mu    sync.Mutex
	call  *Call
	work  Work
	ended bool
}

func newStepJob(h *sdk.Host, step sdk.Step) sdk.HostedJob { return &stepJob{Step: step, host: h} }

// Value implements [context.Context].
func (x *stepJob) Value(key any) any {
	if key != (ContextKey{}) {
		return x.Context.Value(key)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.call == nil {
		x.call = new(Call)
		x.call.init(x.host, x.Entered, x.Service, x.Info)
		x.call.work = x.work
		if x.ended { // the handler has kept its context
			x.call.scope.Close(context.Background())
		}
	}
	return &x.call.scope
}

func (x *stepJob) setWork(work Work) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.work = work; x.call != nil {
		x.call.work = work
	}
}

func (x *stepJob) Run(h *sdk.Host, j *sdk.Job) error {
	x.Context = j.Context()
	reply, err := x.Execute(x, h, x.setWork)
	if errors.Is(err, ErrElsewhere) { // a joined call is under way, so there was no receipt to follow
		err = fmt.Errorf("a joined call has begun the work at another replica, so for this step it counts as %w", ErrConflict)
	}
	if _, checks := x.work.(finishChecker); checks {
		From(x) // the store looks, even if the handler has not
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
