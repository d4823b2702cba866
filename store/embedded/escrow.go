package embedded

import (
	"fmt"
	"math"

	"github.com/keelwright/keelwright"
)

// Escrow (O'Neil, 1986): a row keeps the sums of its holders' pending decreases and increases,
// so it knows the least and the most that its count can become, and grants a change that is
// safe at both ends without waiting for anyone's outcome.

// MaxCount bounds the size of every count, either way, and of every change to one.
const MaxCount = 1 << 60 // leaves room for the sums below

// bounds returns the least and the most that the count can become if this claim commits.
func (c *claim) bounds() (least, most int64) {
	r := c.row
	return r.count + r.falling + max(c.delta, 0), r.count + r.rising + min(c.delta, 0)
}

func (c *claim) take(n, floor int64) error {
	if err := checkAmount(n); err != nil {
		return err
	}
	floor = max(floor, -MaxCount)
	switch least, most := c.bounds(); {
	case most-n < floor:
		return keelwright.Decline("sold out of %s: %d wanted, %d left", c.row.key(), n, max(most, floor)-floor)
	case least-n < floor, c.endangersOthers(n):
		return keelwright.ErrConflict
	}
	if needs := floor + n - c.delta; !c.takes || needs > c.needs {
		c.takes, c.needs = true, needs
	}
	c.setDelta(c.delta - n)
	return nil
}

// guards returns the least that the row's count plus its falling may be, if the claim's takes are to keep to their floors.
func (c *claim) guards() int64 {
	if !c.takes {
		return math.MinInt64
	}
	return c.needs + min(c.delta, 0)
}

// endangersOthers reports whether another holder's take would pass its floor if this one came first. That may be
// their order on another key, or in another service. A hot row has many holders, so it seldom looks at them.
func (c *claim) endangersOthers(n int64) (endangers bool) {
	r := c.row
	lowest := r.count + r.falling - min(c.delta, 0) + min(c.delta-n, 0)
	if lowest >= r.guarded {
		return false
	}
	r.guarded = math.MinInt64
	for _, h := range r.holders {
		r.guarded, endangers = max(r.guarded, h.guards()), endangers || h != c && lowest < h.guards()
	}
	return endangers
}

func (c *claim) add(n int64) error {
	if err := checkAmount(n); err != nil {
		return err
	}
	switch least, most := c.bounds(); {
	case least+n > MaxCount:
		return keelwright.Decline("the count of %s would overflow", c.row.key())
	case most+n > MaxCount:
		return keelwright.ErrConflict
	}
	c.setDelta(c.delta + n)
	return nil
}

func (c *claim) setDelta(delta int64) {
	c.row.falling += min(delta, 0) - min(c.delta, 0)
	c.row.rising += max(delta, 0) - max(c.delta, 0)
	c.delta = delta
	c.row.guarded = max(c.row.guarded, c.guards())
}

func checkAmount(n int64) error {
	if n < 0 || n > MaxCount {
		return fmt.Errorf("embedded: the amount %d is negative or too large", n)
	}
	return nil
}
