package stream

import (
	"context"
	"errors"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/postgres"
)

// A work is one transaction's work at the agent's service. It belongs to one library from its beginning, since
// it runs on a connection that is in that library's process.
type work struct {
	keelwright.Work
	holder *connection // nil if the work only reads claims, or no library was there to take it, which is enough to keep a key
	loan   *loan       // nil if the work is on one of the agent's own connections, and so can have no statements
	ended  func()      // tells the holder that it has been prepared or discarded

	queries   sync.RWMutex // each of the application's statements holds this for reading
	discarded bool
}

// A borrower is a store that can do work on an application's connection.
type borrower interface {
	BeginOn(context.Context, *postgres.Lender, postgres.Loan, string, keelwright.WorkInfo) (keelwright.Work, error)
}

type callerKey struct{}

// asCaller marks a context as that of a library's joined request or statement.
func (c *connection) asCaller(ctx context.Context) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// Begin implements [keelwright.WorkStore].
func (s *store) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	w, err := s.begin(ctx, service, info)
	if err != nil {
		return nil, err
	}
	return w, nil
}

func (s *store) begin(ctx context.Context, service string, info keelwright.WorkInfo) (_ *work, err error) {
	w := &work{ended: func() {}}
	if w.holder, _ = ctx.Value(callerKey{}).(*connection); w.holder == nil && !info.OnlyReadsClaims && info.Client != shard.Mover {
		if w.holder = s.server.handlers.pick(ctx.Done(), service); w.holder != nil && w.holder.isSwamped() {
			return nil, errBehind
		}
	}
	if w.holder != nil {
		w.ended = w.holder.noteWork()
	}
	if records, ok := s.WorkStore.(borrower); ok && w.holder != nil && w.holder.lender.Load() != nil {
		w.loan = w.holder.newLoan(ctx.Value(callerKey{}) == nil)
		w.Work, err = records.BeginOn(ctx, w.holder.lender.Load(), w.loan, service, info)
	} else {
		w.Work, err = s.WorkStore.Begin(ctx, service, info)
	}
	if err != nil {
		if w.ended(); w.loan != nil {
			w.holder.notePoolFailed(ctx, err)
		}
		return nil, err
	}
	if w.loan != nil {
		w.holder.notePoolWorks()
	}
	return w, nil
}

func (w *work) loanNumber() uint64 {
	if w.loan == nil {
		return 0
	}
	return w.loan.number
}

// CheckCaller is asked by [keelwright.Service.Join]. A call that it turns away leaves no trace, and may be sent again.
func (w *work) CheckCaller(ctx context.Context) error {
	switch {
	case ctx.Value(callerKey{}) == w.holder:
		return nil
	case w.holder == nil || w.holder.ctx.Err() != nil:
		return errLibraryGone
	}
	return keelwright.ErrElsewhere
}

// Prepare implements [keelwright.Work]. The SDK stops counting the lease here, but the work still depends on the application.
func (w *work) Prepare(ctx context.Context, req keelwright.Request) error {
	defer w.ended()
	if w.loan != nil {
		defer w.loan.endWithin(keelwright.Lease + leaseGrace).Stop()
	}
	return w.Work.Prepare(ctx, req)
}

// Discard implements [keelwright.Work].
func (w *work) Discard() {
	defer w.ended()
	if w.loan != nil {
		defer w.loan.endWithin(windUpTime).Stop()
	}
	w.queries.Lock() // the store would soon end the session of a statement that is running
	w.discarded = true
	w.queries.Unlock()
	w.Work.Discard()
}

// Call implements [keelwright.Work] by having a library run its handler. It returns as soon as ctx ends,
// whatever the application does, and the work is then discarded. So a handler that hangs keeps no locks.
func (w *work) Call(ctx context.Context, req keelwright.Request) error {
	giveUp := ctx.Done() // first, since asking for it tells the SDK's worker pool that this call blocks
	c := w.holder
	switch {
	case c == nil:
		return api.UncheckedError("the agent of " + req.Service + " is up, but no application has connected to it to handle payloads")
	case c.draining.Load() && !c.handlers.has(c, req.Service):
		return api.UncheckedError("the application of " + req.Service + " is stopping")
	case c.ctx.Err() == nil && !c.handlers.has(c, req.Service):
		return errors.New("an earlier call left this transaction's work in a process that handles no payloads of " + req.Service +
			": have every process that shares the agent serve them, or use only steps or only joined calls at this service")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // turns away any later statement
	s := c.scopes.add(ctx, c, payloadHandler, nil, func(*scope) (context.Context, *keelwright.Call, *work, error) {
		return ctx, keelwright.CallFrom(ctx), w, nil
	})
	c.send(&Message{Event: "handle", Scope: s.token, Loan: w.loanNumber(), Service: shard.Service(req.Service), Payload: req.Payload,
		Tx: idText(req.Tx), Client: keelwright.ClientName(ctx), Trace: TraceOf(ctx)})
	end := c.await(s, giveUp)
	if end.err != nil {
		return end.err
	}
	return req.SetResult(end.request.Result)
}
