package service

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/setup"
	"github.com/keelwright/keelwright/internal/ticket"
)

// A Service is a running participant, made by [Start]. It is safe for concurrent use.
type Service struct {
	participant *Participant
	host        *Host
	tickets     ticket.Checker
	ledger      ticket.Ledger // nil if the store has none, and so takes no tickets
	draining    atomic.Bool
}

// Services returns the names in the service's credential.
func (s *Service) Services() []string { return slices.Clone(s.host.Services) }

// Wait returns what [Serve] would, once the service has stopped.
func (s *Service) Wait() error { return s.participant.Wait() }

// Close stops the service as the end of its context would, and waits for that.
func (s *Service) Close() error {
	if s.draining.Load() { // for the work that has come since
		_ = s.Drain(context.Background()) // which fails only with its context
	}
	s.participant.Stop()
	return s.Wait()
}

// Start serves a store until ctx ends.
func Start(ctx context.Context, s *setup.Setup, cfg ParticipantConfig) (*Service, error) {
	if err := checkNotBypassed(&cfg); err != nil {
		return nil, err
	}
	p, err := StartParticipant(ctx, s, cfg)
	if err != nil {
		return nil, err
	}
	ledger, _ := cfg.Store.(ticket.Ledger)
	return &Service{participant: p, host: p.Host(), ledger: ledger}, nil
}

// IsShard reports whether the service has other shards, or may have.
func (s *Service) IsShard() bool { return s.host.IsShard() }

// AwaitGuard comes before a statement outside any transaction. At a shard, it waits until the tables are guarded.
func (s *Service) AwaitGuard(ctx context.Context) error {
	if !s.IsShard() {
		return nil
	} else if err := s.AwaitVerdict(ctx); err != nil {
		return err
	}
	return s.participant.sharding.AwaitGuard(ctx)
}

// AwaitVerdict comes before any use of the store outside a transaction. It fails unless the acceptors have admitted
// the store, and just after a start it waits for that.
func (s *Service) AwaitVerdict(ctx context.Context) error { return s.participant.awaitVerdict(ctx) }
