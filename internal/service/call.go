package service

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/internal/ticket"
)

// Call is described at the root package's.
type Call struct {
	scope   scope.Scope
	host    *Host
	entered *OpenCall
	service string
	work    api.Work
	ctx     context.Context // its handler's
	stop    func()          // ends that

	sealing    sync.Once
	tally      steps.Tally // of its further calls, once it is sealed
	unfinished error       // what its handler had left undone by then, if the store can tell
}

// Join is described at the root package's.
func (s *Service) Join(ctx context.Context, service string, info api.WorkInfo, nonce uint64) (context.Context, *Call, error) {
	return s.join(ctx, service, info, nonce, nil)
}

func (s *Service) join(
	ctx context.Context, service string, info api.WorkInfo, nonce uint64, offer *ticket.Offer,
) (context.Context, *Call, error) {
	h := s.host
	name, served := shard.Among(h.Services, service)
	switch {
	case !served:
		return nil, nil, fmt.Errorf("%w: this process's credential does not name the service %q", api.ErrInvalid, service)
	case !h.HasWorkStore():
		return nil, nil, fmt.Errorf("%w: service %q: %w", api.ErrInvalid, service, api.ErrPlainStore)
	}
	service = name
	key := steps.Key{Name: info.Name, Client: info.Client, Service: service}
	entered, err := h.Join(ctx, key, nonce, info.First)
	if err != nil {
		return nil, nil, err
	}
	call := new(Call)
	info.Joined = true
	call.init(h, entered, service, info)
	call.scope.Inherit(ctx)
	slot := scope.SlotOf(ctx)
	if slot != shard.None {
		ctx = scope.WithSlot(ctx, shard.None) // the handler's own calls have keys of their own
	}
	ctx, cancel := context.WithCancel(ctx)
	unhook := context.AfterFunc(entered.Work.Context(), cancel)
	call.stop = func() {
		unhook()
		cancel()
	}
	ctx = call.scope.Attach(ctx)
	call.ctx = ctx
	work, err := h.Begin(ticket.WithOffer(ctx, offer), entered, service, info)
	// The agent's work belongs to one of the processes that share it, and is elsewhere for the others.
	if owned, ok := work.(interface{ CheckCaller(context.Context) error }); ok && err == nil {
		err = owned.CheckCaller(ctx)
	}
	intact := true
	if err == nil {
		intact, err = h.p.sharding.FenceCall(ctx, entered.Work, work, slot)
	}
	if !intact {
		_, err = call.End(err) // which takes the earlier calls' work with it
		return nil, nil, err
	} else if err != nil {
		call.stop()
		h.Withdraw(entered)
		return nil, nil, err
	}
	call.work = work
	return ctx, call, nil
}

func (c *Call) init(h *Host, entered *OpenCall, service string, info api.WorkInfo) {
	c.host, c.entered, c.service = h, entered, service
	c.scope.InitForCall(c, info, &h.Routes)
}

// CallFrom is for middleware and stores. It returns the call whose handler has this context, or nil.
func CallFrom(ctx context.Context) *Call {
	if s := scope.From(ctx); s != nil {
		call, _ := s.Call().(*Call)
		return call
	}
	return nil
}

// Run is described at the root package's.
func (c *Call) Run(ctx context.Context, checkUse func() error, f func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	unhook := context.AfterFunc(c.ctx, cancel)
	defer func() {
		c.seal()
		unhook() // or the stop would start a goroutine
		c.stop()
		cancel()
	}()
	c.scope.SetUseCheck(checkUse)
	defer c.scope.EnterFunction()()
	return f(c.scope.Attach(ctx))
}

// A FinishChecker is work that can tell what a handler has left undone.
type FinishChecker interface{ CheckFinished(*Call) error }

// seal returns what the call's further calls have come to. No more can be made.
func (c *Call) seal() steps.Tally {
	c.sealing.Do(func() {
		if work, ok := c.work.(FinishChecker); ok {
			c.unfinished = work.CheckFinished(c)
		}
		c.tally = c.scope.Close(context.Background())
	})
	return c.tally
}

// Work returns what the store's Begin did.
func (c *Call) Work() api.Work {
	c.scope.Use()
	return c.work
}

// Used reports whether the handler has asked for the call's work, made a further call, or called [MayDoNothing].
func (c *Call) Used() bool { return c.scope.Used() }

// Client returns the name of the client whose transaction this is.
func (c *Call) Client() string { return c.scope.Client() }

// Service returns the name of the service that was called.
func (c *Call) Service() string { return c.service }

// End is described at the root package's.
func (c *Call) End(err error) (api.Receipts, error) {
	defer c.stop()
	reply := c.exit(steps.Reply{}, err)
	c.entered.NameIn(&reply)
	if err == nil && reply.Failure != nil {
		err = api.NewStepError(reply.Failure)
	}
	return reply.Encode(), err
}

// exit completes a call's reply. The locks of a call that failed are free before anybody hears of it.
func (c *Call) exit(reply steps.Reply, err error) steps.Reply {
	tally := c.seal()
	return exitCall(c.host, c.entered, c.service, tally, reply, cmp.Or(err, c.unfinished))
}

// exitCall takes what the call's further calls have come to.
func exitCall(h *Host, entered *OpenCall, service string, tally steps.Tally, reply steps.Reply, err error) steps.Reply {
	if len(tally.Receipts) >= steps.MaxReceipts {
		tally.Receipts = tally.Receipts[:steps.MaxReceipts]
		tally.Fail(&protocol.Why{Cause: protocol.Failed, Service: service, Reason: "the call has made too many further calls"})
	}
	if reply.Declines = tally.PassOn(service); len(reply.Declines) > 0 && len(reply.Value) > 0 {
		tally.Fail(reply.Declines[0]) // a step's result leaves them no room, so its client could not judge them
	}
	reply.Receipts, reply.Conflict = tally.Receipts, tally.Conflict
	if tally.Failure != nil {
		reply.Failure, reply.Fatal = tally.Failure, true
	} else if err != nil {
		reply.Failure = api.WhyFailed(service, err)
	}
	if reply.Failure != nil {
		reply.Value, reply.Found = nil, false
	}
	h.Exit(entered, &reply)
	tally.Stray.PassOn(&reply)
	h.p.watchCall(service, reply.Failure)
	return reply
}

// Admit is described at the root package's.
// The body is nil if the caller cannot see it.
func (s *Service) Admit(
	ctx context.Context, text, request string, body *ticket.Body,
) (context.Context, *Call, error) {
	t, err := s.tickets.Check(s.host.Keyring, text, request)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", api.ErrBadTicket, err)
	}
	if _, served := shard.Among(s.host.Services, t.Service); !served {
		return nil, nil, fmt.Errorf("%w: it is for the service %s, and this is not that", api.ErrBadTicket, t.Service)
	}
	if s.ledger == nil && s.host.HasWorkStore() {
		return nil, nil, fmt.Errorf("%w: service %q: %w", api.ErrInvalid, t.Service, ticket.ErrNoLedger)
	}
	if s.tickets.Used(t) {
		return nil, nil, api.ErrReplayed
	}
	if t.Slot != shard.None {
		ctx = scope.WithSlot(ctx, t.Slot)
	}
	var offer *ticket.Offer
	if !s.host.IsShard() && body.IsShort() && t.CheckBody(body) == nil { // a shard may yet turn the call away
		offer = &ticket.Offer{Key: t.Key()}
	}
	info := api.WorkInfo{Name: t.Work, Client: t.Client, Priority: t.Priority, First: t.First}
	ctx, call, err := s.join(ctx, t.Service, info, t.Nonce, offer)
	if err != nil { // a call that was turned away may come again with the same ticket
		return nil, nil, err
	}
	if err := s.useUp(ctx, t, body, offer); err != nil { // last, so that a long body is in memory only if there is room
		call.stop()
		s.host.Withdraw(call.entered)
		return nil, nil, err
	}
	call.scope.SetChain(t.Chain, s.host.Keyring)
	return ctx, call, nil
}

// useUp makes a ticket good for no other call, if it is for this call's body.
func (s *Service) useUp(ctx context.Context, t ticket.Call, body *ticket.Body, offer *ticket.Offer) error {
	if offer == nil {
		if err := t.CheckBody(body); err != nil {
			return fmt.Errorf("%w: %w", api.ErrBadTicket, err)
		}
	}
	switch isNew, err := s.ledger.UseTicket(ticket.WithOffer(ctx, offer), t.Key()); {
	case err != nil && ctx.Err() != nil:
		return api.ErrWorkEnded
	case err != nil:
		return fmt.Errorf("recording the call's ticket: %w", err)
	case !isNew:
		return api.ErrReplayed
	}
	// The handler may show a reply at once, and a crash that lost the record would let it be shown again.
	if err := s.host.sync(); err != nil {
		return fmt.Errorf("flushing the call's ticket: %w", err)
	}
	s.tickets.NoteUsed(t, s.host.Keyring.Now())
	return nil
}

// Enlist is described at the root package's.
func (s *Service) Enlist(ctx context.Context) (context.Context, *Call, error) {
	caller := scope.From(ctx)
	switch own := CallFrom(ctx); {
	case caller == nil:
		return nil, nil, fmt.Errorf("%w: the context is not in a transaction", api.ErrInvalid)
	case own != nil && own.host == s.host && own.ctx == nil:
		return nil, nil, fmt.Errorf("%w: a store's own handler must use the transaction that it is given", api.ErrInvalid)
	case own != nil && own.host == s.host:
		return own.ctx, own, nil
	case s.host.IsShard():
		caller.Fail(errEnlistedShard) // or a function that ignores the error would commit without its write
		return nil, nil, errEnlistedShard
	}
	name := s.host.Services[0]
	enlisted, err := caller.Enlist(s, name, func() (scope.Callee, error) {
		// The call outlasts the statement that happens to be the first.
		_, call, err := s.Join(context.WithoutCancel(ctx), name, caller.Info(), 0)
		return call, err
	})
	if err != nil {
		return nil, nil, err
	}
	call := enlisted.(*Call)
	return call.ctx, call, nil
}

var errEnlistedShard = fmt.Errorf("%w: this database is one shard of its service, and may not own the rows: reach the service by a step or a joined call, with By", api.ErrInvalid)
