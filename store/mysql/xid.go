package mysql

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"errors"
	"fmt"
	"strings"

	"github.com/go-sql-driver/mysql"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Server error numbers.
const (
	recordChanged    = 1020
	duplicateKey     = 1062
	tableDenied      = 1142
	columnDenied     = 1143
	engineError      = 1180
	unknownVariable  = 1193
	lockWaitTimeout  = 1205
	deadlock         = 1213
	accessDenied     = 1227
	unknownXID       = 1397 // XAER_NOTA
	wrongXAState     = 1399 // XAER_RMFAIL
	duplicateXID     = 1440 // XAER_DUPID
	autoIncrement    = 1467
	statementTimeout = 1969
	lockNowait       = 3572
)

func number(err error) uint16 {
	switch e, ok := errors.AsType[*mysql.MySQLError](err); {
	case !ok:
		return 0
	case e.Number == autoIncrement: // is how the server reports a time-out on the lock of a table's counter
		return lockWaitTimeout
	default:
		return e.Number
	}
}

func isDenied(err error) bool {
	n := number(err)
	return n == accessDenied || n == tableDenied || n == columnDenied
}

// The formats of our XA transactions' names.
const (
	formatID     = 0x4b45454c // "KEEL", for a part
	workFormatID = 0x4b454557 // "KEEW", for work
)

// xid is a part's name in XA statements, which take no parameters. Its global part is the scope and
// the id's bytes, which in hexadecimal would not fit, and its branch is the service.
func (s *Store) xid(part keelwright.Part) string {
	return fmt.Sprintf("X'%x%x', X'%x', %d", s.scope, part.Tx[:], part.Service, formatID)
}

// workXID names work, which has to begin before its transaction has an id. The server cannot rename it,
// so Prepare adds a row to keelwright_work that says which part it has become. The global part is the
// scope and a random string that is never used again.
func workXID(global string) string { return fmt.Sprintf("X'%x', X'', %d", global, workFormatID) }

// attachLock is the quoted name of a user lock, which a connection has for as long as the part is
// attached to it. Nothing else tells other connections that.
func (s *Store) attachLock(part keelwright.Part) string {
	sum := sha256.Sum256(sqlstore.Key(part))
	return fmt.Sprintf("'keelwright:%s:%x'", s.scope, sum[:16])
}

// busyLock is the SQL for the name of a user lock, which a session has while it is in one of the store's transactions.
func (s *Store) busyLock(session string) string {
	return fmt.Sprintf("CONCAT('keelwright:%s:busy:', %s)", s.scope, session)
}

// listed returns the store's prepared transactions, attached or not, with the name of each.
func (s *Store) listed(ctx context.Context, conn *sql.Conn) (xids map[keelwright.Part]string, err error) {
	var format, globalBytes, branchBytes int
	var data string
	var works []string
	var malformed error
	xids = map[keelwright.Part]string{}
	err = read(ctx, conn, clean, "XA RECOVER", []any{&format, &globalBytes, &branchBytes, &data}, func() {
		text, ours := strings.CutPrefix(data[:globalBytes], s.scope)
		if ours && format == workFormatID {
			works = append(works, fmt.Sprintf("X'%x'", data))
		} else if ours && format == formatID {
			if len(text) != len(keelwright.ID{}) {
				malformed = fmt.Errorf("mysql: the XA transaction %q has the store's format, but no transaction id", data)
				return
			}
			part := keelwright.Part{Tx: keelwright.ID([]byte(text)), Service: data[globalBytes:]}
			xids[part] = s.xid(part)
		}
	})
	if err = errors.Join(err, malformed); err != nil || len(works) == 0 {
		return xids, err
	}
	// Work whose row has gone has been finished since it was listed. A row that names no part again is being rolled back.
	var key []byte
	err = readHeldRows(ctx, conn, `SELECT part, xid FROM %s WHERE part <> xid AND xid IN (`+strings.Join(works, ",")+`)`, []any{&key, &data}, func() {
		xids[sqlstore.Part(key)] = workXID(data)
	})
	return xids, err
}
