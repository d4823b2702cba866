package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/watch"
)

// A tried is what one try has come to, besides its error.
type tried struct {
	commit                 // which has an id, even with an error, if the try was submitted
	conflict bool          // some call of its function met a lock conflict
	took     time.Duration // the measure for the pause that follows
}

// tryUntilDone makes the tries of Commit, Exec and Run.
func (c *Client) tryUntilDone(ctx context.Context, p *plan) (commit, error) {
	c.conn.Retries.Earn()
	avoid := NoGroup
	var unreachable error // a refusal by a group that knows all the services
	for retries := uint8(0); ; retries++ {
		last, err := c.countedTry(ctx, p, retries, avoid)
		if err == nil {
			return last.commit, nil
		}
		p.watch.endTry(last.ID, err)
		if unreachable != nil && errors.Is(err, api.ErrInvalid) { // this group may have yet to hear of one
			return last.commit, unreachable
		}
		if strayed(err) || isUnapplied(err) || retries+1 == MaxTries || ctx.Err() != nil {
			return last.commit, err
		}
		group := protocol.IDFromBytes(last.ID).Epoch.Series.Group()
		if last.ID != (api.ID{}) && avoid == NoGroup && c.worthAnotherGroup(group, err) {
			if refused, _ := errors.AsType[*api.RefusedError](err); refused.Cause == api.CauseUnreachable {
				unreachable = err
			}
			avoid = group
			continue
		}
		if c.outwaitLingering(ctx, p, last, err, retries) {
			continue
		}
		pause, again := c.pauseBeforeRetry(p, last, err, retries)
		if !again {
			return last.commit, err
		}
		if aborted, ok := err.(*api.AbortedError); ok && p.overruns >= MaxOverruns {
			return last.commit, overran(aborted)
		}
		select {
		case <-ctx.Done():
			return last.commit, err
		case <-time.After(pause):
		}
	}
}

// countedTry makes a try, and makes it again for as long as it only meets an operator's pause or a slot that has moved.
func (c *Client) countedTry(ctx context.Context, p *plan, retries uint8, avoid protocol.GroupID) (t tried, err error) {
	for {
		began := p.sent.turn.began
		if p.sent.call == nil {
			began = time.Now()
		}
		p.watch.beginTry(retries)
		trying, span := watch.Start(ctx, nil, "try", "")
		if p.plain {
			t.ID, t.took, err = c.commitOnce(trying, p, retries, avoid)
		} else {
			t.commit, t.conflict, err = c.try(trying, p, retries, avoid)
			t.took = time.Since(began)
		}
		c.endTry(&p.watch, span, t.ID, err)
		if err == nil || strayed(err) || !c.outwaitPause(ctx, began, p.ops, err) && !c.redirected(ctx, p, err) {
			return t, err
		}
	}
}

// pauseBeforeRetry reports whether a try that has failed is worth another, and how soon.
func (c *Client) pauseBeforeRetry(p *plan, last tried, err error, retries uint8) (pause time.Duration, again bool) {
	pause = BackOff(last.took, retries)
	switch aborted, _ := errors.AsType[*api.AbortedError](err); {
	case last.ID != api.ID{}:
		again = c.worthRetrying(err, retries)
	case aborted == nil:
	case last.conflict || aborted.Cause == api.CauseConflict:
		again = c.conn.MayRetry(retries)
	case aborted.Cause == api.CauseUnreachable: // it gets time to restart, with no locks held
		again, pause = time.Since(p.began) < flow.OutageAfter, flow.OutageAfter/MaxTries
		if p.watch.unanswered != "" && retries < missedCallRetries { // however long its function had run before that call
			again = true
		}
	}
	sameQueue := last.took >= api.Lease && c.conn.Overloaded() // another try would only join that again
	return pause, again && !sameQueue
}

// overran returns the error of a function that is too slow, given that of its last try.
func overran(last *api.AbortedError) error {
	e := &api.AbortedError{ID: last.ID, Cause: api.CauseTimeout, Reason: fmt.Sprintf("in %d tries, the function did not return within %v of its first call", MaxOverruns, api.Lease)}
	if last.Err != nil {
		e.Err = fmt.Errorf("%s: %w", e.Reason, last.Err)
	}
	return e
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
