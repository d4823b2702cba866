package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// UseTicket is for [keelwright.Service.Admit]. The record is a claim, and expires like one. It waits for no flush, since
// the try's own vote makes one.
func (s *Store) UseTicket(ctx context.Context, key [32]byte) (isNew bool, err error) {
	for began := time.Now(); ; {
		if isNew, err = s.tryTicket(ctx, key); sqlState(err) != lockNotAvailable {
			return isNew, err
		}
		if time.Since(began) >= ticketWait || sqlstore.Sleep(ctx, ticketPause) != nil {
			return false, fmt.Errorf("postgres: %w: %w", sqlstore.ErrMaintenance, err)
		}
	}
}

// A ticket waits for maintenance of its table for most of a lease. It keeps no connection meanwhile, since that may be waiting for a held part.
const ticketWait, ticketPause = 2 * time.Second, 50 * time.Millisecond

func (s *Store) tryTicket(ctx context.Context, key [32]byte) (isNew bool, err error) {
	select {
	case s.finding <- struct{}{}: // which leaves connections for outcomes
		defer func() { <-s.finding }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	ctx, release := sqlstore.Linger(ctx)
	defer release()
	tag, err := s.outcomes.Exec(ctx, fmt.Sprintf(`SELECT set_config('synchronous_commit', 'off', true), set_config('lock_timeout', '5ms', true);
		INSERT INTO keelwright_claim VALUES (decode('%x', 'hex'), '', %d) ON CONFLICT DO NOTHING`, key, sqlwork.TicketStamp))
	return tag.RowsAffected() == 1, err
}
