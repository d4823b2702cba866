package mysql

import (
	"context"
	"database/sql"
	"errors"
)

var (
	errReadOnly  = errors.New("mysql: the server is read-only: connect to the primary, not to a standby")
	errNoStandby = errors.New("mysql: semi-synchronous replication has fallen back to asynchronous, so a failover could lose the change: " +
		"bring the standby back, or run SET GLOBAL rpl_semi_sync_master_enabled = OFF to go on without it")
)

// serverRole is two columns: whether the server is read-only, and whether it has a semi-synchronous
// standby. MySQL skips the comment.
const serverRole = `@@read_only, /*M! @@rpl_semi_sync_master_enabled OR */ FALSE`

// durably calls look on one connection, and then waits until all that it did or saw is on the server's
// disk and on the standby's. Any committed change waits for that, and the count is kept only to be one.
//
// The server reports success even when it has given up waiting for the standby. It gives up after a
// time-out, and then shows that replication is off until the standby has caught up. It also gives up
// if a KILL reaches any session that commits in the same group, and of that the only trace is its count
// of KILL statements. So a change counts only if neither has happened since before it began.
func (s *Store) durably(ctx context.Context, look func(*sql.Conn) error) error {
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	var readOnly, replicated bool
	if err := conn.QueryRowContext(ctx, `SELECT `+serverRole).Scan(&readOnly, &replicated); err != nil {
		return err
	}
	if readOnly {
		return errReadOnly
	}
	var before replication
	if replicated {
		if before, err = readReplication(ctx, conn); err != nil {
			return err
		}
	}
	if err := look(conn); err != nil {
		return err
	}
	for {
		if err := exec(ctx, conn, `INSERT INTO keelwright_flush VALUES (0, 1) ON DUPLICATE KEY UPDATE count = count + 1`); err != nil || !replicated {
			return err
		}
		after, err := readReplication(ctx, conn)
		switch {
		case err != nil:
			return err
		case !after.on:
			return errNoStandby
		case after == before:
			return nil
		}
		before = after
	}
}

type replication struct {
	on    bool
	kills string
}

func readReplication(ctx context.Context, conn *sql.Conn) (r replication, err error) {
	var name, value string
	err = read(ctx, conn, clean, `SHOW GLOBAL STATUS WHERE Variable_name IN ('Com_kill', 'Rpl_semi_sync_master_status')`, []any{&name, &value}, func() {
		if name == "Com_kill" {
			r.kills = value
		} else {
			r.on = value == "ON"
		}
	})
	return r, err
}
