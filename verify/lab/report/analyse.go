package report

import (
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/keelwright/keelwright/verify/lab/check"
	"github.com/keelwright/keelwright/verify/lab/history"
)

// An analysis is one reading of a run.
type analysis struct {
	run        *history.Run
	conditions *check.Conditions
	report     *Report
}

func analyse(run *history.Run, h *history.History) (*Report, error) {
	conditions, err := check.NewConditions(run)
	if err != nil {
		return nil, err
	}
	seconds := (run.End.Sub(run.Start) + time.Second - 1) / time.Second
	a := &analysis{run, conditions, &Report{Name: run.Name, Seed: run.Seed, Scenario: run.Scenario, Seconds: make([]Second, seconds)}}
	for _, s := range run.Seatings {
		took := millis(s.Healed.Sub(s.Due))
		if s.Healed == history.Never {
			took = infinite
		}
		a.report.Healed = max(a.report.Healed, took)
	}
	for _, back := range run.Returns {
		took := millis(back.CaughtUp.Sub(back.At))
		if back.CaughtUp == history.Never {
			took = infinite
		}
		a.report.CatchUp = max(a.report.CatchUp, took)
	}

	// The two fill in different fields.
	var bookingsErr error
	var wg sync.WaitGroup
	wg.Go(func() { bookingsErr = a.bookings(h) })
	err = a.transactions(h)
	wg.Wait()
	if err := errors.Join(err, bookingsErr); err != nil {
		return nil, err
	}
	a.measurements()
	return a.report, nil
}

// second returns the measured second that t falls in, and how far into it.
func (a *analysis) second(t history.Time) (n int, into time.Duration, measured bool) {
	since := t.Sub(a.run.Start)
	return int(since / time.Second), since % time.Second, a.run.Start <= t && t < a.run.End
}

// eachSecond runs f for all measured seconds, in parallel.
func (a *analysis) eachSecond(f func(n int)) {
	workers := runtime.GOMAXPROCS(0)
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			for n := w; n < len(a.report.Seconds); n += workers {
				f(n)
			}
		})
	}
	wg.Wait()
}

// measurements copies in what the lab measured itself.
func (a *analysis) measurements() {
	r, run := a.report, a.run
	const megabyte = 1e6
	for _, s := range run.Samples {
		rss, disk := float64(s.RSSBytes)/megabyte, float64(s.DiskBytes)/megabyte
		r.AcceptorRSS, r.AcceptorDisk = max(r.AcceptorRSS, rss), max(r.AcceptorDisk, disk)
		if n, _, ok := a.second(s.At); ok {
			second := &r.Seconds[n]
			second.AcceptorRSS, second.AcceptorDisk = max(second.AcceptorRSS, rss), max(second.AcceptorDisk, disk)
		}
	}
	// Sampling drifts, and now and then misses a second.
	for n := 1; n < len(r.Seconds); n++ {
		if s := &r.Seconds[n]; s.AcceptorRSS == 0 && s.AcceptorDisk == 0 {
			s.AcceptorRSS, s.AcceptorDisk = r.Seconds[n-1].AcceptorRSS, r.Seconds[n-1].AcceptorDisk
		}
	}

	c := run.Counters
	r.PerBooking = PerBooking{
		Packets:         ratio(float64(c.Packets), r.Offered),
		OuterPackets:    ratio(float64(c.Packets-min(c.InnerPackets, c.Packets)), r.Offered),
		Bytes:           ratio(float64(c.Bytes), r.Offered),
		AcceptorSyncs:   ratio(float64(c.AcceptorSyncs), r.Offered),
		ServiceSyncs:    ratio(float64(c.ServiceSyncs), r.Offered),
		ContextSwitches: ratio(float64(c.ContextSwitches), r.Offered),
		AcceptorCPU:     ratio(float64(c.AcceptorCPU.Microseconds()), r.Offered),
		TotalCPU:        ratio(float64(c.TotalCPU.Microseconds()), r.Offered),
	}
	r.Machine.Cores, r.Machine.RoundTrip, r.Machine.Sync = run.Machine.Cores, millis(run.Machine.RoundTrip), millis(run.Machine.Sync)
	r.Machine.Procs, r.Machine.Stolen, r.Machines = run.Machine.Procs, stolen(run), run.Machines
	if r.Disk = RealDisk; run.Machine.ModelledSync > 0 {
		r.Disk, r.Machine.ModelledSync = ModelledDisk, millis(run.Machine.ModelledSync)
	}
	for n, stall := range run.Machine.DiskStalls[:min(len(run.Machine.DiskStalls), len(r.Seconds))] {
		r.Seconds[n].DiskStall, r.Machine.DiskStall = millis(stall), max(r.Machine.DiskStall, millis(stall))
	}

	r.Faults = []Fault{}
	for _, f := range run.Faults {
		r.Faults = append(r.Faults, Fault{f.Do, f.Targets, f.Start.Sub(run.Start).Seconds(), min(f.Until(), run.Drained).Sub(run.Start).Seconds()})
	}
}
