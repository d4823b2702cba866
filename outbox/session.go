package outbox

import (
	"context"
	"database/sql"
	"database/sql/driver"
)

// A session is a connection of the application's pool, for as long as the outbox has borrowed it.
type session struct {
	*Outbox
	conn *sql.Conn
}

// borrow puts aside the settings that would change what the outbox's statements do. After an error it closes the
// connection, which may lack its own settings, or lead to what has become a standby.
func (o *Outbox) borrow(ctx context.Context, use func(session) error) (err error) {
	opening, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	conn, err := o.db.Conn(opening)
	if err != nil {
		return err
	}
	setLocal(conn, true)
	defer func() {
		if setLocal(conn, false); err != nil {
			_ = conn.Raw(func(any) error { return driver.ErrBadConn })
		}
		_ = conn.Close() // fails only if that has closed it
	}()
	s, theirs := session{o, conn}, o.settings
	if o.readSettings != "" {
		if err := conn.QueryRowContext(opening, o.readSettings).Scan(&theirs); err != nil {
			return err
		}
	}
	if theirs == o.settings {
		return use(s)
	}
	// Without autocommit, even a read leaves a transaction open.
	if err := s.execAll(ctx, `ROLLBACK AND NO CHAIN NO RELEASE`, o.settings); err != nil {
		return err
	}
	if err := use(s); err != nil {
		return err
	}
	return s.execAll(ctx, theirs)
}

// setLocal keeps a table that a shard cannot guard from stopping its events. Only a store's pool would check.
func setLocal(conn *sql.Conn, is bool) {
	_ = conn.Raw(func(raw any) error { // fails only if the connection is closed
		if ours, ok := raw.(interface{ SetLocal(bool) }); ok {
			ours.SetLocal(is)
		}
		return nil
	})
}

func (s session) exec(ctx context.Context, statement string, args ...any) (affected int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	result, err := s.conn.ExecContext(ctx, statement, args...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

func (s session) execAll(ctx context.Context, statements ...string) (err error) {
	for i := 0; i < len(statements) && err == nil; i++ {
		_, err = s.exec(ctx, statements[i])
	}
	return err
}

// scan calls each for every row of a query. It does not trust the connection's own level. In MariaDB a lower one would
// show events that may yet be rolled back, and a higher one would lock the gaps in which new events go.
func (s session) scan(ctx context.Context, level sql.IsolationLevel, each func(*sql.Rows) error, query string) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	tx, err := s.conn.BeginTx(ctx, &sql.TxOptions{Isolation: level})
	if err != nil {
		return err
	}
	defer tx.Rollback()
	if s.beforeRead != "" {
		if _, err := tx.ExecContext(ctx, s.beforeRead); err != nil {
			return err
		}
	}
	rows, err := tx.QueryContext(ctx, query)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if err := each(rows); err != nil {
			return err
		}
	}
	if err := rows.Err(); err != nil {
		return err
	}
	return tx.Commit()
}

// number returns 0 for a null, or for no row.
func (s session) number(ctx context.Context, query string) (int64, error) {
	var n sql.NullInt64
	err := s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error { return rows.Scan(&n) }, query)
	return n.Int64, err
}
