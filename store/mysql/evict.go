package mysql

import (
	"context"
	"fmt"

	"github.com/keelwright/keelwright"
)

// Evict implements [keelwright.Evictor] by having the server end the handler's session.
func (s *Store) Evict(part keelwright.Part) bool { return s.handlers.Evict(part) }

// end kills a session if it still has a user lock, such as a part's tether. A restarted server gives out the same ids
// again, so both statements use one connection, which a restart would break.
func (s *Store) end(ctx context.Context, lock string, session uint64) (gone bool, err error) {
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	err = conn.QueryRowContext(ctx, fmt.Sprintf("SELECT NOT (IS_USED_LOCK(%s) <=> %d)", lock, session)).Scan(&gone)
	if gone || err != nil {
		return gone, err
	}
	return false, exec(ctx, conn, fmt.Sprint("KILL CONNECTION ", session))
}
