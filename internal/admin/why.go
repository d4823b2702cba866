package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelwright/keelwright"
)

// Stages divide a try's time; see [protocol.TryStage].
type Stages struct {
	EarlierTries time.Duration `json:"earlier_tries_ns"`
	Queued       time.Duration `json:"queued_ns"`
	Calling      time.Duration `json:"calling_ns"`
	Deciding     time.Duration `json:"deciding_ns"`
	Concluding   time.Duration `json:"concluding_ns"`
}

// A ServiceTime is how long one service's calls or vote took.
type ServiceTime struct {
	Service string        `json:"service"`
	Took    time.Duration `json:"took_ns"`
}

// addClientsView takes the client's word for the time, but not for the outcome.
func (d *Decided) addClientsView(c Decided) {
	d.Client, d.Took, d.Retries, d.Stages, d.Calls, d.Key = c.Client, c.Took, c.Retries, c.Stages, c.Calls, cmp.Or(d.Key, c.Key)
	if len(d.Services) == 0 {
		d.Services = c.Services
	}
	if d.Cause == "" && !d.committed() {
		d.Cause, d.Service, d.Reason = c.Cause, c.Service, c.Reason
	}
}

// Find returns the try that has an id, or nil.
func (r Recent) Find(id keelwright.ID) *Decided {
	if i := slices.IndexFunc(r.Newest, func(d Decided) bool { return d.ID == id }); i >= 0 && id != (keelwright.ID{}) {
		return &r.Newest[i]
	}
	return nil
}

// A Lap is one line of a try's time.
type Lap struct {
	Name string        `json:"name"`
	Took time.Duration `json:"took_ns"`
	// Within says that it is one service's share of the stage before it. Those may overlap.
	Within bool `json:"within,omitempty"`
}

// Laps returns the stages that took any time, which add up to the whole. Each is followed by its services.
func (d Decided) Laps() (laps []Lap) {
	add := func(name string, took time.Duration, each string, services []ServiceTime) {
		if took > 0 || len(services) > 0 {
			laps = append(laps, Lap{Name: name, Took: took})
		}
		for _, s := range services {
			laps = append(laps, Lap{fmt.Sprintf(each, s.Service), s.Took, true})
		}
	}
	s := d.Stages
	add("earlier tries", s.EarlierTries, "", nil)
	add("waiting in the client", s.Queued, "", nil)
	if d.Client != "" {
		add("the client's own code", d.Took-s.EarlierTries-s.Queued-s.Calling-s.Deciding-s.Concluding, "", nil)
	}
	add("calling services", s.Calling, "%s", d.Calls)
	add("deciding", s.Deciding, "%s's vote", d.Votes)
	add("after the outcome", s.Concluding, "", nil)
	return laps
}

// Why returns the newest tries that match a filter, with all that is known of each. The answers say who was silent.
func (c *Client) Why(ctx context.Context, f Filter, most int) (Recent, []Answer[Recent]) {
	found, answers := c.Search(ctx, f, cmp.Or(c.Timeout, time.Minute))
	found.Newest = found.Newest[:min(len(found.Newest), most)]
	// Only one of a try's two views may have matched, or been among the newest. But each search waits for a silent acceptor.
	for i, d := range found.Newest {
		if d.ID != f.ID && len(Silent(answers)) == 0 && (d.Client == "" || len(d.Votes) == 0) {
			both := MergeRecent(c.Recent(ctx, Filter{ID: d.ID})).Newest
			found.Newest[i] = slices.Concat(both, []Decided{d})[0]
			found.Newest[i].adopt(Verdict{Outcome: d.Outcome})
		}
	}
	return found, answers
}
