package console

import (
	"time"

	"github.com/keelwright/keelwright/internal/admin"
)

// A sample is the acceptors' counters at one moment.
type sample struct {
	at       time.Time
	statuses []admin.Answer[admin.Status]
}

// A point is the cluster between two samples. Its rates are per second.
type point struct {
	At        time.Time `json:"at"`
	Committed float64   `json:"committed"`
	// These two count a piece of work once, however many tries it had.
	Declined float64 `json:"declined"`
	Failed   float64 `json:"failed"`

	FailedTries float64 `json:"failed_tries"` // submitted or not, other than by a decline
	Refused     float64 `json:"refused"`      // by an acceptor

	Median time.Duration `json:"p50_ns"`
	Tail   time.Duration `json:"p99_ns"`
}

type acceptorRates struct {
	Sync time.Duration `json:"sync_p99_ns"`
	Rate float64       `json:"rate"`
}

// since works out the rates, in all and of each acceptor. Counters begin again with each incarnation, so an acceptor
// is compared with the oldest sample that has the same one.
func (now sample) since(earlier []sample) (point, []acceptorRates) {
	p, each := point{At: now.at}, make([]acceptorRates, len(now.statuses))
	var wait admin.Histogram
	for i, a := range now.statuses {
		is := a.View
		was, at := oldestOf(is, earlier)
		if was == nil {
			continue
		}
		rate := func(is, was uint64) float64 { return float64(is-min(was, is)) / now.at.Sub(at).Seconds() }
		var syncs admin.Histogram
		for b := range wait.Counts {
			wait.Counts[b] += is.Wait.Counts[b] - was.Wait.Counts[b]
			syncs.Counts[b] = is.Sync.Counts[b] - was.Sync.Counts[b]
		}
		each[i] = acceptorRates{syncs.Quantile(0.99), rate(is.Committed, was.Committed)}
		p.Committed += each[i].Rate
		p.Declined += rate(is.GivenUp.Declined, was.GivenUp.Declined)
		p.Failed += rate(is.GivenUp.Failed, was.GivenUp.Failed)
		p.FailedTries += rate(failedTries(is), failedTries(was))
		p.Refused += rate(is.Refused, was.Refused)
	}
	p.Median, p.Tail = wait.Quantile(0.5), wait.Quantile(0.99)
	return p, each
}

// oldestOf returns the first status of the same incarnation as one that may be nil, and when that was taken.
func oldestOf(is *admin.Status, samples []sample) (*admin.Status, time.Time) {
	for _, s := range samples {
		for _, a := range s.statuses {
			if is != nil && a.View != nil && is.Incarnation != "" && a.View.Incarnation == is.Incarnation {
				return a.View, s.at
			}
		}
	}
	return nil, time.Time{}
}

func failedTries(s *admin.Status) uint64 {
	sum := admin.Faults(s.Aborts) + admin.Faults(s.FailedTries)
	for _, svc := range s.Services {
		sum += admin.Faults(svc.FailedTries)
	}
	return sum
}
