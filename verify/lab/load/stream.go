package load

import (
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// A Stream is the bookings that arrive at one client. The load is open loop: when they are due
// depends on the seed and the plan, and never on how the system is doing.
type Stream struct {
	scenario *scenario.Scenario
	plan     *scenario.Plan
	process  int
	rng      *rand.Rand

	conditions scenario.Conditions
	mix        *mix
	next       time.Duration // when the next booking is due
}

// NewStream returns a client's bookings from the given time on.
func NewStream(s *scenario.Scenario, plan *scenario.Plan, process int, from time.Duration) *Stream {
	// The start is part of the seed so that a restarted client does not repeat itself.
	rng := rand.New(rand.NewPCG(uint64(s.Seed), uint64(from)<<16+uint64(process)))
	st := &Stream{scenario: s, plan: plan, process: process, rng: rng}
	st.restart(from)
	return st
}

// Due hands over each booking that is due by now, with the time at which it was. It returns when
// to call again, or [scenario.Forever] once the load is over.
func (st *Stream) Due(now time.Duration, arrive func(due time.Duration, b Booking)) time.Duration {
	if now >= st.conditions.Until {
		// What a client missed while it was paused, or just before, it never sends.
		if resumed := st.plan.Conditions(st.process, now).Resumed; resumed > min(st.next, st.conditions.Until) {
			st.restart(resumed)
		}
	}
	for {
		at := min(st.next, st.conditions.Until)
		switch {
		case at >= st.scenario.Duration.Duration:
			return scenario.Forever
		case at > now:
			return at
		case at == st.conditions.Until:
			st.restart(at)
		default:
			arrive(at, st.mix.draw(st.rng))
			st.next = st.after(at, 1)
		}
	}
}

// restart takes up the conditions at a time and draws the next arrival afresh, which does not
// disturb a Poisson process.
func (st *Stream) restart(at time.Duration) {
	c := st.plan.Conditions(st.process, at)
	if st.mix == nil || c.Shift != st.conditions.Shift || !reflect.DeepEqual(c.Load, st.conditions.Load) {
		st.mix = newMix(c.Load, st.scenario.Cluster.Services, c.Shift)
	}
	st.conditions = c
	// Uniform clients take turns rather than arrive all at once.
	turn := float64(st.plan.Processes[st.process].Index) / float64(st.scenario.Cluster.ProcessesOfClients())
	st.next = st.after(at, turn)
}

// after returns the arrival that follows a time. For uniform arrivals it is that many gaps later.
func (st *Stream) after(at time.Duration, gaps float64) time.Duration {
	l := &st.conditions.Load
	if l.Rate == 0 || st.conditions.Paused {
		return scenario.Forever
	}
	if l.Arrivals == "poisson" {
		gaps = st.rng.ExpFloat64()
	}
	seconds := gaps * float64(st.scenario.Cluster.ProcessesOfClients()) / l.Rate
	if seconds > (st.scenario.Duration.Duration - at).Seconds() {
		return scenario.Forever
	}
	return at + time.Duration(seconds*float64(time.Second))
}
