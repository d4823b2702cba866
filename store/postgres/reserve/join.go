package reserve

import (
	"cmp"
	"context"
	"fmt"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/service"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// NoHandler is the [Handler] of a store that takes only joined calls.
func NoHandler(context.Context, *Hold, keelwright.Request) error { return sqlwork.ErrNoHandler }

// Add adds what f asks for to the service's part of the context's transaction. The context is that of a joined HTTP or gRPC
// handler, or of the function of [keelwright.Client.Run], and the service must serve a [Store].
//
// As in a step, nothing is reserved until the client commits. So it is Run that reports "sold out", and not Add.
// A mistake in the use of the hold is returned, and aborts the try even if it is ignored.
func Add(ctx context.Context, service *keelwright.Service, f func(hold *Hold)) error {
	if keelwright.From(ctx) == nil {
		return fmt.Errorf("reserve: %w: nothing was done, since a reservation needs a transaction: have the caller use Run, or call Run here", keelwright.ErrInvalid)
	}
	ctx, call, err := service.Enlist(ctx)
	if err != nil {
		return err
	}
	w, ok := call.Work().(*work)
	if !ok {
		return fmt.Errorf("reserve: %w: the service %s does not serve a reservation store", keelwright.ErrInvalid, call.Service())
	}
	more := newHold(w.store.program, call.Service())
	f(more)
	ended := w.while(func() {
		if ctx.Err() != nil { // no receipt would cover it
			err = keelwright.ErrWorkEnded
			return
		}
		w.hold.uses, w.hold.err, err = append(w.hold.uses, more.uses...), cmp.Or(w.hold.err, more.err), more.err
	})
	return cmp.Or(ended, err)
}

var _ service.FinishChecker = (*work)(nil)

// CheckFinished is asked as a call's function returns. It fails the call if [Add] has met a mistake.
func (w *work) CheckFinished(*service.Call) (err error) {
	_ = w.while(func() { err = w.hold.err }) // work that has ended fails the call anyway
	return err
}
