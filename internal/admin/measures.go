package admin

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
)

// A Histogram counts durations by [protocol.Buckets]. The counts are not cumulative.
type Histogram struct {
	Counts  [len(acceptor.Buckets) + 1]uint64 `json:"counts"`
	Seconds float64                           `json:"seconds"`
}

// Count is the number of durations.
func (h Histogram) Count() (n uint64) {
	for _, count := range h.Counts {
		n += count
	}
	return n
}

// Quantile estimates as Prometheus does: evenly within a bucket, and never above the last bound.
// It is 0 for an empty histogram.
func (h Histogram) Quantile(q float64) time.Duration {
	rank, below := q*float64(h.Count()), time.Duration(0)
	for i, bound := range acceptor.Buckets {
		n := float64(h.Counts[i])
		if rank <= n {
			return below + time.Duration(float64(bound-below)*rank/max(n, 1))
		}
		rank, below = rank-n, bound
	}
	return below
}

// Link counts an acceptor's packets.
type Link struct {
	Sessions          int    `json:"sessions"`
	PacketsSent       uint64 `json:"packets_sent"`
	PacketsReceived   uint64 `json:"packets_received"`
	BytesSent         uint64 `json:"bytes_sent"`
	BytesReceived     uint64 `json:"bytes_received"`
	Resends           uint64 `json:"resends"` // segments sent again because they seemed lost
	Repeats           uint64 `json:"repeats"` // and ahead of any loss
	Rejects           uint64 `json:"rejects"` // malformed, forged, replayed or for no session
	HandshakeFailures uint64 `json:"handshake_failures"`
}

// A ServiceSummary is a service as all the acceptors see it together.
type ServiceSummary struct {
	Name        string        `json:"name"`
	State       string        `json:"state"` // "up", "slow" or "down"
	ConnectedTo []uint16      `json:"connected_to"`
	Latency     time.Duration `json:"latency_ns"` // the worst that any of them expects
	InFlight    int           `json:"in_flight"`
	Limit       int           `json:"limit"`
	FailedTries uint64        `json:"failed_tries"`      // before they were submitted, other than by a decline
	Trouble     string        `json:"trouble,omitempty"` // a sentence
}

// Faults adds up some counts by cause. A decline is the application's own answer, and no fault.
func Faults(byCause map[string]uint64) (sum uint64) {
	for cause, n := range byCause {
		if cause != protocol.Declined.String() {
			sum += n
		}
	}
	return sum
}

// SummariseServices adds up the acceptors' views, in order of name.
func SummariseServices(answers []Answer[Status]) []ServiceSummary {
	sums := map[string]ServiceSummary{}
	for _, a := range answers {
		if a.View == nil {
			continue
		}
		for _, s := range a.View.Services {
			sum, ok := sums[s.Name]
			if !ok {
				sum = ServiceSummary{Name: s.Name, State: "down", ConnectedTo: []uint16{}}
			}
			sum.InFlight += s.InFlight
			sum.FailedTries += Faults(s.FailedTries)
			switch {
			case s.StoreError != "":
				sum.Trouble = "its store says: " + s.StoreError
			case sum.Trouble != "":
			case s.Restored:
				sum.Trouble = "its store has been restored, and may lack commits that the other services have: see `keelwright lost " + s.Name + "`"
			case s.Absence != "":
				sum.Trouble = fmt.Sprintf("acceptor %d says that %s", a.Acceptor, s.Absence)
			case s.OldestUnapplied >= time.Second:
				sum.Trouble = fmt.Sprintf("it has held a decided part for %v: see `keelwright pending`", s.OldestUnapplied.Round(time.Second))
			}
			if s.Connected {
				sum.ConnectedTo = append(sum.ConnectedTo, a.Acceptor)
				sum.Latency, sum.Limit = max(sum.Latency, s.Latency), sum.Limit+s.Limit
				if s.Slow {
					sum.State = "slow"
				} else if sum.State == "down" {
					sum.State = "up"
				}
			}
			sums[s.Name] = sum
		}
	}
	summaries := []ServiceSummary{}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		summaries = append(summaries, sums[name])
	}
	return summaries
}

// CannotConnect lists once each the peers that any acceptor has lately turned away.
func CannotConnect(answers []Answer[Status]) (all []Rejected) {
	for _, a := range answers {
		for i := 0; a.View != nil && i < len(a.View.CannotConnect); i++ {
			if r := a.View.CannotConnect[i]; !slices.Contains(all, r) {
				all = append(all, r)
			}
		}
	}
	return all
}

// Busy is how long parts of an acceptor have worked since it started. Under a light load the link's threads run
// the state machine too.
type Busy struct {
	Link     time.Duration `json:"link_ns"`     // the busiest of its threads
	Protocol time.Duration `json:"protocol_ns"` // the state machine's own thread
	Machine  time.Duration `json:"machine_ns"`  // the state machine, on any thread
}
