package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// KeepsRoutines reads the database's code as work does, and reports whether the next work would be spared that.
func KeepsRoutines(ctx context.Context, conn *pgx.Conn) bool {
	s := &Store{readingRoutines: make(chan struct{}, 1)}
	_, _ = s.readRoutines(ctx, conn, "")
	return s.routines.Load() != nil
}
