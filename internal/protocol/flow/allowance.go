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
	burst   int // it rises no further above what is in use, so a server that suddenly slows is not left with much more
	horizon time.Duration
	earned  float64
	at      protocol.Time
}

// NewAllowance returns an allowance that starts at first.
func NewAllowance(first, burst int, horizon time.Duration) Allowance {
	return Allowance{burst: burst, horizon: horizon, earned: float64(first)}
}

// Max is the most work that may wait.
func (a *Allowance) Max() int { return LeastInFlight + int(a.earned) }

// Advance says whether the server has had work since the last call.
func (a *Allowance) Advance(now protocol.Time, busy bool) {
	if busy && now > a.at {
		a.earned *= math.Exp(allowanceGain * float64(a.at-now) / float64(a.horizon))
	}
	a.at = now
}

// Done takes n pieces that the server has done, of so many that were waiting.
func (a *Allowance) Done(n, waiting int) {
	a.earned = max(a.earned, min(a.earned+float64(allowanceGain*n), float64(a.burst+allowanceGain*waiting)))
}
