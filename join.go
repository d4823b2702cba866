package keelwright

import (
	"context"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// A Call is one call of a service within a transaction, from [Service.Join] until [Call.End].
type Call struct {
	scope   Scope
	hosting *hosting
	entered *steps.Call[*openWork]
	service string
	work    Work
	ctx     context.Context // its handler's
	stop    func()          // ends that
}

// Join is for code that carries transactions over another protocol, such as HTTP. It makes a call part
// of some work, which it begins in the store if this is the first. The caller must have authenticated
// the info. A nonce other than 0 can be used once in the work; a repeat gets [ErrReplayed].
//
// The context that it returns is the handler's. It ends with the call, or sooner with the work. Calls
// may overlap, and then share the [Work].
func (s *Service) Join(ctx context.Context, service string, info WorkInfo, nonce uint64) (context.Context, *Call, error) {
	h := s.hosting
	switch {
	case !slices.Contains(h.services, service):
		return nil, nil, fmt.Errorf("%w: this process's credential does not name the service %q", ErrInvalid, service)
	case h.store == nil:
		return nil, nil, fmt.Errorf("%w: service %q: %w", ErrInvalid, service, errPlainStore)
	}
	key := steps.Key{Name: info.Name, Client: info.Client, Service: service}
	entered, _, err := h.enter(key, nonce, 0, steps.Route{})
	if err == steps.ErrEnded {
		return nil, nil, ErrWorkEnded
	} else if err != nil {
		return nil, nil, err
	}
	call := new(Call)
	info.Joined = true
	call.init(h, entered, service, info)
	if outer := From(ctx); outer != nil && outer.info.Name == info.Name { // the caller's own database is joining
		call.scope.client, call.scope.via = outer.client, outer.via
	}
	ctx, cancel := context.WithCancel(ctx)
	unhook := context.AfterFunc(entered.Work.Context(), cancel)
	call.stop = func() {
		unhook()
		cancel()
	}
	ctx = call.scope.attach(ctx)
	call.ctx = ctx
	if err := h.p.guard(func() error { return call.begin(ctx) }); err != nil {
		call.stop()
		h.table.Withdraw(entered)
		h.discard(entered.Work)
		return nil, nil, err
	}
	return ctx, call, nil
}

func (c *Call) init(h *hosting, entered *steps.Call[*openWork], service string, info WorkInfo) {
	c.hosting, c.entered, c.service = h, entered, service
	c.scope.info, c.scope.call = info, c
}

func (c *Call) begin(ctx context.Context) (err error) {
	c.work, err = c.hosting.begin(ctx, c.entered.Work, c.service, c.scope.info)
	return err
}

// CallFrom returns the call whose handler has this context, or nil.
func CallFrom(ctx context.Context) *Call {
	if s := From(ctx); s != nil {
		return s.call
	}
	return nil
}

// Work returns what the store's Begin did.
func (c *Call) Work() Work { return c.work }

// Service returns the name of the service that was called.
func (c *Call) Service() string { return c.service }

// End ends the call, and must be called once. The receipts go back to the caller whatever the error.
//
// If the handler failed, its error discards all of the transaction's work at this service, and the try
// cannot commit. Only a [Decline] by the service's one call so far lets it go on without the service.
// End returns that error, or its own if the work has ended or a further call has failed.
func (c *Call) End(err error) (Receipts, error) {
	defer c.stop()
	reply := c.exit(steps.Reply{}, err)
	if err == nil && reply.Failure != nil {
		err = newStepError(reply.Failure)
	}
	return reply.Encode(), err
}

// exit completes a call's reply. The locks of a call that failed are free before anybody hears of it.
func (c *Call) exit(reply steps.Reply, err error) steps.Reply {
	tally := c.scope.close()
	if len(tally.Receipts) >= steps.MaxReceipts {
		tally.Receipts = tally.Receipts[:steps.MaxReceipts]
		tally.Fail(&protocol.Why{Cause: protocol.Failed, Service: c.service, Reason: "the call has made too many further calls"})
	}
	reply.Receipts, reply.Conflict = tally.Receipts, tally.Conflict
	if tally.Failure != nil {
		reply.Failure, reply.Fatal = tally.Failure, true
	} else if err != nil {
		reply.Failure = whyFailed(c.service, err)
	}
	if reply.Failure != nil {
		reply.Value, reply.Found = nil, false
	}
	if c.hosting.table.Exit(c.entered, &reply) {
		c.hosting.discard(c.entered.Work)
	}
	return reply
}
