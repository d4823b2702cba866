package lab

import (
	"cmp"
	"context"
	"strings"

	"github.com/keelwright/keelwright/verify/lab/check"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// recordPlannedFaults describes each fault to the checker. Children apply theirs by the clock,
// and the times of the others are filled in as they happen.
func (r *run) recordPlannedFaults() {
	names := func(processes []int) (all []string) {
		for _, i := range processes {
			all = append(all, r.plan.Processes[i].Name)
		}
		return all
	}
	for _, f := range r.plan.Faults {
		e := f.Event
		described := history.Fault{Do: string(e.Do), OneWay: e.OneWay}
		if len(e.Target) > 0 {
			described.Targets = names(f.Targets)
		}
		if len(f.Databases) > 0 {
			described.Do, described.Targets = "kill-database", names(r.usersOf(f.Databases))
		}
		if len(e.From) > 0 {
			described.From = names(f.From)
		}
		if !signalled(e.Do) {
			described.Start = r.at(f.Start)
			if !f.Permanent {
				described.End = r.at(f.End)
			}
		}
		r.record.Faults = append(r.record.Faults, described)
	}
	for client, p := range r.plan.Processes {
		if p.Kind == scenario.Client {
			r.recordSlowLinks(client)
		}
	}
}

// recordSlowLinks tells the checker when the plan leaves a client no way to be answered in time.
// Shorter delays excuse nothing, so they are left out.
func (r *run) recordSlowLinks(client int) {
	for at := -scenario.WarmUp; at != scenario.Forever; {
		conditions := r.plan.Conditions(client, at)
		end := history.Never
		if conditions.Until != scenario.Forever {
			end = r.at(conditions.Until)
		}
		for to, p := range r.plan.Processes {
			roundTrip := 2 * conditions.Links[to].Delay.Duration // a link has the same delay both ways
			if p.Kind == scenario.Acceptor && roundTrip > check.SettleLimit {
				r.record.SlowLinks = append(r.record.SlowLinks, history.SlowLink{
					Client: r.plan.Processes[client].Name, Acceptor: p.Name, Start: r.at(at), End: end, RoundTrip: roundTrip,
				})
			}
		}
		at = conditions.Until
	}
}

// faultBegins keeps the time of the first of a fault's targets, and faultEnded that of the last.
func (r *run) faultBegins(fault int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Faults[fault].Start = cmp.Or(r.record.Faults[fault].Start, history.Now())
}

func (r *run) faultEnded(fault int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Faults[fault].End = history.Now()
}

// recordOutage tells the checker that a process is down although the plan does not say so, until
// the function that it returns is called.
func (r *run) recordOutage(p *process) (over func()) {
	r.say("%7.1fs  %s stops, as its disk is full", r.now().Seconds(), p.Name)
	r.mu.Lock()
	defer r.mu.Unlock()
	fault := len(r.record.Faults)
	r.record.Faults = append(r.record.Faults, history.Fault{Do: string(scenario.Kill), Start: history.Now(), Targets: []string{p.Name}})
	return func() { r.faultEnded(fault) }
}

// narrate says each fault as it comes.
func (r *run) narrate(ctx context.Context) {
	for _, f := range r.plan.Faults {
		if !r.sleepUntil(ctx, f.Start) {
			return
		}
		words := []string{string(f.Event.Do)}
		for _, target := range f.Event.Target {
			words = append(words, target.String())
		}
		if !f.Permanent {
			words = append(words, "for", (f.End - f.Start).String())
		}
		r.say("%7.1fs  %s", f.Start.Seconds(), strings.Join(words, " "))
	}
}
