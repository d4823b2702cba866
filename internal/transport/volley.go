package transport

import "github.com/keelwright/keelwright/internal/knob"

// Where packets are lost in runs, a probe of one or two is likely to fall into the run that took the message, and each
// further probe waits for a longer timer. So a session measures the runs, and its first probes are volleys of enough
// packets to outlast most of them. journal/volleys.md has the measurements.

// A runMeter estimates the mean length of a run of losses, from the gaps in the peer's counters.
type runMeter struct {
	excess float64 // the mean, less one
	memory float64 // the runs that it is the mean of; few at first, so that a quiet session learns soon
}

// observe notes a packet's counter, given the largest before it.
func (m *runMeter) observe(counter, largest uint64) {
	if run := counter - largest - 1; counter > largest+1 && run <= maxLossRun {
		m.memory = min(max(m.memory+1, leastRunMemory), runMemory)
		m.excess += (float64(run-1) - m.excess) / m.memory
	}
}

// volley is 1 where losses come one at a time.
func (m *runMeter) volley() int {
	return min(1+int(volleyPerExcess*m.excess), knob.PROBES.Int(maxVolley))
}

// probeCopies is how many times to send the current probe. It takes the path to be alike in both directions.
func (s *session) probeCopies() int {
	switch probes := s.silence.probes; {
	case !s.hurried() || !s.mayBeLossy() || s.suspect && s.inCrowd():
		return 1
	case probes <= volleyProbes && s.thrifty:
		return max(2, s.runs.volley())
	case probes <= volleyProbes:
		return max(1+probes/2, s.runs.volley())
	case probes <= quickProbes && !s.thrifty:
		return min(1+probes/2, maxProbeCopies)
	}
	return 1
}
