package stream

import (
	"cmp"
	"context"
	"time"

	"github.com/keelwright/keelwright"
)

const (
	defaultTimeout = 10 * time.Second
	maxTimeout     = 10 * time.Minute
	busyRetryAfter = 100 * time.Millisecond
)

// transact begins one of the client's operations.
func (c *connection) transact(r *Request) *Error {
	timeout := cmp.Or(time.Duration(r.TimeoutMs)*time.Millisecond, defaultTimeout)
	asks := r.Op == "lookup" || r.Op == "await"
	switch {
	case c.Client == nil:
		return malformed("this agent submits no transactions: start it with --client")
	case r.Scope != "":
		return malformed("%s cannot be part of another transaction", r.Op)
	case timeout > maxTimeout:
		return malformed(`"timeoutMs" may be at most %d`, maxTimeout.Milliseconds())
	case (r.Key != nil || r.ReadYourWrites) && r.Op != "exec" && r.Op != "run":
		return malformed(`only exec and run take "key" and "readYourWrites"`)
	case r.Ops != nil && r.Op != "exec" && r.Op != "commit":
		return malformed(`only commit and exec take "ops"`)
	case !c.hasRoom():
		return turnedAway(r, "", "the agent is stopping, or has too many requests in progress")
	}
	c.spawn(func() {
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		defer cancel()
		if ctx = r.Attach(ctx); r.Announce {
			ctx = context.WithValue(ctx, announceKey{}, announcement{c, r.ID})
		}
		if asks {
			c.reply(r, c.ask(ctx, r))
		} else {
			c.reply(r, c.restrain(ctx, r))
		}
	})
	return nil
}

// restrain carries a transaction out, unless one of its services has no room for it.
func (c *connection) restrain(ctx context.Context, r *Request) *Message {
	p, services := &pass{restraint: c.restraint}, make([]string, len(r.Ops))
	for i, op := range r.Ops {
		services[i] = op.Service
	}
	if r.Key != nil {
		if !c.keepers.enter(r.Key.Service) {
			return &Message{Error: turnedAway(r, "", r.Key.Service+" keeps the transaction's key, and is unreachable")}
		}
		defer c.keepers.leave(r.Key.Service)
	}
	if full, ok := p.enter(services...); !ok && r.Key == nil {
		return &Message{Error: turnedAway(r, full, errRestrained(full).Error())}
	} else if !ok { // an earlier try may have committed
		m := resultOf(c.Client.Run(keelwright.Outside(ctx), func(context.Context) error { return errRestrained(full) }, optionsOf(r)...))
		if m.Repeated && r.Op == "exec" { // only Exec can tell whether that was the same request
			return c.carryOut(ctx, r, p)
		}
		return m
	}
	m := c.carryOut(ctx, r, p)
	switch e := m.Error; {
	case e == nil:
		c.keepers.noteCommit(p.used(), r.Key)
	case e.Cause == "unreachable":
		c.keepers.noteUnreachable(e.Service)
	case e.Kind == Aborted && e.Cause == "busy" && r.Op != "run": // whose calls have each been noted
		p.noteBusy(e.Service)
	}
	p.leave(m.Error == nil)
	return m
}

func optionsOf(r *Request) (opts []keelwright.TxOption) {
	if r.Key != nil {
		opts = append(opts, keelwright.Key(r.Key.Service, r.Key.Key))
	}
	if r.Key != nil && r.Key.Fingerprint != nil {
		opts = append(opts, keelwright.Fingerprint([]byte(*r.Key.Fingerprint)))
	}
	if r.ReadYourWrites {
		opts = append(opts, keelwright.ReadYourWrites())
	}
	return opts
}

// turnedAway answers a request for which there is no room.
func turnedAway(r *Request, service, why string) *Error {
	if r.Op == "lookup" || r.Op == "await" || r.Key != nil { // any other answer would say that the key is free
		return &Error{Kind: Unknown, Tx: r.Tx, Message: why + ": ask again"}
	}
	return &Error{Kind: Refused, Cause: "busy", Service: service, RetryAfterMs: busyRetryAfter.Milliseconds(), Message: "transaction refused, nothing happened: " + why}
}

func (c *connection) carryOut(ctx context.Context, r *Request, p *pass) *Message {
	ops := make([]keelwright.Op, len(r.Ops))
	for i, op := range r.Ops {
		ops[i] = OpFor(op.Service, op.Payload)
	}
	opts := optionsOf(r)
	switch r.Op {
	case "commit":
		id, err := c.Client.Commit(ctx, ops...)
		return resultOf(keelwright.Result{ID: id}, err)
	case "exec":
		return resultOf(c.Client.Exec(ctx, ops, opts...))
	}
	return resultOf(c.Client.Run(keelwright.Outside(ctx), func(ctx context.Context) error { return c.try(ctx, r, p) }, opts...))
}

func resultOf(r keelwright.Result, err error) *Message {
	if e := ErrorOf(err); e != nil && e.Kind != Unapplied {
		return &Message{Error: e}
	}
	for name, value := range r.Values {
		if value == nil {
			r.Values[name] = []byte{} // or it would go as null
		}
	}
	return &Message{Error: ErrorOf(err), Tx: idText(r.ID), Values: r.Values, Repeated: r.Repeated}
}

func (c *connection) ask(ctx context.Context, r *Request) *Message {
	id, err := keelwright.ParseID(r.Tx)
	if err != nil {
		return &Message{Error: ErrorOf(err)}
	}
	if r.Op == "await" {
		return resultOf(c.Client.Await(ctx, id, r.Services...))
	}
	outcome, err := c.Client.Lookup(ctx, id)
	if err != nil {
		return &Message{Error: ErrorOf(err)}
	}
	return &Message{Outcome: outcome.String()}
}

// try has the library run the function of Run once.
func (c *connection) try(ctx context.Context, run *Request, p *pass) error {
	s := c.scopes.add(ctx, c, clientTry, p, (*scope).enlist)
	c.send(&Message{ID: run.ID, Event: "try", Scope: s.token})
	end := c.await(s, ctx.Done())
	if end.err != nil {
		return end.err
	}
	for name, value := range end.request.Values {
		if err := keelwright.SetResult(ctx, name, value); err != nil {
			return err
		}
	}
	return nil
}

type (
	announceKey  struct{}
	announcement struct {
		to      *connection
		request uint64
	}
)

// ClientTrace is the option with which a server's client must be dialled. It holds back each transaction
// until the library has heard its id, so a library that loses the agent knows which one may have committed.
func ClientTrace() keelwright.Option {
	return keelwright.WithTrace(keelwright.Trace{Submit: func(ctx context.Context, id keelwright.ID, _ []keelwright.Op) {
		a, ok := ctx.Value(announceKey{}).(announcement)
		if !ok {
			return
		}
		tx, heard := id.String(), make(chan struct{})
		a.to.announced.Store(tx, heard)
		a.to.send(&Message{ID: a.request, Event: "announce", Tx: tx})
		select {
		case <-heard:
		case <-ctx.Done(): // and the SDK sends nothing once that is so
			a.to.announced.Delete(tx)
		}
	}})
}

func (c *connection) proceed(r *Request) *Error {
	if r.Tx == "" {
		return malformed(`proceed needs the "tx" of an announce event`)
	}
	if heard, ok := c.announced.LoadAndDelete(r.Tx); ok { // otherwise its request has timed out
		close(heard.(chan struct{}))
	}
	c.reply(r, &Message{})
	return nil
}
