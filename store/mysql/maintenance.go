package mysql

import (
	"context"
	"database/sql"
	"fmt"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// A statement such as OPTIMIZE TABLE waits for the held parts that have written its table, and all who read the table wait
// behind it. So what is needed to finish a part is in two rows, one of keelwright_fence and one of keelwright_work.

// impatiently goes before a statement that must not wait for maintenance.
const impatiently = `/*M! SET STATEMENT lock_wait_timeout = 0 FOR */ `

// readHeldRows is a dirty read of either table. The query is a format for its name.
func readHeldRows(ctx context.Context, conn *sql.Conn, query string, columns []any, each func()) error {
	table := "keelwright_work"
	if err := exec(ctx, conn, impatiently+`SELECT 1 FROM `+table+` LIMIT 0`); number(err) == lockWaitTimeout {
		table = "keelwright_fence"
	} else if err != nil {
		return err
	}
	return read(ctx, conn, dirty, impatiently+fmt.Sprintf(query, table), columns, each)
}

// findHeld is an inspection that waits for no maintenance, and finds only that a part is held.
func (s *Store) findHeld(ctx context.Context, q sqlstore.Question) (found sqlstore.Finding, _ error) {
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	err := s.durably(ctx, func(conn *sql.Conn) error {
		var roster []byte
		rosters := map[keelwright.Part][]byte{}
		err := readHeldRows(ctx, conn, `SELECT roster FROM %s WHERE part IN `+keys([]keelwright.Part{q.Part}), []any{&roster}, func() { rosters[q.Part] = roster })
		if err != nil {
			return err
		}
		held, err := s.raise(ctx, conn, []sqlstore.Question{q}, rosters)
		found = held[q.Part]
		found.Roster = roster
		return err
	})
	return found, err
}
