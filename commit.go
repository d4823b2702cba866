package keelwright

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/keelwright/keelwright/internal/protocol/client"
)

const (
	maxTries   = 8
	maxBackOff = 10 * time.Millisecond // for each try so far
)

// A retryBudget keeps retries from multiplying the load when many transactions want more than a
// key can give. Each new piece of work earns part of a retry. The more tries some work has had,
// the fuller the budget must be, so that hopeless work cannot use up what the unlucky needs.
type retryBudget struct{ spent atomic.Int64 }

const (
	retryCost    = 3 // in pieces of new work
	budgetPerTry = 32 * retryCost
)

func (b *retryBudget) earn() {
	if b.spent.Load() > 0 {
		b.spent.Add(-1)
	}
}

func (b *retryBudget) spend(retries uint8) bool {
	if b.spent.Load() >= budgetPerTry*int64(maxTries-retries) {
		return false
	}
	b.spent.Add(retryCost)
	return true
}

// Commit begins a transaction, submits it and returns its id, with the errors of [Client.Submit].
// When it was aborted or refused for a passing reason, such as a lock conflict, Commit tries the
// same work a few more times, each as a new transaction. It never does so after [ErrUnknown].
func (c *Client) Commit(ctx context.Context, ops ...Op) (ID, error) {
	own, err := copyOps(ops)
	if err != nil {
		return ID{}, err
	}
	if c.submissions.Load() >= c.capacity.Load() { // before the id is made, which is most of a refusal's cost
		return ID{}, &RefusedError{Cause: CauseBusy, RetryAfter: client.Overloaded.RetryAfter}
	}
	c.retries.earn()
	avoid := noGroup
	for try := uint8(0); ; try++ {
		t, err := c.begin(ctx, own, try, avoid)
		if err != nil {
			return ID{}, err
		}
		began := time.Now()
		err = c.Submit(ctx, t)
		if group := t.submit.ID.Epoch.Series.Group(); err != nil && avoid == noGroup && c.worthAnotherGroup(group, err) && try+1 < maxTries {
			avoid = group
			continue
		}
		if err == nil || try+1 == maxTries || !c.worthRetrying(err, try) {
			return t.ID(), err
		}
		select {
		case <-ctx.Done():
			return t.ID(), err
		case <-time.After(rand.N(1 + min(time.Since(began), maxBackOff)*time.Duration(try))):
		}
	}
}

// worthRetrying reports whether the same work is likely to commit if it is tried again now.
func (c *Client) worthRetrying(err error, retries uint8) bool {
	if refused, ok := errors.AsType[*RefusedError](err); ok {
		return refused.Cause == CauseStale
	}
	if aborted, ok := errors.AsType[*AbortedError](err); ok {
		switch aborted.Cause {
		case CauseConflict:
			return c.retries.spend(retries)
		case CauseAbandoned, CauseStale, CauseUnreachable, CauseNoQuorum: // it took a majority to abort it
			return true
		case CauseBusy: // it fled to a full coordinator, and the next try can wait for room
			return aborted.Service == ""
		}
	}
	return false
}
