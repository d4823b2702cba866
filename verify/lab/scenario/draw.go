package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A drawn scenario is two storms of overlapping faults, each followed by a calm. Even three acceptors
// promise to outvote one bad disk at a time, so a storm has at most one, and the calm between
// the storms is long enough for that acceptor to be made whole.
const (
	stormLength = 14 * time.Second
	repairTime  = 9 * time.Second
	settleTime  = 6 * time.Second // more than P4 allows, so that a late decision shows
)

// A freeze that ends with its fault breaks P4 only if the fault outlasts P4's five seconds, so one
// fault in longFaultOdds does.
const (
	longFaultOdds                = 4
	minShortFault, maxShortFault = 100 * time.Millisecond, 5 * time.Second
	minLongFault, maxLongFault   = 6 * time.Second, 8 * time.Second
)

// FirstStepsSeed is the first seed whose bookings have steps or results, as in the simulator.
const FirstStepsSeed = 1_000_000_000

// Draw returns a random scenario whose faults are all within what the promises cover.
func Draw(seed int64) *Scenario {
	d := drawer{rand.New(rand.NewPCG(uint64(seed), 0))}
	s := Default()
	s.Name, s.Seed = fmt.Sprint("drawn-", seed), seed
	s.Duration.Duration = time.Second + 2*stormLength + repairTime + settleTime
	s.Cluster.Acceptors = pick(d, 3, 5)
	s.Cluster.Zones = pick(d, 1, s.Cluster.Acceptors)
	s.Cluster.Services = pick(d, 20, 400)
	s.Cluster.ServiceProcesses = pick(d, 4, 8)
	s.Cluster.Clients = pick(d, 2, 4)
	s.Cluster.Retention.Duration = pick(d, 10*time.Second, time.Hour)
	s.Load.Rate = pick(d, 500.0, 3000, 10000)
	s.Load.Locking = pick(d, "escrow", "exclusive")
	s.Load.KeySkew = pick(d, 0.5, 0.7, 0.99)
	s.Load.PayloadBytes = pick(d, 64, 64, 64, 2000)
	s.Network.Loss = pick(d, 0, 0.05, 0.05, 0.1)
	s.Network.LossBurst = pick(d, 1.0, 4)
	s.Network.Duplicate = pick(d, 0, 0.02)
	s.Network.Reorder = pick(d, 0, 0.05)
	s.Network.ZoneDelay.Duration = pick(d, 0, time.Millisecond)
	if seed >= FirstStepsSeed {
		s.Load.Style = pick(d, Steps, Steps, Steps, Results)
		s.Load.Keyed, s.Load.ReadYourWrites = pick(d, 0, 0.3), pick(d, 0, 0.5)
	}

	for _, start := range []time.Duration{time.Second, time.Second + stormLength + repairTime} {
		s.Events = append(s.Events, d.storm(s, start)...)
	}
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At.Duration, b.At.Duration) })
	return s
}

type drawer struct{ *rand.Rand }

func pick[T any](d drawer, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d drawer) duration(least, most time.Duration) *Duration {
	return &Duration{least + time.Duration(d.Int64N(int64(most-least))).Truncate(time.Millisecond)}
}

// storm has a blackout one time in four, and otherwise mostly a bad disk among its other faults.
func (d drawer) storm(s *Scenario, start time.Duration) (events []Event) {
	others := 4 + d.IntN(6)
	if d.IntN(4) == 0 {
		// More faults would mostly take away the bare majority, and with it what P4 demands.
		events, others = d.blackout(s.Cluster, start), d.IntN(3)
	} else if d.IntN(4) > 0 {
		events = append(events, d.place(d.badDisk(Any), start))
	}
	for range others {
		events = append(events, d.place(d.fault(s), start))
	}
	return events
}

// place gives an event a length, and a time within the storm that begins at start.
func (d drawer) place(e Event, start time.Duration) Event {
	if e.For = d.duration(minShortFault, maxShortFault); d.IntN(longFaultOdds) == 0 {
		e.For = d.duration(minLongFault, maxLongFault)
	}
	e.At = *d.duration(start, start+stormLength-e.For.Duration)
	return e
}

// blackout takes the power from everything. A bare majority of the acceptors comes back, one of them
// with a bad disk, and has to decide without the rest. In half the blackouts its other members had
// been cut off, so that it has no good copy of the latest decisions.
func (d drawer) blackout(c Cluster, start time.Duration) []Event {
	var acceptors []Selector
	for _, i := range d.Perm(c.Acceptors) {
		acceptors = append(acceptors, Selector{Acceptor, i})
	}
	majority := c.Acceptors/2 + 1
	bad, returning, away := d.badDisk(acceptors[0].Index), acceptors[1:majority:majority], acceptors[majority:]

	before, dark := d.duration(time.Second, 3*time.Second), d.duration(200*time.Millisecond, 3*time.Second)
	bad.At, bad.For = Duration{start + before.Duration}, dark
	events := []Event{
		bad,
		{At: bad.At, For: dark, Do: PowerLoss, Target: append(returning, Selector{Service, All}, Selector{Client, All})},
		{At: bad.At, For: d.duration(dark.Duration+minLongFault, dark.Duration+maxLongFault), Do: PowerLoss, Target: away},
	}
	if d.IntN(2) == 0 {
		events = append(events, Event{At: Duration{start}, For: &Duration{before.Duration + minShortFault}, Do: Cut, Target: returning})
	}
	return events
}

func (d drawer) badDisk(acceptor int) Event {
	e := Event{Do: pick(d, Wipe, Rollback, Corrupt), Target: []Selector{{Acceptor, acceptor}}}
	if e.Do == Rollback {
		e.Age = d.duration(100*time.Millisecond, 3*time.Second)
	}
	return e
}

func (d drawer) fault(s *Scenario) Event {
	e := Event{Target: d.victims(s.Cluster)}
	e.Do = pick(d, Kill, Kill, PowerLoss, PowerLoss, Pause, Cut, Cut, SlowDisk, FullDisk, Slow, Clock, SetNetwork, SetLoad, Shift)
	switch e.Do {
	case Cut:
		e.OneWay = d.IntN(3) == 0
		if d.IntN(2) == 0 {
			e.From = []Selector{{Acceptor, pick(d, Any, All)}}
		}
	case SlowDisk:
		e.By = d.duration(5*time.Millisecond, 400*time.Millisecond)
	case FullDisk:
		e.Target = []Selector{{pick(d, Acceptor, Acceptor, Service), Any}}
	case Slow:
		e.Target = []Selector{{Service, pick(d, 0, Any)}}
		e.By = d.duration(10*time.Millisecond, 4*time.Second)
	case Clock:
		e.By = &Duration{pick(d, time.Minute, 2*time.Hour, 365*24*time.Hour) * pick[time.Duration](d, -1, 1)}
	case SetNetwork:
		e.Loss = new(pick(d, 0.1, 0.2, 0.3))
		e.Delay = d.duration(0, 10*time.Millisecond)
		e.Jitter = d.duration(0, 5*time.Millisecond)
	case SetLoad:
		e.Target, e.Rate = nil, new(s.Load.Rate*pick(d, 0.1, 3))
	case Shift:
		e.Target = nil
	}
	return e
}

// victims favours the acceptors, since theirs are the faults that the protocol exists for.
func (d drawer) victims(c Cluster) []Selector {
	acceptor, service, client := Selector{Acceptor, Any}, Selector{Service, Any}, Selector{Client, Any}
	return pick(d,
		[]Selector{acceptor},
		[]Selector{acceptor},
		[]Selector{acceptor, acceptor},
		[]Selector{acceptor, {Client, All}},
		[]Selector{acceptor, {Service, 0}},
		[]Selector{{Acceptor, All}},
		[]Selector{service},
		[]Selector{{Service, All}},
		[]Selector{client},
		[]Selector{{Zone, d.IntN(c.Zones)}},
	)
}
