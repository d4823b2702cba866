package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/internal/api"
)

// This file tells a deployment when a replica can be given work, and when it can be stopped; see journal/deploying.md.
// A replica that drains refuses nothing. It only asks the load balancer and the acceptors to prefer the others.

const (
	// drainPoll is how often a replica that is draining looks whether its work is done.
	drainPoll = 5 * time.Millisecond
	// turnWait is how long a probe waits for the participant's next turn.
	turnWait = time.Second
)

// ErrDraining is why a replica is not ready once it has been told to drain.
var ErrDraining = errors.New("the replica is draining")

var (
	errStopped    = errors.New("the service has stopped")
	errNoTurn     = fmt.Errorf("the service has not responded for %v", turnWait)
	errUnadmitted = errors.New("the acceptors have yet to check the service's store; the log says if they cannot be reached")
	errUnguarded  = errors.New("the shard has yet to guard its tables")
)

// inTurn runs a function in one of the participant's turns. It has not finished if there is an error.
func (p *Participant) inTurn(f func()) error {
	ran := make(chan struct{})
	p.runner.Do(func(time.Duration) {
		f()
		close(ran)
	})
	select {
	case <-ran:
		return nil
	case <-p.ctx.Done():
		return cmp.Or(p.refusal(), errStopped)
	case <-time.After(turnWait):
		return errNoTurn
	}
}

// Ready is described at the root package's.
func (s *Service) Ready() error {
	if s.draining.Load() {
		return ErrDraining
	}
	p, why := s.participant, make(chan error, 1)
	if err := p.inTurn(func() { why <- p.whyNotReady() }); err != nil {
		return err
	}
	return <-why
}

// whyNotReady is called in a turn. It does not ask whether the acceptors are within reach now: in their outage every
// replica would leave its load balancer, with all of its other routes.
func (p *Participant) whyNotReady() error {
	switch awaits := p.machine.Awaits(); {
	case p.ctx.Err() != nil || p.draining:
		return cmp.Or(p.refusal(), errStopped)
	case p.trouble.reviewError != nil:
		return fmt.Errorf("the service's store takes no work: %w", p.trouble.reviewError)
	case p.machine.StoreIsSilent():
		return errStoreSilent
	case !p.machine.MayBegin() && awaits != "":
		return api.UncheckedError(awaits)
	case !p.machine.MayBegin() || !p.wasAdmitted:
		return errUnadmitted
	case !p.sharding.IsKept():
		return errUnguarded
	}
	return nil
}

// Drain is described at the root package's.
func (s *Service) Drain(ctx context.Context) error {
	s.draining.Store(true)
	s.StandBack(ErrDraining)
	for began := s.host.now(); s.host.table.OpenBy(began) > 0; { // the lease bounds this
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(drainPoll):
		}
	}
	return nil
}

// StandBack has the acceptors prefer the service's other replicas, until it is called with nil. Any reason but
// [ErrDraining] is shown to operators as why this one takes no work.
func (s *Service) StandBack(why error) {
	p := s.participant
	p.runner.Do(func(time.Duration) {
		p.machine.StandBack(why != nil || s.draining.Load())
		if p.trouble.absence, p.trouble.due = why, 0; why == ErrDraining {
			p.trouble.absence = nil
		}
	})
}
