package embedded

import (
	"slices"
	"time"
)

// Everything in this file runs under db.mu. Who may wait is decided in policy.go.

type mode uint8

const (
	unheld    mode = iota
	shared         // with other escrow holders
	exclusive      // covers shared
)

// A claim is one transaction's hold on one row, and what it will do to the row if it commits.
type claim struct {
	tx      *Tx
	row     *row
	slot    int       // in row.holders
	since   time.Time // of the grant; zero for a claim recovered from disk
	mode    mode
	written bool
	value   []byte // if written; nil deletes
	delta   int64
	takes   bool
	needs   int64 // if it takes: the least count from which its takes keep to their floors
}

// A waiter is a claim that waits for a stronger mode than it has.
type waiter struct {
	*claim
	wants   mode
	granted chan struct{}
}

// acquire returns the transaction's claim on the row in at least the given mode. It lets go
// of db.mu while it waits.
func (tx *Tx) acquire(r *row, m mode) (*claim, error) {
	c := tx.claimOn(r)
	switch {
	case c.mode >= m:
	case c.fits(m) && (len(r.waiters) == 0 || c.mode != unheld): // the waiters wait for c anyway
		c.grant(m, time.Now())
	default:
		return c, c.wait(m)
	}
	return c, nil
}

// claimOn finds or makes the claim. Either list can be long (a bulk load, a hot counter), so it
// searches the shorter.
func (tx *Tx) claimOn(r *row) *claim {
	claims := tx.claims
	if len(r.holders) < len(claims) {
		claims = r.holders
	}
	for _, c := range claims {
		if c.tx == tx && c.row == r {
			return c
		}
	}
	if tx.firstClaim.tx == nil && len(tx.claims) == 0 {
		tx.firstClaim, tx.claims = claim{tx: tx, row: r}, tx.oneClaim[:0]
		return &tx.firstClaim
	}
	return &claim{tx: tx, row: r}
}

// fits reports whether the row's other holders allow c the mode.
func (c *claim) fits(m mode) bool {
	switch holders := c.row.holders; {
	case len(holders) == 0, len(holders) == 1 && holders[0] == c:
		return true
	default:
		return m == shared && holders[0].mode == shared
	}
}

func (c *claim) grant(m mode, now time.Time) {
	if c.mode == unheld {
		c.slot, c.since = len(c.row.holders), now
		if c.row.holders = append(c.row.holders, c); c.slot == 1 {
			c.row.oneHolder[0] = nil // they have moved, and the row must not keep a finished Tx in memory
		}
		c.tx.claims = append(c.tx.claims, c)
		c.row.pressure = max(c.row.pressure-1, 0)
	}
	c.mode = m
}

func (c *claim) wait(m mode) error {
	r, db, ctx := c.row, c.tx.db, c.tx.ctx
	maxWait := c.maxWait(time.Now())
	if maxWait == 0 {
		return r.deny()
	}
	w := &waiter{c, m, make(chan struct{})}
	r.waiters = append(r.waiters, w)

	r.pins++
	db.mu.Unlock()
	timer := time.NewTimer(maxWait)
	select {
	case <-w.granted:
	case <-timer.C:
	case <-ctx.Done():
	}
	timer.Stop()
	db.mu.Lock()
	r.pins--

	if c.mode >= m {
		return nil
	}
	r.waiters = slices.DeleteFunc(r.waiters, func(x *waiter) bool { return x == w })
	r.wake() // the next may have waited only for us
	if err := ctx.Err(); err != nil {
		return err
	}
	return r.deny()
}

// wake grants the row to its waiters in turn, while they fit.
func (r *row) wake() {
	for len(r.waiters) > 0 && r.waiters[0].fits(r.waiters[0].wants) {
		w := r.waiters[0]
		r.waiters = slices.Delete(r.waiters, 0, 1)
		w.grant(w.wants, time.Now())
		close(w.granted)
	}
}

// release gives up every claim.
func (tx *Tx) release() {
	for _, c := range tx.claims {
		r := c.row
		if c.mode == exclusive && !c.since.IsZero() {
			r.noteHold(time.Since(c.since))
		}
		r.falling -= min(c.delta, 0)
		r.rising -= max(c.delta, 0)
		last := len(r.holders) - 1
		r.holders[c.slot], r.holders[last].slot = r.holders[last], c.slot
		r.holders[last] = nil
		r.holders = r.holders[:last]
		r.wake()
	}
	tx.claims = nil
}
