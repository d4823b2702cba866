// Safety: a mistake in this file can give a wrong answer.

package hosts

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
)

// Why a server is not a primary that takes work.
var (
	ErrStandby  = errors.New("the server is a standby: connect to the primary, not to a standby")
	ErrReadOnly = errors.New("the database is read-only, since default_transaction_read_only is on: " +
		"turn that off, or finish the switchover")
)

const (
	// ThisServer is an expression that differs between two servers, two runs of one, and two of its databases. The directory of
	// pg_class has the database's id. To read pg_database would leave a held part with a lock on that.
	ThisServer = `pg_catalog.concat(extract(epoch FROM pg_catalog.pg_postmaster_start_time()), ' ',
		pg_catalog.rtrim(pg_catalog.pg_relation_filepath(1259), '0123456789'))`

	// FindServer is a query for [Found]. The reset ends with it, and gives the value from before anybody's SET, such as a
	// pooler's other clients'. It does not see past a value that was sent on connecting.
	FindServer = `SELECT ` + ThisServer + `, pg_catalog.pg_is_in_recovery(),
		pg_catalog.set_config('default_transaction_read_only', NULL, true)`

	// serverKey is a key in a connection's custom data.
	serverKey = "keelwright: server"
)

// Found takes the row of [FindServer]. It returns the server's name, and an error unless that is a writable primary.
func Found(server, inRecovery, readOnly string) (string, error) {
	switch {
	case inRecovery != "f":
		return server, ErrStandby
	case readOnly != "off":
		return server, ErrReadOnly
	}
	return server, nil
}

// Find asks a connection's server whether it is a writable primary now.
func Find(ctx context.Context, conn *pgconn.PgConn) (server string, _ error) {
	results, err := conn.Exec(ctx, `/* keelwright: is this the primary? */ `+FindServer).ReadAll()
	if err != nil {
		return "", fmt.Errorf("the database cannot be reached: %w", err)
	}
	row := results[0].Rows[0]
	return Found(string(row[0]), string(row[1]), string(row[2]))
}

// Validate is for a new connection. It refuses a standby, which takes no writes, lists no prepared transactions, and may not
// show a commit yet. It takes a read-only primary only if no host is writable, since that can still release a part's locks.
func Validate(ctx context.Context, conn *pgconn.PgConn) error {
	err := Note(ctx, conn)
	if err == ErrReadOnly {
		// Only this gives the error after which the driver tries the other hosts, and then comes back.
		return pgconn.ValidateConnectTargetSessionAttrsPreferStandby(ctx, conn)
	}
	return err
}

// Note is [Find] for a new connection, which keeps the name.
func Note(ctx context.Context, conn *pgconn.PgConn) error {
	server, err := Find(ctx, conn)
	conn.CustomData()[serverKey] = server
	return err
}

// ServerOf returns the name of the server that a connection reached as it was made.
func ServerOf(conn *pgconn.PgConn) string {
	server, _ := conn.CustomData()[serverKey].(string)
	return server
}
