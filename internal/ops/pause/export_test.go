package pause

import (
	"context"
	"time"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// RunResumed is [Run] as it goes if some acceptors are resumed after f, from snapshots that were taken just before it.
// Their stamps then show nothing of what has happened.
func RunResumed(ctx context.Context, p *config.Profile, services []string, f func(), who ...protocol.AcceptorID) error {
	o, err := connect(ctx, p, services, quorum.WideSize)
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
	for _, a := range who {
		o.first[a] = o.latest[a]
	}
	return o.check(ctx)
}

// RunOnAMajority is [Run] as it goes in an even group, where a majority is a wide quorum.
func RunOnAMajority(ctx context.Context, p *config.Profile, names []string, d time.Duration, f func()) (Result, error) {
	return run(ctx, p, names, d, f, quorum.Majority)
}
