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
	c.conn.Retries.Earn()
	avoid, watch := NoGroup, c.newStopwatch("")
	for try := uint8(0); ; try++ {
		watch.beginTry(try)
		began := time.Now()
		t, took, err := c.commitOnce(ctx, own, try, avoid, &watch)
		for c.outwaitPause(ctx, began, own, err) {
			began = time.Now()
			t, took, err = c.commitOnce(ctx, own, try, avoid, &watch)
		}
		if t == nil {
			watch.endTry(api.ID{}, err)
			return api.ID{}, err
		}
		if err != nil || try > 0 || watch.try.Stages[protocol.Queued] >= noticeableWait { // or else its coordinator has seen all of it
			watch.lap(protocol.Deciding)
			watch.endTry(t.ID(), err)
		}
		if group := t.submit.ID.Epoch.Series.Group(); err != nil && avoid == NoGroup && c.worthAnotherGroup(group, err) && try+1 < MaxTries {
			avoid = group
			continue
		}
		if err == nil || try+1 == MaxTries || !c.worthRetrying(err, try) {
			return t.ID(), err
		}
		select {
		case <-ctx.Done():
			return t.ID(), err
		case <-time.After(BackOff(took, try)):
		}
	}
}

// commitOnce makes one try. It returns the transaction, and how long that took, if it got as far as submitting one.
func (c *Client) commitOnce(ctx context.Context, ops []protocol.Op, try uint8, avoid protocol.GroupID, watch *stopwatch) (*Transaction, time.Duration, error) {
	if err := c.refuseIfPaused(ops); err != nil {
		return nil, 0, err
	}
	turn, ok := c.conn.Turns.Take(ctx, ops, try)
	if watch.lap(protocol.Queued); !ok {
		return nil, 0, noTurn()
	}
	t, err := c.begin(ctx, protocol.Submit{Ops: ops, Retries: try}, false, avoid)
	if err != nil {
		c.conn.Turns.End(turn, Ending{})
		return nil, 0, err
	}
	t.isTry = true
	began := time.Now()
	err = c.submitTraced(ctx, t)
	c.conn.Turns.End(turn, endingOf(err))
	return t, time.Since(began), err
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

// worthRetrying reports whether the same work is likely to commit if it is tried again now.
func (c *Client) worthRetrying(err error, retries uint8) bool {
	if refused, ok := errors.AsType[*api.RefusedError](err); ok {
		return refused.Cause == api.CauseStale
	}
	if aborted, ok := errors.AsType[*api.AbortedError](err); ok {
		switch aborted.Cause {
		case api.CauseConflict:
			return c.conn.MayRetry(retries)
		case api.CauseAbandoned, api.CauseStale, api.CauseUnreachable, api.CauseNoQuorum: // it took a majority to abort it
			return true
		case api.CauseBusy: // it failed over to a full coordinator, and the next try can wait for room
			return aborted.Service == ""
		}
	}
	return false
}

// worthAnotherGroup reports whether a refusal may be true of its group alone, and there is another.
func (c *Client) worthAnotherGroup(group protocol.GroupID, err error) bool {
	refused, ok := errors.AsType[*api.RefusedError](err)
	if !ok || refused.Cause == api.CauseBusy && refused.Service != "" {
		return false
	}
	return c.conn.HasOtherGroup(group)
}
