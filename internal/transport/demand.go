package transport

import "time"

// cpuGauges read the whole machine's load, also in a container. They are nil if the system does not say.
type cpuGauges struct {
	demand func() float64       // runnable threads for each CPU, at this instant
	worked func() time.Duration // the time for which CPUs have not been idle, divided by the number that this process may use
}

// A cpuMonitor tells whether this machine is short of CPU.
//
// A process looks only when it has been woken, often together with many others. So it can find a crowd every time on
// a machine that is mostly idle, and a crowd counts only if the CPUs are in use too.
type cpuMonitor struct {
	cpuGauges
	mean float64
	due  time.Duration

	inUse              bool
	readAt, workedThen time.Duration
}

func (c *cpuMonitor) at(now time.Duration) bool {
	if c.demand == nil {
		return false
	}
	if now >= c.due {
		c.mean += (c.demand() - c.mean) / 2
		c.due = now + demandWindow
		if c.mean >= busyDemand && (!c.inUse || now >= c.readAt+useWindow) {
			worked := c.worked()
			c.inUse = c.workedThen != 0 && worked-c.workedThen >= (now-c.readAt)*busyPercent/100
			c.readAt, c.workedThen = now, worked
		}
	}
	return c.mean >= busyDemand && c.inUse
}
