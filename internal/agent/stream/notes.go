package stream

import (
	"context"
	"errors"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
)

// KeepNotes implements [api.Notebook].
func (s *store) KeepNotes(ctx context.Context, notes map[keelwright.ClaimKey][]byte) error {
	if notebook, ok := s.WorkStore.(api.Notebook); ok {
		return notebook.KeepNotes(ctx, notes)
	}
	return errors.ErrUnsupported
}
