package reserve

import (
	"context"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

var _ api.Notebook = (*Store)(nil)

// KeepNotes is for the list of what a restore has lost. See [api.Notebook].
func (s *Store) KeepNotes(ctx context.Context, notes map[keelwright.ClaimKey][]byte) error {
	_, err := s.tickets.ExecContext(ctx, sqlwork.InsertNotes(s.program.schema, notes))
	return err
}
