package apitest_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

// A lateFlusher makes a ticket's record durable only by a Sync that is made after it, as the contract allows.
type lateFlusher struct {
	*embedded.DB
	recorded, flushed *atomic.Int32
}

func (s lateFlusher) UseTicket(ctx context.Context, key [32]byte) (bool, error) {
	defer s.recorded.Add(1)
	return s.DB.UseTicket(ctx, key)
}

func (s lateFlusher) Sync(ctx context.Context) error {
	covered := s.recorded.Load()
	err := s.DB.Sync(ctx)
	if covered > 0 {
		s.flushed.Store(covered)
	}
	return err
}

func TestATicketIsDurableBeforeItsHandlerRuns(t *testing.T) {
	ctx, client := dial(t)
	var recorded, flushed atomic.Int32
	service, p := start(t, 1, counter, func(p *participant) keelwright.Store {
		return lateFlusher{p.DB, &recorded, &flushed}
	})
	must(client.Run(ctx, func(ctx context.Context) error {
		scope := keelwright.From(ctx)
		done, ticket := scope.Calling(), must(scope.Ticket(p.services[0], "POST /slots"))
		_, call, err := service.Admit(context.Background(), ticket, "POST /slots")
		check(err)
		if recorded.Load() == 0 || flushed.Load() == 0 {
			t.Errorf("%d tickets have been recorded, and %d flushed", recorded.Load(), flushed.Load())
		}
		done(call.End(nil))
		return nil
	}))
}
