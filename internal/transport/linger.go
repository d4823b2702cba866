package transport

import "time"

// When a listener returns, all its dialers would shake hands within a tenth of a second. Where machines are short of CPU, that
// holds up all their other work. So a dialer that is doing well without the listener takes its turn at a random moment, and one
// that yields comes after all of those. journal/crowded-zones.md has the measurements.

// lingers follows a cookie, and reports whether the handshake is to wait for a later one.
func (d *dial) lingers(now time.Duration) bool {
	x := d.attempt
	if noLinger || !d.mayLinger || d.e.listener != nil || !d.e.crowdedAndServed() {
		return false
	}
	if x.turnAt == 0 {
		wait := time.Duration(uint64(x.id) % uint64(maxLinger))
		if d.e.Yields {
			wait = yieldingLinger
		}
		if d.e.anySwamped() {
			wait *= swampedLingers
		}
		x.turnAt = now + wait
	}
	return now < x.turnAt
}

// crowdedAndServed reports whether most listeners answer, and one of them coalesces.
func (e *Endpoint) crowdedAndServed() bool {
	answering, crowded := 0, false
	for _, d := range e.dials {
		if s := d.session; s != nil && !s.suspect {
			answering, crowded = answering+1, crowded || s.peerFlags&flagCoalescing != 0
		}
	}
	return crowded && answering > len(e.dials)/2
}
