package postgres

import (
	"context"
	"database/sql"
	"regexp"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A Guest is one of the application's clients, all of which share the borrowed connection.
type Guest struct {
	guest  *sqlwork.Guest
	failed bool
}

// NewGuest gives access to some work until ctx ends. The call is nil in a handler of payloads.
func NewGuest(ctx context.Context, call *keelwright.Call, work keelwright.Work) (*Guest, error) {
	guest, err := sqlwork.NewGuest(ctx, call, work)
	return &Guest{guest: guest}, err
}

const space = `(?:\s|--[^\n\r]*(?:[\n\r]|$)|/\*[^*]*\*/)*`

// A statement that controls a transaction and matches none of these ends the work.
var (
	locks    = regexp.MustCompile(`(?i)^` + space + `lock\s[^;]*;?$`)
	beginsTx = regexp.MustCompile(`(?i)^` + space + `(?:begin|(start))(?:\s+(?:work|transaction))?` +
		`(?:[\s,]+(?:isolation\s+level\s+(read\s+\w+|repeatable\s+read|serializable)|read\s+write|(read\s+only)|(?:not\s+)?deferrable))*[\s;]*` + space + `$`)
	endsTx = regexp.MustCompile(`(?i)^` + space + `(?:(commit|end)|rollback|abort)(?:\s+(?:work|transaction))?[\s;]*` + space + `$`)
)

// InTransaction reports whether the client has begun a database transaction, and not ended it.
func (g *Guest) InTransaction() bool { return g.guest.InTransaction() }

// CommitIsQuiet reports, to the function that Do calls, whether a COMMIT would have nothing to tell the client if the statement succeeded.
func (g *Guest) CommitIsQuiet() bool { return g.InTransaction() && g.guest.CommitMayWait() }

// Status is what the server would say of the client's own transaction: I for none, T for one that is open, and E for one that has failed.
func (g *Guest) Status() byte {
	switch {
	case !g.InTransaction():
		return 'I'
	case g.failed:
		return 'E'
	}
	return 'T'
}

// begin does as the server would. In a transaction that is open, that only takes up the modes.
func (g *Guest) begin(isolation string, readOnly bool) error {
	switch err := sqlwork.CheckIsolation(isolation); {
	case g.Status() == 'E':
		return &pgconn.PgError{Severity: "ERROR", Code: inFailedTransaction, Message: "current transaction is aborted, commands ignored until end of transaction block"}
	case err != nil:
		return err
	case !g.InTransaction():
		g.failed = false
		return g.guest.Begin(readOnly)
	case readOnly:
		const forbidWrites = `SET TRANSACTION READ ONLY`
		return g.guest.Run(forbidWrites, func(ctx context.Context, conn *sql.Conn) error {
			_, err := conn.ExecContext(ctx, forbidWrites)
			return err
		})
	}
	return nil
}

// Do carries out BEGIN, COMMIT or ROLLBACK, and returns its tag. For any other statement it calls run, in its turn.
// A run that is final will be neither undone nor repeated if it succeeds, unless all of the work fails.
func (g *Guest) Do(query string, args []any, status func() byte, run func(ctx context.Context, final bool) error) (tag string, err error) {
	if match := beginsTx.FindStringSubmatch(query); match != nil {
		if tag = "BEGIN"; match[1] != "" {
			tag = "START TRANSACTION"
		}
		return tag, g.begin(match[2], match[3] != "")
	}
	if match := endsTx.FindStringSubmatch(query); match != nil {
		if tag = "ROLLBACK"; match[1] != "" && !(g.InTransaction() && g.failed) {
			tag = "COMMIT"
		}
		if g.InTransaction() {
			err = g.guest.End(tag == "COMMIT")
		}
		return tag, err
	}
	if !g.InTransaction() && locks.MatchString(query) {
		return "", &pgconn.PgError{Severity: "ERROR", Code: noTransaction, Message: "LOCK needs a database transaction: begin one first"}
	}
	if checkControl(query) != nil {
		if err := g.parse(query); sqlState(err) == syntaxError { // so nothing would have run, and the work can go on
			g.failed = true
			return "", err
		}
	}
	return "", g.guest.Run(query, func(ctx context.Context, _ *sql.Conn) error {
		defer func() { g.failed = status() == 'E' }()
		return run(ctx, !g.guest.IsBeside())
	}, args...)
}

const syntaxError = "42601"

// parse always fails. The server parses a whole text before it runs any of it, and runs nothing after an error.
func (g *Guest) parse(query string) error {
	const fail = `SELECT 1 / 0; `
	return g.guest.Run(fail, func(ctx context.Context, conn *sql.Conn) error {
		_, err := conn.ExecContext(ctx, fail+query)
		return err
	})
}
