package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// KeepsRoutines reads the database's code as work does, and reports whether the next work would be spared that.
func KeepsRoutines(ctx context.Context, conn *pgx.Conn) bool {
	s := &Store{readingRoutines: make(chan struct{}, 1)}
	_, _ = s.readRoutines(ctx, conn, "")
	return s.routines.Load() != nil
}

// WatchLocksAt has the store look for waits on the server that a connection string names.
func (s *Store) WatchLocksAt(ctx context.Context, connString string) error {
	pool, err := pgxpool.New(ctx, connString)
	if err == nil {
		s.locks.close()
		s.locks.start(pool, s.locks.backstop)
	}
	return err
}
