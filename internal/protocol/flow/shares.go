package flow

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A Pool is something that anybody may use while there is enough. When there is not, an account
// that has less than an equal share may still have more, so that one which floods cannot shut
// another out. The total may thereby pass its limit, until the one that floods has drained.
type Pool struct {
	Total   int
	holders int // accounts that have some
}

// Add changes one account's part.
func (p *Pool) Add(part *int, n int) {
	if *part == 0 {
		p.holders++
	}
	p.Total, *part = p.Total+n, *part+n
	if *part == 0 {
		p.holders--
	}
}

// Fits reports whether an account's part may grow by n: if the total would stay within the limit, or
// the part within an equal share of it.
func (p *Pool) Fits(part, n, limit int) bool {
	return p.Total+n <= limit || part+n <= p.Share(part, limit)
}

// Share is an equal share of a limit, for an account that has the given part.
func (p *Pool) Share(part, limit int) int {
	holders := p.holders
	if part == 0 {
		holders++
	}
	return limit / holders
}

// A Rate allows a burst of units at once, and after that one in each interval.
type Rate struct {
	Burst    int
	Interval time.Duration
}

// A Budget is one account's use of a rate. It may go into debt.
type Budget struct{ PaidUntil protocol.Time }

func (b *Budget) Left(now protocol.Time, r Rate) int {
	return r.Burst - int(max(b.PaidUntil-now, 0)/r.Interval)
}

func (b *Budget) Spend(now protocol.Time, r Rate, units int) {
	b.PaidUntil = max(b.PaidUntil, now) + time.Duration(units)*r.Interval
}
