package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A RetryBudget keeps retries from multiplying the load when many transactions want more than a
// key can give. Each new piece of work earns part of a retry. The more tries some work has had,
// the fuller the budget must be, so that hopeless work cannot use up what the unlucky needs.
type RetryBudget struct{ spent atomic.Int64 }

// Earn notes a new piece of work.
func (b *RetryBudget) Earn() {
	if b.spent.Load() > 0 {
		b.spent.Add(-1)
	}
}

// Spend pays for another try of work that has had so many retries, and reports whether it could.
func (b *RetryBudget) Spend(retries uint8) bool {
	if b.spent.Load() >= budgetPerTry*int64(MaxTries-retries) {
		return false
	}
	b.spent.Add(retryCost)
	return true
}

// BackOff is the pause after a try that took so long, of work that had had so many retries. Clients know nothing of
// each other, so it is this that thins them out when they all want the same rows.
func BackOff(took time.Duration, retries uint8) time.Duration {
	return rand.N(1 + min(took, firstBackOff)*(1<<retries-1))
}

// MayRetry reports whether work that has met a conflict after so many retries may have another.
func (c *Conn) MayRetry(retries uint8) bool { return c.Turns.Few() || c.Retries.Spend(retries) }
