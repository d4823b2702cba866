package report

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright/verify/lab/check"
	"github.com/keelwright/keelwright/verify/lab/history"
)

// A bookingTally sums up the measured bookings of one client's life, or of all.
type bookingTally struct {
	results                     [history.ResultUnknown + 1]int
	wait, bystander, cold, late *distribution
	seconds                     []secondTally
}

type secondTally struct {
	committed, failed int
	toldCommitted     int
	wait, bystander   sample
	commits           []uint32 // when bystanders were told so, in nanoseconds into the second
}

// An arrival is a booking that has not ended.
type arrival struct {
	scheduled history.Time
	hot       bool
	services  []history.Service
}

func (a *analysis) newBookingTally() *bookingTally {
	return &bookingTally{
		wait: newDistribution(), bystander: newDistribution(), cold: newDistribution(), late: newDistribution(),
		seconds: make([]secondTally, len(a.report.Seconds)),
	}
}

// bookings works out the figures that are about waiting. A booking lives and dies within one
// recording, so each is read alone.
func (a *analysis) bookings(h *history.History) error {
	all := a.newBookingTally()
	var mu sync.Mutex
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, recording := range h.Recordings {
		if !slices.ContainsFunc(a.run.Processes, func(p history.Process) bool {
			return p.Name == recording.Process && p.Role == history.RoleClient
		}) {
			continue
		}
		g.Go(func() error {
			t, err := a.tallyBookings(recording)
			mu.Lock()
			defer mu.Unlock()
			all.merge(t)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}

	r := a.report
	r.Committed, r.Declined = all.results[history.ResultCommitted], all.results[history.ResultDeclined]
	r.FailedBy = FailedBy{
		Refused: all.results[history.ResultRefused], Conflict: all.results[history.ResultConflict],
		Timeout: all.results[history.ResultTimeout], Unknown: all.results[history.ResultUnknown],
	}
	r.Failed = r.FailedBy.Refused + r.FailedBy.Conflict + r.FailedBy.Timeout + r.FailedBy.Unknown
	r.Offered = r.Committed + r.Declined + r.Failed
	r.Wait, r.BystanderWait, r.ColdWait = all.wait.percentiles(), all.bystander.percentiles(), all.cold.percentiles()
	r.Machine.GeneratorLate = all.late.percentiles()

	a.eachSecond(func(n int) {
		s, t := &r.Seconds[n], &all.seconds[n]
		s.Offered, s.Committed, s.Failed, s.ToldCommitted = len(t.wait), t.committed, t.failed, t.toldCommitted
		s.P50, s.P99, s.BystanderP99 = t.wait.percentile(500), t.wait.percentile(990), t.bystander.percentile(990)
		slices.Sort(t.commits)
	})
	var last, gap time.Duration // since the start
	for n, t := range all.seconds {
		r.WorstSecondP99 = max(r.WorstSecondP99, r.Seconds[n].BystanderP99)
		for _, into := range t.commits {
			at := time.Duration(n)*time.Second + time.Duration(into)
			last, gap = at, max(gap, at-last)
		}
	}
	r.LongestGap = millis(max(gap, a.run.End.Sub(a.run.Start)-last))
	return nil
}

func (a *analysis) tallyBookings(recording *history.Recording) (*bookingTally, error) {
	t := a.newBookingTally()
	waiting := make(map[uint64]arrival)
	err := recording.Scan(func(e *history.Event) {
		switch e.Kind {
		case history.Arrive:
			scheduled := e.At.Add(-e.Lateness)
			waiting[e.Booking] = arrival{scheduled, e.Traits&history.Hot != 0, slices.Clone(e.Services)}
			if _, _, measured := a.second(scheduled); measured {
				t.late.add(e.Lateness)
			}
		case history.End:
			if b, ok := waiting[e.Booking]; ok {
				delete(waiting, e.Booking)
				a.tallyBooking(t, b, e.At, e.Result)
			}
		}
	})
	for _, b := range waiting {
		a.tallyBooking(t, b, a.conditions.EndOf(recording), history.ResultUnknown)
	}
	return t, err
}

func (a *analysis) tallyBooking(t *bookingTally, b arrival, end history.Time, result history.Result) {
	bystander := !slices.ContainsFunc(b.services, func(s history.Service) bool {
		return a.conditions.UnderFault(s, check.Span{Start: b.scheduled, End: end})
	})
	if n, into, measured := a.second(end); measured && result == history.ResultCommitted {
		t.seconds[n].toldCommitted++
		if bystander {
			t.seconds[n].commits = append(t.seconds[n].commits, uint32(into))
		}
	}

	n, _, measured := a.second(b.scheduled)
	if !measured {
		return
	}
	second, wait := &t.seconds[n], end.Sub(b.scheduled)
	t.results[result]++
	if result == history.ResultCommitted {
		second.committed++
	} else if result != history.ResultDeclined {
		second.failed++
		wait = forever
	}
	t.wait.add(wait)
	second.wait.add(wait)
	if bystander {
		t.bystander.add(wait)
		second.bystander.add(wait)
	}
	if !b.hot {
		t.cold.add(wait)
	}
}

func (t *bookingTally) merge(other *bookingTally) {
	for result, n := range other.results {
		t.results[result] += n
	}
	t.wait.merge(other.wait)
	t.bystander.merge(other.bystander)
	t.cold.merge(other.cold)
	t.late.merge(other.late)
	for n, o := range other.seconds {
		s := &t.seconds[n]
		s.committed += o.committed
		s.failed += o.failed
		s.toldCommitted += o.toldCommitted
		s.wait = append(s.wait, o.wait...)
		s.bystander = append(s.bystander, o.bystander...)
		s.commits = append(s.commits, o.commits...)
	}
}
