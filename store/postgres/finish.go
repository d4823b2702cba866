package postgres

import (
	"context"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// name is a part's gid in pg_prepared_xacts. It has the id in the form that `keelwright tx` takes.
func (s *Store) name(part keelwright.Part) string {
	return s.prefix + part.Tx.String() + ":" + part.Service
}

var escaper = strings.NewReplacer(`\`, `\\`, `'`, `''`)

// quote is for the statements of two-phase commit, which take no parameters.
func quote(name string) string { return "E'" + escaper.Replace(name) + "'" }

// Commit implements [keelwright.Store].
func (s *Store) Commit(ctx context.Context, part keelwright.Part) error {
	return s.finish(ctx, "COMMIT PREPARED ", part)
}

// Abort implements [keelwright.Store].
func (s *Store) Abort(ctx context.Context, part keelwright.Part) error {
	return s.finish(ctx, "ROLLBACK PREPARED ", part)
}

// finish takes only "does not exist" for done. "Is busy" means that another session is at work on
// the transaction, and may yet fail.
func (s *Store) finish(ctx context.Context, verb string, part keelwright.Part) error {
	ctx, cancel := sqlstore.Bound(ctx)
	defer cancel()
	if _, err := s.outcomes.Exec(ctx, verb+quote(s.name(part))); sqlState(err) != undefinedObject {
		return err
	}
	return nil
}
