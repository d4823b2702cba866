package sqlwork

import (
	"context"
	"database/sql"
	"fmt"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/eventid"
)

// NameEvents comes before [Session.Take], and has change give the outbox's events the ids that follow from the part's.
// See [ClaimStatements.Before] for the other function. If it fails, the work has been discarded.
func (s *Session) NameEvents(ctx context.Context, part keelwright.Part,
	before func(context.Context, *sql.Conn) (func() error, error), change func(context.Context, *sql.Conn, []eventid.Change) error,
) error {
	changes := s.Events.Changes(ctx, part)
	if len(changes) == 0 {
		return nil
	}
	if err := s.useAsStore(ctx, before, func(ctx context.Context, conn *sql.Conn) error { return change(ctx, conn, changes) }); err != nil {
		s.Discard()
		return fmt.Errorf("giving the part's events their ids, which takes SELECT and UPDATE on keelwright_outbox: %w", err)
	}
	return nil
}
