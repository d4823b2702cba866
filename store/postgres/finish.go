package postgres

import (
	"context"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

const (
	commit   = "COMMIT PREPARED "
	rollback = "ROLLBACK PREPARED "
)

// Commit implements [keelwright.Store].
func (s *Store) Commit(ctx context.Context, part keelwright.Part) error {
	return s.finish(ctx, commit, part)
}

// Abort implements [keelwright.Store].
func (s *Store) Abort(ctx context.Context, part keelwright.Part) error {
	return s.finish(ctx, rollback, part)
}

// finish leaves it to an inspection to say why a transaction "does not exist". Any other error is
// returned: "is busy" means that another session is at work on the transaction, and may yet fail.
func (s *Store) finish(ctx context.Context, verb string, part keelwright.Part) error {
	ctx, cancel := sqlstore.Bound(ctx)
	defer cancel()
	end := func(name string) error {
		return s.outcomes.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
			_, err := conn.Exec(ctx, verb+quote(name))
			return confirmed(conn.Conn(), err)
		})
	}
	if name, ok := s.names.LoadAndDelete(part); ok {
		if err := end(name.(string)); sqlState(err) != undefinedObject {
			return err
		}
	}
	return s.inspector.Finish(ctx, part, verb == commit, func(name string) error {
		if err := end(name); sqlState(err) != undefinedObject {
			return err
		}
		return nil
	})
}
