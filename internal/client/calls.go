package client

import (
	"context"
	"errors"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	machine "github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// Submit sends a transaction, and waits for its outcome or its refusal. An error says why the wait ended without
// either. The wait is counted in waits, which may be nil.
func (c *Conn) Submit(ctx context.Context, m protocol.Submit, waits *WaitStats) (machine.Result, error) {
	return c.start(ctx, m, waits, nil).wait(ctx)
}

// Lookup waits for a transaction's outcome.
func (c *Conn) Lookup(ctx context.Context, id protocol.ID) (machine.Result, error) {
	if _, short := id.Short(); short { // this cluster never knew it
		return machine.Result{Outcome: protocol.Expired}, nil
	}
	r, err := c.Submit(ctx, protocol.Submit{ID: id}, nil)
	if err == nil && r.Outcome == protocol.Undecided {
		err = errNoFirstService
	}
	return r, err
}

var errNoFirstService = errors.New("only its first service can tell now, and the acceptors know of no such service: " +
	"check the id, and the names of the transaction's services")

// A call is one submission or lookup, from start until wait returns. They are reused.
type call struct {
	machine.Call
	conn    *Conn
	waits   *WaitStats
	began   time.Duration
	counted bool      // in [Conn.submissions]
	then    *callback // which will wait, if the caller does not

	// A turn writes these, and then sends on done.
	result machine.Result
	err    error
	ended  bool
	done   chan struct{}

	// Its methods, bound once.
	submit   func(now time.Duration)
	onResult func(machine.Result)
}

func (c *Conn) newCall() *call {
	x, ok := c.spareCalls.Get().(*call)
	if !ok {
		x = &call{conn: c, done: make(chan struct{}, 1)}
		x.submit, x.onResult = x.startInTurn, x.endWithResult
	}
	return x
}

func (x *call) startInTurn(now time.Duration) { x.conn.machine.Start(now, &x.Call) }

func (x *call) endWithResult(r machine.Result) { x.end(r, nil) }

// start sends a transaction or a lookup, and does not block. The callback may be nil. Either way, wait must follow.
func (c *Conn) start(ctx context.Context, m protocol.Submit, waits *WaitStats, then *callback) *call {
	x := c.newCall()
	x.Call = machine.Call{Submit: m, MaxWait: maxWait(ctx), Done: x.onResult}
	x.waits, x.began, x.then = waits, waits.begin(), then
	if !x.endsUnsent(ctx) {
		c.runner.Prompt(c.crowded.Load(), x.submit)
		return x
	}
	x.done <- struct{}{}
	if then != nil {
		go then.run()
	}
	return x
}

// endsUnsent gives a call its result if that is known without a turn.
func (x *call) endsUnsent(ctx context.Context) bool {
	c, m := x.conn, &x.Submit
	if x.err = ctx.Err(); x.err != nil {
		return true
	}
	for _, op := range m.Ops {
		if c.Paused(op.Service) {
			x.result = machine.Result{Why: protocol.WhyPaused(op.Service), RetryAfter: flow.RetryAfterPause}
			return true
		}
	}
	// What would be refused in the next turn is refused without waiting for it. In a process
	// that is short of CPU, every goroutine that waits makes that turn later still.
	if x.counted = len(m.Ops) > 0; x.counted && c.submissions.Add(1) > c.capacity.Load() && !m.Again && !m.HoldsLocks() {
		x.result = machine.Overloaded
		return true
	}
	return false
}

// end is called in a turn. Only the first call counts.
func (x *call) end(r machine.Result, err error) {
	if x.ended {
		return
	}
	c := x.conn
	x.result, x.err, x.ended = r, err, true
	if r.Outcome == protocol.Committed {
		c.commits.add(x.Submit.ID)
	}
	c.answered = append(c.answered, x.done)
	if x.then != nil {
		c.callbacks.enqueue(x.then, r.Outcome == protocol.Committed)
	}
}

// wakeCallers follows each turn. A goroutine that is woken in the middle of one is run by another thread, which wakes a
// third to look for more. At its end, this thread is free to run them. journal/client-calls.md has the measurements.
func (c *Conn) wakeCallers() {
	for _, done := range c.answered {
		done <- struct{}{}
	}
	clear(c.answered)
	c.answered = c.answered[:0]
	c.callbacks.start()
}

// wait returns a call's result. An error says why the wait ended without one.
func (x *call) wait(ctx context.Context) (r machine.Result, err error) {
	reusable := false
	select {
	case <-x.done:
		r, err, reusable = x.result, x.err, true
	default:
		r, err, reusable = x.block(ctx)
	}
	if x.counted {
		x.conn.submissions.Add(-1)
	}
	x.waits.end(x.began, r.Outcome == protocol.Committed && !x.Submit.Again)
	if reusable {
		*x = call{conn: x.conn, done: x.done, submit: x.submit, onResult: x.onResult}
		x.conn.spareCalls.Put(x)
	}
	return r, err
}

// block also reports whether the turns have finished with the call.
func (x *call) block(ctx context.Context) (_ machine.Result, _ error, reusable bool) {
	c := x.conn
	select {
	case <-x.done:
		return x.result, x.err, true
	case <-c.closed:
		return machine.Result{}, api.ErrClosed, false
	case <-ctx.Done():
	}
	// If the transaction is still waiting here, a refusal tells the caller more than ErrUnknown does.
	gaveUp := ctx.Err()
	c.runner.Do(func(time.Duration) {
		c.machine.Withdraw(&x.Call)
		x.end(machine.Result{}, gaveUp)
	})
	select {
	case <-x.done:
		return x.result, x.err, false
	case <-time.After(withdrawalWait):
		return machine.Result{}, gaveUp, false
	}
}

// maxWait is how long a transaction may wait out a stall. It leaves time to refuse it before the
// context ends, since a refusal tells the caller more than ErrUnknown does.
func maxWait(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline) / 2
	}
	return flow.OutageAfter
}
