package sdk

import (
	"sync/atomic"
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
