package lab

import (
	"context"
	"slices"
	"time"

	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/system"
)

// seatsInterval is how often the lab looks at the seats, and so the most by which it overstates the time to heal.
const seatsInterval = 200 * time.Millisecond

// A watchedSeat is what the lab has seen of one.
type watchedSeat struct {
	holder   *process
	fillable history.Time     // since when a spare has been waiting, or 0
	change   *history.Seating // that is due or under way
}

// timeHealing records each seat that goes to a spare, until the end of the window.
func (r *run) timeHealing(ctx context.Context) error {
	healer, ok := r.system.(system.Healer)
	if !ok || r.scenario.Cluster.Spares == 0 {
		return nil
	}
	look, err := healer.WatchSeats(r.nodes)
	if err != nil {
		return err
	}
	watched := make([]watchedSeat, r.scenario.Cluster.Acceptors*r.scenario.Cluster.Groups)
	for i := range watched {
		watched[i].holder = r.processes[i]
	}
	for r.now() < r.scenario.Duration.Duration && r.sleepUntil(ctx, r.now()+seatsInterval) {
		for _, seat := range look(ctx) {
			r.watchSeat(&watched[seat.Group*r.scenario.Cluster.Acceptors+seat.Member], seat)
		}
	}
	for _, w := range watched {
		if w.change != nil {
			r.record.Seatings = append(r.record.Seatings, *w.change)
		}
	}
	return nil
}

func (r *run) watchSeat(w *watchedSeat, seat system.Seat) {
	now, moved := history.Now(), seat.Address != w.holder.Address.String()
	if w.fillable == 0 && seat.Fillable {
		w.fillable = now
	}
	if moved && w.change != nil && w.change.Process != "" { // it has gone to a second before the first was whole
		r.record.Seatings = append(r.record.Seatings, *w.change)
		w.change = &history.Seating{Group: seat.Group, Member: seat.Member, Due: w.change.Due, Healed: history.Never}
	} else if w.change == nil && (moved || seat.Overdue) {
		w.change = &history.Seating{Group: seat.Group, Member: seat.Member, Due: r.dueFor(w, now), Healed: history.Never}
	}
	switch {
	case moved:
		old := w.holder
		w.holder = r.processes[slices.IndexFunc(r.processes, func(p *process) bool { return p.Address.String() == seat.Address })]
		w.change.Process, w.change.At = w.holder.Name, now
		r.say("%7.1fs  %s takes the seat of %s", r.now().Seconds(), w.holder.Name, old.Name)
	case w.change == nil:
	case w.change.Process == "" && !seat.Overdue && seat.Whole: // its member came back first
		w.change = nil
	case w.change.Process != "" && seat.Whole:
		w.change.Healed = now
		r.record.Seatings, w.change = append(r.record.Seatings, *w.change), nil
		r.say("%7.1fs  %s has caught up", r.now().Seconds(), w.holder.Name)
	}
	if !seat.Fillable && w.change == nil {
		w.fillable = 0
	}
}

// dueFor goes by the fault that silenced a seat, and not by when the members noticed it.
func (r *run) dueFor(w *watchedSeat, now history.Time) history.Time {
	due := now
	for _, f := range r.plan.Faults {
		if f.InForce(r.now()) && f.Hits(w.holder.index) && len(f.Event.Target) > 0 {
			due = min(due, max(r.at(f.Start+r.scenario.Cluster.SpareWait()), w.fillable))
		}
	}
	return due
}
