package flow

import (
	"math"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// allowanceGain is how many pieces of work may follow each that is done, while an [Allowance] is rising.
const allowanceGain = 4

// An Allowance is how much work may wait for a server: what it has lately done in Horizon, counting only the time for which
// it had work. That says nothing of how long one piece takes, so a server that is slow but does many at once is not held back.
type Allowance struct {
	first   int
	burst   int // it rises no further above what is in use, so a server that suddenly slows is not left with much more
	horizon time.Duration
	earned  float64
	at      protocol.Time
}

// NewAllowance returns an allowance that starts at first.
func NewAllowance(first, burst int, horizon time.Duration) Allowance {
	return Allowance{first: first, burst: burst, horizon: horizon, earned: float64(first)}
}

// Max is the most work that may wait.
func (a *Allowance) Max() int { return LeastInFlight + int(a.earned) }

// Tested reports whether the server has so much work that its pace says something of its capacity.
func (a *Allowance) Tested(atServer int) bool { return atServer >= a.Max()/2 }

// Advance says how much work the server has had since the last call. A light load takes the allowance no lower than it began.
func (a *Allowance) Advance(now protocol.Time, atServer int) {
	if atServer > 0 && now > a.at {
		least := min(a.earned, float64(a.first))
		if a.Tested(atServer) {
			least = 0
		}
		a.earned = max(a.earned*math.Exp(allowanceGain*float64(a.at-now)/float64(a.horizon)), least)
	}
	a.at = now
}

// Done takes n pieces that the server has done, of so many that were waiting.
func (a *Allowance) Done(n, waiting int) {
	a.earned = max(a.earned, min(a.earned+float64(allowanceGain*n), float64(a.burst+allowanceGain*waiting)))
}
