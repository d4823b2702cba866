package proxy

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Two servers may each have a database of one name, and a pool for the other's must not write to the agent's. So the probe
// gives a mark of the server that it ran on, which must be one that the agent's own connection string has led to.
//
// A primary's mark is the microsecond at which it started, which even a copy of its files does not share. A standby's is the
// system identifier that it has from its primary. Any role can read both, and through any pooler.
const (
	serverSetting = "keelwright.server"

	primaryMark = `extract(epoch FROM pg_catalog.pg_postmaster_start_time())::text`
	standbyMark = `(pg_catalog.pg_control_system()).system_identifier::text`

	lookTimeout = handshakeTimeout / 2
)

// An origin knows which servers are the agent's.
type origin struct {
	connString       string
	primary, standby string // the SQL for each mark

	marks   sync.Map   // it gains one for each restart or failover
	looking sync.Mutex // so that refused pools take one of the server's connections at most
}

func newOrigin(ctx context.Context, conn *pgx.Conn, connString string) (_ *origin, err error) {
	o := &origin{connString: connString}
	if o.primary, err = ifPublic(ctx, conn, "pg_postmaster_start_time", primaryMark, `'primary'`); err != nil {
		return nil, err
	}
	if o.standby, err = ifPublic(ctx, conn, "pg_control_system", standbyMark, `'standby'`); err != nil {
		return nil, err
	}
	return o, o.learn(ctx, conn)
}

// ifPublic returns mark, unless the server withholds its function. The probe could then not even name that.
func ifPublic(ctx context.Context, conn *pgx.Conn, function, mark, otherwise string) (string, error) {
	var public bool
	err := conn.QueryRow(ctx, `SELECT pg_catalog.has_function_privilege('public', 'pg_catalog.`+function+`()', 'EXECUTE'), `+mark, pgx.QueryExecModeExec).Scan(&public, nil)
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && (e.Code == featureNotSupported || strings.HasPrefix(e.Code, "42")) || err == nil && !public {
		return otherwise, nil
	}
	return mark, err
}

// mark is the SQL that the probe runs.
func (o *origin) mark() string {
	return `CASE WHEN pg_catalog.pg_is_in_recovery() THEN ` + o.standby + ` ELSE ` + o.primary + ` END`
}

func (o *origin) learn(ctx context.Context, conn *pgx.Conn) error {
	var primary, standby string
	if err := conn.QueryRow(ctx, `SELECT `+o.primary+`, `+o.standby, pgx.QueryExecModeExec).Scan(&primary, &standby); err != nil {
		return err
	}
	o.marks.Store(primary, true)
	o.marks.Store(standby, true)
	return nil
}

func (o *origin) knows(mark string) bool {
	_, ok := o.marks.Load(mark)
	return ok
}

// check refuses another server's mark. It first looks again, since the agent's may have restarted or failed over.
func (o *origin) check(mark string) error {
	if o.knows(mark) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookTimeout)
	defer cancel()
	o.looking.Lock()
	defer o.looking.Unlock()
	if o.knows(mark) {
		return nil
	}
	conn, err := pgx.Connect(ctx, o.connString)
	if err == nil {
		defer conn.Close(ctx)
		err = o.learn(ctx, conn)
	}
	if err != nil {
		return fmt.Errorf("the Keelwright agent could not check that this pool or connection is for its own server: %w", err)
	} else if !o.knows(mark) {
		return errors.New("this pool or connection is for another server than the Keelwright agent's: only the agent's database can join a transaction")
	}
	return nil
}
