package scenario

import (
	"math"
	"slices"
	"time"
)

// Forever is later than any time in a plan.
const Forever time.Duration = math.MaxInt64

// Conditions are what the faults in force add up to for one process. Where faults overlap, their
// durations add, and for each key of [Load] and [Network] the one that began last wins.
//
// They are a function of the plan and the time alone, so a process that was paused or restarted
// finds the faults in force without being told.
type Conditions struct {
	Until time.Duration // when they may next change

	Load    Load
	Shift   uint64 // the seed that says what is hot; 0 before any shift
	Paused  bool
	Resumed time.Duration // when the last pause ended, or the warm-up began

	Links       []Link // what the process sends, by receiver
	ClockOffset time.Duration
	SlowPrepare time.Duration
	SlowSync    time.Duration
	DiskFull    bool
}

// A Link is the way from one process to another. Delay includes any ZoneDelay that applies.
type Link struct {
	Network
	Cut bool
}

// InForce reports whether the fault has begun and has not been undone.
func (f *Fault) InForce(at time.Duration) bool { return at >= f.Start && (f.Permanent || at < f.End) }

// Conditions returns the conditions of a process at a time.
func (p *Plan) Conditions(process int, at time.Duration) Conditions {
	c := Conditions{Until: Forever, Load: p.load, Resumed: -WarmUp}
	c.Links = slices.Repeat([]Link{{Network: p.network}}, len(p.Processes))
	for i := range p.Faults {
		switch f := &p.Faults[i]; {
		case at < f.Start:
			c.Until = min(c.Until, f.Start)
		case f.InForce(at):
			c.add(f, process)
			if !f.Permanent {
				c.Until = min(c.Until, f.End)
			}
		case f.Event.Do == Pause && f.Hits(process):
			c.Resumed = max(c.Resumed, f.End)
		}
	}
	for to := range c.Links {
		if p.Processes[to].Zone != p.Processes[process].Zone {
			c.Links[to].Delay.Duration += c.Links[to].ZoneDelay.Duration
		}
	}
	return c
}

func (c *Conditions) add(f *Fault, process int) {
	e := &f.Event
	switch e.Do {
	case SetLoad:
		c.Load = c.Load.With(e.LoadChange)
	case Shift:
		c.Shift = f.Seed
	case Cut:
		for to := range c.Links {
			c.Links[to].Cut = c.Links[to].Cut || f.Drops(process, to)
		}
	case SetNetwork:
		for to := range c.Links {
			if f.Hits(process) || f.Hits(to) {
				c.Links[to].Network = c.Links[to].With(e.NetworkChange)
			}
		}
	}
	if !f.Hits(process) {
		return
	}
	switch e.Do {
	case Pause:
		c.Paused = true
	case Clock:
		c.ClockOffset += e.By.Duration
	case Slow:
		c.SlowPrepare += e.By.Duration
	case SlowDisk:
		c.SlowSync += e.By.Duration
	case FullDisk:
		c.DiskFull = true
	}
}
