package mysql

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/go-sql-driver/mysql"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// Server error numbers.
const (
	duplicateKey    = 1062
	engineError     = 1180
	lockWaitTimeout = 1205
	deadlock        = 1213
	unknownXID      = 1397 // XAER_NOTA
	wrongXAState    = 1399 // XAER_RMFAIL
	duplicateXID    = 1440 // XAER_DUPID
	lockNowait      = 3572
)

func number(err error) uint16 {
	if e, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return e.Number
	}
	return 0
}

const formatID = 0x4b45454c // "KEEL"

// xid is a part's name in XA statements, which take no parameters. Its global part is the scope and
// the id in hexadecimal, which fill the 64 bytes allowed, and its branch is the service.
func (s *Store) xid(part keelwright.Part) string {
	return fmt.Sprintf("'%s%x', X'%x', %d", s.scope, part.Tx[:], part.Service, formatID)
}

// tether is the quoted name of a user lock, which a connection has for as long as the part is
// attached to it. Nothing else tells other connections that.
func (s *Store) tether(part keelwright.Part) string {
	sum := sha256.Sum256(sqlstore.Key(part))
	return fmt.Sprintf("'keelwright:%s:%x'", s.scope, sum[:16])
}

// listed returns the store's prepared transactions, attached or not.
func (s *Store) listed(ctx context.Context, conn *sql.Conn) (parts []keelwright.Part, err error) {
	rows, err := conn.QueryContext(ctx, "XA RECOVER")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var format, globalBytes, branchBytes int
		var data string
		if err := rows.Scan(&format, &globalBytes, &branchBytes, &data); err != nil {
			return nil, err
		}
		text, ours := strings.CutPrefix(data[:globalBytes], s.scope)
		if format != formatID || !ours {
			continue
		}
		id, err := hex.DecodeString(text)
		if err != nil || len(id) != len(keelwright.ID{}) {
			return nil, fmt.Errorf("mysql: the XA transaction %q has the store's format, but no transaction id", data)
		}
		parts = append(parts, keelwright.Part{Tx: keelwright.ID(id), Service: data[globalBytes:]})
	}
	return parts, rows.Err()
}
