// Safety: a mistake in this file can give a wrong answer.

package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/scope"
)

// A transaction's id is a hash of the receipts of its calls, so no call can be told it. A function that needs it runs
// as one more call of the same work, between the binding and the prepare.

var errCallsOnPrepare = errors.New("a function of OnPrepare has used another service, which is too late: it may use only its own service's store")

// OnPrepare is described at the root package's.
func OnPrepare(ctx context.Context, f func(context.Context, api.ID) error) error {
	c := CallFrom(ctx)
	if c == nil && f != nil && scope.From(ctx) == nil && scope.IsRequest(ctx) { // whose statements have committed already
		return f(ctx, api.ID{})
	} else if c == nil || f == nil {
		return fmt.Errorf("%w: OnPrepare needs a function, and the context of a joined handler", api.ErrInvalid)
	}
	c.scope.Use()
	late := func(prepare context.Context, work api.Work, id protocol.ID) error {
		ctx, cancel := context.WithCancel(c.host.p.ctx) // the prepare's own refuses statements
		defer context.AfterFunc(prepare, cancel)()
		call := &Call{work: work, stop: cancel}
		call.init(c.host, c.entered, c.service, c.scope.Info())
		call.ctx = call.scope.Attach(ctx)
		err := call.Run(ctx, nil, func(ctx context.Context) error { return f(ctx, id.Bytes()) })
		if tally := call.seal(); len(tally.Receipts) > 0 {
			return errCallsOnPrepare
		} else if tally.Failure != nil {
			return cmp.Or(err, error(api.NewStepError(tally.Failure)))
		}
		return cmp.Or(err, call.unfinished)
	}
	if ctx.Err() != nil || c.ctx != nil && c.ctx.Err() != nil || !c.entered.Work.AddLate(late) {
		return api.ErrWorkEnded
	}
	return nil
}
