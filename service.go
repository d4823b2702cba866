package keelwright

import (
	"context"
	"slices"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ticket"
)

// A Service is a running participant, made by [Start]. It is safe for concurrent use.
type Service struct {
	hosting *hosting
	keyring *config.Keyring
	tickets ticket.Checker
	cancel  context.CancelFunc
	done    chan struct{}
	err     error
}

func newService(ctx context.Context, p *participant) *Service {
	s := &Service{hosting: p.hosting, keyring: p.keyring, done: make(chan struct{})}
	ctx, s.cancel = context.WithCancel(ctx)
	hosted := make(chan struct{})
	go func() {
		defer close(hosted)
		p.hosting.maintain(ctx)
	}()
	go func() {
		defer close(s.done)
		s.err = p.serve(ctx)
		s.cancel()
		<-hosted
	}()
	return s
}

// Services returns the names in the service's credential.
func (s *Service) Services() []string { return slices.Clone(s.hosting.services) }

// Wait returns what [Serve] would, once the service has stopped.
func (s *Service) Wait() error {
	<-s.done
	return s.err
}

// Close stops the service as the end of its context would, and waits for that.
func (s *Service) Close() error {
	s.cancel()
	return s.Wait()
}
