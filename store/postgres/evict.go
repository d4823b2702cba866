package postgres

import (
	"context"

	"github.com/keelwright/keelwright"
)

// A session names a backend and the transaction that it is in, since a process id alone may be reused.
type session struct{ pid, xid int64 }

// Evict implements [keelwright.Evictor] by having the server end the handler's session.
func (s *Store) Evict(part keelwright.Part) bool { return s.handlers.Evict(part) }

func (s *Store) end(ctx context.Context, victim session) (gone bool, err error) {
	err = s.outcomes.QueryRow(ctx, `SELECT count(pg_terminate_backend(pid)) = 0
		FROM pg_stat_activity WHERE pid = $1 AND backend_xid::text::bigint = $2`, victim.pid, victim.xid).Scan(&gone)
	return gone, err
}
