package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	machine "github.com/keelwright/keelwright/internal/protocol/client"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/watch"
)

// noticeableWait is the least wait for a turn that an operator is told of.
const noticeableWait = 5 * time.Millisecond

// Commit is described at the root package's.
func (c *Client) Commit(ctx context.Context, ops ...api.Op) (api.ID, error) {
	var p plan
	if err := c.planCommit(ctx, &p, ops); err != nil {
		return api.ID{}, err
	}
	return c.commit(ctx, &p)
}

// planCommit checks and copies the work of Commit or Go.
func (c *Client) planCommit(ctx context.Context, p *plan, ops []api.Op) (err error) {
	p.ops, err = copyOps(ops)
	if err = cmp.Or(err, scope.CheckNotNested(ctx)); err != nil {
		return c.turnAway(ctx, err)
	}
	if c.conn.Full() { // before the id is made, which is most of a refusal's cost
		c.conn.NoteNoRoom()
		return c.turnAway(ctx, noTurn())
	}
	p.slots, p.noResults, p.watch = slotsOf(ops), true, c.newStopwatch("")
	p.plain = p.slots == nil
	return nil
}

// commit makes the tries of Commit or Go.
func (c *Client) commit(ctx context.Context, p *plan) (api.ID, error) {
	if !p.plain {
		done, err := c.carryOut(ctx, *p, nil)
		return done.ID, err
	}
	ctx, span := c.beginWork(ctx, p)
	done, err := c.tryUntilDone(ctx, p)
	c.endWork(&p.watch, span, done.ID, err)
	// The coordinator has seen all of a commit that came at the first try, with no wait here.
	if try := &p.watch.try; err == nil && (try.Retries > 0 || try.Stages[protocol.Queued] >= noticeableWait) {
		p.watch.endTry(done.ID, nil)
	}
	return done.ID, err
}

// A sentTry is a try of a plain plan, whose result nobody has yet waited for.
type sentTry struct {
	call *call // nil if there is none
	id   api.ID
	turn Turn
	span watch.Span // of its decision
}

// commitOnce is the try of a plain plan, which Go may have sent already. If it gets as far as submitting, it returns
// the id and how long that took.
func (c *Client) commitOnce(
	ctx context.Context, p *plan, retries uint8, avoid protocol.GroupID,
) (api.ID, time.Duration, error) {
	if p.sent.call == nil {
		if err := c.sendInTurn(ctx, p, retries, avoid); err != nil {
			return api.ID{}, 0, err
		}
	}
	sent := p.sent
	p.sent = sentTry{}
	r, err := sent.call.wait(ctx)
	if err = c.errorOf(sent.id, r, err); c.trace.Told != nil {
		c.trace.Told(ctx, sent.id, err)
	}
	endSpan(&p.watch, sent.span, sent.id, err)
	c.conn.Turns.End(sent.turn, endingOf(err))
	p.watch.lap(protocol.Deciding)
	return sent.id, p.watch.try.Stages[protocol.Deciding], err
}

// sendInTurn sends a try once it has its turn and a coordinator.
func (c *Client) sendInTurn(ctx context.Context, p *plan, retries uint8, avoid protocol.GroupID) error {
	if err := c.refuseIfPaused(p.ops); err != nil {
		return err
	}
	turn, ok := c.conn.Turns.Take(ctx, p.ops, retries)
	p.watch.lap(protocol.Queued)
	if !ok {
		return noTurn()
	}
	coordinator, err := c.choose(ctx, retries, avoid)
	if err != nil {
		c.conn.Turns.End(turn, Ending{})
		return err
	}
	c.send(ctx, p, turn, coordinator, nil)
	return nil
}

// sendAtOnce sends the first try of a plain plan, unless sendInTurn might wait or fail, or its spans have yet to begin.
func (c *Client) sendAtOnce(ctx context.Context, p *plan, then *callback) bool {
	if !p.plain || c.conn.Closed() || c.refuseIfPaused(p.ops) != nil || watch.IsTraced(ctx, c.tracer) {
		return false
	}
	coordinator, ok := c.conn.chooseAtOnce()
	if !ok {
		return false
	}
	turn, ok := c.conn.Turns.takeAtOnce(p.ops)
	if ok {
		c.send(ctx, p, turn, coordinator, then)
	}
	return ok
}

// send needs no [Transaction], since nobody else can have this one, and so a refusal of it is final.
func (c *Client) send(ctx context.Context, p *plan, turn Turn, coordinator Candidate, then *callback) {
	deciding, span := watch.Start(ctx, nil, "decide", "")
	m := protocol.Submit{Ops: p.ops, Retries: turn.retries, Span: api.SpanOf(deciding)}
	mint(&m, coordinator.Epoch, false)
	id := api.ID(m.ID.Bytes())
	if c.trace.Submit != nil {
		c.trace.Submit(ctx, id, opsOf(&m))
	}
	p.sent = sentTry{c.conn.start(ctx, m, coordinator.WaitStats, then), id, turn, span}
}

// noTurn is the error of a try for which the client has no room.
func noTurn() error {
	return &api.RefusedError{Cause: api.CauseBusy, RetryAfter: machine.Overloaded.RetryAfter}
}

// endingOf takes the result of a try.
func endingOf(err error) Ending {
	if aborted, ok := errors.AsType[*api.AbortedError](err); ok {
		// Work that is turned down had its rows. If it did not count, rare conflicts would seem to be all that happens.
		turnedDown := aborted.Cause == api.CauseDeclined || aborted.Cause == api.CauseFailed && aborted.Service == ""
		return Ending{Finished: turnedDown, Conflict: aborted.Cause == api.CauseConflict, Contended: aborted.Cause == api.CauseContended, Service: aborted.Service}
	}
	return Ending{Finished: err == nil}
}
