package sqlstore

import (
	"math"
	"time"
)

const (
	recently, usually = 200 * time.Millisecond, 3 * time.Second

	// surgeRatio is reached in about 0.1 s if the load triples. The backlog after a stall does not reach it
	// unless the stall lasted for more than 0.3 s, since nothing arrived meanwhile.
	surgeRatio = 1.75
)

// A surge says whether new work has lately been arriving much faster than usual.
type surge struct {
	recent, usual float64 // arrivals a second, as exponential averages
	first, last   time.Time
}

func (s *surge) arrive(now time.Time) {
	if s.first.IsZero() {
		s.first, s.last = now, now
	}
	gap := now.Sub(s.last).Seconds()
	s.recent = s.recent*math.Exp(-gap/recently.Seconds()) + 1/recently.Seconds()
	s.usual = s.usual*math.Exp(-gap/usually.Seconds()) + 1/usually.Seconds()
	s.last = now
}

// on is as of the last arrival. The longer average is corrected for having begun at 0, or every start would be a surge.
func (s *surge) on() bool {
	filled := 1 - math.Exp(-s.last.Sub(s.first).Seconds()/usually.Seconds())
	return s.recent*filled > surgeRatio*s.usual
}
