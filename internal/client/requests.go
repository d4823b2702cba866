package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/steps"
)

// Admit waits for room for a try that will make calls, and reports whether there is any.
func (c *Conn) Admit(ctx context.Context) bool {
	waiter, ok := c.gate.Enter(c.Now())
	if waiter == nil {
		return ok
	}
	select {
	case <-waiter.Admitted:
		return true
	case <-ctx.Done():
	case <-time.After(min(max(maxWait(ctx), flow.MinWait), waiter.MaxWait)):
	}
	return c.gate.GiveUp(c.Now(), waiter)
}

// Stay begins a try that was admitted, and returns what ends it. late says that it failed in a way that overload explains.
// A try loses its place after P4's five seconds, or those that wait for a lost group could shut out the work of the others.
func (c *Conn) Stay() (leave func(committed, late bool)) {
	began, overdue := c.Now(), time.AfterFunc(flow.LockTime, func() { c.gate.Exempt(c.Now()) })
	return func(committed, late bool) {
		if overdue.Stop() {
			c.gate.Leave(c.Now(), began, committed, late)
		} else {
			c.gate.EndExempt(c.Now(), began, committed, late)
		}
	}
}

// Overloaded reports whether a service has lately had no room.
func (c *Conn) Overloaded() bool { return c.caller.Overloaded() }

// Now is the time on the client's clock.
func (c *Conn) Now() time.Duration { return time.Since(c.origin) }

// An exchange is one request and its reply. They are reused, since a client makes several for each transaction.
type exchange struct {
	steps.Outgoing
	client *Conn
	start  func(now time.Duration)
	done   func(steps.Reply)

	// A turn writes these, and then sends on woken.
	reply    steps.Reply
	answered bool
	woken    chan struct{}
}

var exchanges = sync.Pool{New: func() any {
	x := &exchange{woken: make(chan struct{}, 1)}
	x.start = func(now time.Duration) { x.client.caller.Call(now, &x.Outgoing) }
	x.done = func(r steps.Reply) {
		x.reply, x.answered = r, true
		x.client.waking.Add(1)
		x.client.answered = append(x.client.answered, x.woken)
	}
	return x
}}

// Request sends a request and waits for its reply. An error says why the wait ended without one.
func (c *Conn) Request(ctx context.Context, o steps.Outgoing) (steps.Reply, error) {
	if err := ctx.Err(); err != nil {
		return steps.Reply{}, err
	}
	x := exchanges.Get().(*exchange)
	x.Outgoing, x.client = o, c
	x.Done, x.Via = x.done, pickRelay(c.coordinators.Load().candidates, o.Via)
	x.Encode(api.RandomTag())
	// A turn answers several callers, whose next steps would all wait for the next poll. So the last of them sends them.
	if c.waking.Load() == 0 {
		c.runner.TurnSoon(x.start)
	} else {
		c.runner.Do(x.start)
	}
	select {
	case <-x.woken:
		c.waking.Add(-1)
		r := x.reply
		*x = exchange{start: x.start, done: x.done, woken: x.woken}
		exchanges.Put(x) // only here is it certain that the caller has finished with it
		return r, nil
	case <-c.closed:
		return steps.Reply{}, api.ErrClosed
	case <-ctx.Done():
		c.runner.Do(func(time.Duration) {
			if c.caller.Abandon(&x.Outgoing); x.answered {
				c.waking.Add(-1)
			}
		})
		return steps.Reply{}, ctx.Err()
	}
}

// send starts requests, all in one turn.
func (c *Conn) send(requests ...*steps.Outgoing) {
	for _, o := range requests {
		o.Encode(api.RandomTag())
	}
	c.runner.Do(func(now time.Duration) {
		for _, o := range requests {
			c.caller.Call(now, o)
		}
	})
}

// Release has the services in some receipts discard a try's work, and waits a moment for them to do so.
func (c *Conn) Release(ctx context.Context, name steps.Name, via protocol.AcceptorID, receipts []steps.Receipt) {
	holders := (&steps.Tally{Receipts: receipts}).Summary()
	if len(holders) == 0 {
		return
	}
	left, done := len(holders), make(chan struct{})
	requests := make([]*steps.Outgoing, len(holders))
	for i, h := range holders {
		requests[i] = &steps.Outgoing{
			Service: h.Service, Replica: h.Replica, Via: via, MaxWait: releaseTimeout,
			Request: steps.Request{Kind: steps.Release, Name: name},
			Done: func(steps.Reply) {
				if left--; left == 0 {
					close(done)
				}
			},
		}
	}
	c.send(requests...)
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(releaseWait):
	}
}

// A Question asks a service to confirm that it has applied its part, or to give its result.
type Question struct {
	Service string
	Kind    steps.Kind
	Fresh   bool // see [steps.Query]
}

// Answers says which services did not answer their questions in full.
type Answers struct {
	NoResult []string // those that have no result to fetch
	Sharded  []string // those that answered as the first of several shards
	Silent   []string // those that did not answer, or failed to

	Err     error         // why the wait ended early, if it did
	Failure *protocol.Why // that of the last service that failed
}

// Ask puts questions about a commit to its services, all at once, and adds the results that it fetches to values.
func (c *Conn) Ask(ctx context.Context, id [protocol.IDBytes]byte, questions []Question, values map[string][]byte) (got Answers) {
	type answer struct {
		Question
		steps.Reply
	}
	answers, requests := make(chan answer, len(questions)), make([]*steps.Outgoing, len(questions))
	for i, q := range questions {
		got.Silent = append(got.Silent, q.Service)
		requests[i] = &steps.Outgoing{
			Service: q.Service, Request: steps.Request{Kind: q.Kind, First: q.Fresh, Data: id[:]},
			Via:  protocol.IDFromBytes(id).Epoch.Series.OpeningAcceptor(), // so that it follows the decision
			Done: func(reply steps.Reply) { answers <- answer{q, reply} },
		}
	}
	c.send(requests...)
	for left := len(questions); left > 0 && got.Err == nil; left-- {
		select {
		case <-ctx.Done():
			got.Err = ctx.Err()
		case <-c.closed:
			got.Err = api.ErrClosed
		case a := <-answers:
			if a.Sharded {
				got.Sharded = append(got.Sharded, a.Service)
			}
			if a.Failure != nil {
				got.Failure = a.Failure
				continue
			}
			i := slices.Index(got.Silent, a.Service)
			if got.Silent = slices.Delete(got.Silent, i, i+1); a.Kind != steps.Fetch {
				continue // whatever else the service has sent was not asked for
			}
			if a.Found {
				values[a.Service] = append([]byte{}, a.Value...)
			} else {
				got.NoResult = append(got.NoResult, a.Service)
			}
		}
	}
	if len(got.Silent) == 0 {
		return got
	}
	c.runner.Do(func(time.Duration) {
		for _, o := range requests {
			c.caller.Abandon(o)
		}
	})
	return got
}
