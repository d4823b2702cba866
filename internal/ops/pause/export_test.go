package pause

import (
	"context"

	"github.com/keelwright/keelwright/internal/config"
)

// RunResumed is [Run] as it goes if the acceptors are resumed after f, from snapshots that were taken just before it.
// Their stamps then show nothing of what has happened.
func RunResumed(ctx context.Context, p *config.Profile, services []string, f func()) error {
	o, err := connect(ctx, p, services)
	if err != nil {
		return err
	}
	defer o.runner.Close()
	if err := o.askAcceptors(ctx); err != nil {
		return err
	}
	o.setHold(true)
	if err := o.drain(ctx); err != nil {
		return err
	}
	f()
	if err := o.askAcceptors(ctx); err != nil {
		return err
	}
	o.first = o.latest
	return o.check(ctx)
}
