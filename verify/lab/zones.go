package lab

import (
	"context"
	"slices"

	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
	"github.com/keelwright/keelwright/verify/lab/system"
)

// timeCatchingUp notes when the acceptors have caught up after each return of a zone. Asking costs them CPU,
// so it is not done after other faults.
func (r *run) timeCatchingUp(ctx context.Context) error {
	operator, ok := r.system.(system.Grower)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.scenario.Duration.Duration-r.now())
	defer cancel()
	isZone := func(s scenario.Selector) bool { return s.Kind == scenario.Zone }
	for _, f := range r.plan.Faults {
		if f.Permanent || !slices.ContainsFunc(f.Event.Target, isZone) || !r.sleepUntil(ctx, f.End) {
			continue
		}
		back := history.Return{At: r.at(f.End), CaughtUp: history.Never}
		if err := operator.AwaitCaughtUp(ctx, r.nodes); err == nil {
			back.CaughtUp = history.Now()
			r.say("%7.1fs  every acceptor has caught up", r.now().Seconds())
		} else if ctx.Err() == nil {
			return err
		}
		r.record.Returns = append(r.record.Returns, back)
	}
	return nil
}
