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
)

// noticeableWait is the least wait for a turn that an operator is told of.
const noticeableWait = 5 * time.Millisecond

// Commit is described at the root package's.
func (c *Client) Commit(ctx context.Context, ops ...api.Op) (api.ID, error) {
	own, err := copyOps(ops)
	if err = cmp.Or(err, scope.CheckNotNested(ctx)); err != nil {
		return api.ID{}, err
	}
	if c.conn.Full() { // before the id is made, which is most of a refusal's cost
		c.conn.NoteNoRoom()
		return api.ID{}, noTurn()
	}
	if slots := slotsOf(ops); slots != nil {
		done, err := c.carryOut(ctx, plan{ops: own, slots: slots, noResults: true}, nil)
		return done.ID, err
	}
	p := plan{ops: own, plain: true, watch: c.newStopwatch("")}
	done, err := c.tryUntilDone(ctx, &p)
	// The coordinator has seen all of a commit that came at the first try, with no wait here.
	if try := &p.watch.try; err == nil && (try.Retries > 0 || try.Stages[protocol.Queued] >= noticeableWait) {
		p.watch.endTry(done.ID, nil)
	}
	return done.ID, err
}

// commitOnce is the try of a plain plan. If it gets as far as submitting, it returns the id and how long that took.
func (c *Client) commitOnce(
	ctx context.Context, p *plan, retries uint8, avoid protocol.GroupID,
) (api.ID, time.Duration, error) {
	if err := c.refuseIfPaused(p.ops); err != nil {
		return api.ID{}, 0, err
	}
	turn, ok := c.conn.Turns.Take(ctx, p.ops, retries)
	p.watch.lap(protocol.Queued)
	if !ok {
		return api.ID{}, 0, noTurn()
	}
	t, err := c.begin(ctx, protocol.Submit{Ops: p.ops, Retries: retries}, false, avoid)
	if err != nil {
		c.conn.Turns.End(turn, Ending{})
		return api.ID{}, 0, err
	}
	t.isTry = true
	err = c.submitTraced(ctx, t)
	c.conn.Turns.End(turn, endingOf(err))
	p.watch.lap(protocol.Deciding)
	return t.ID(), p.watch.try.Stages[protocol.Deciding], err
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
