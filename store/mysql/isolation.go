package mysql

import (
	"errors"
	"fmt"

	"github.com/keelwright/keelwright"
)

// lockingReads is for the work of an application whose own connections have the server's default, REPEATABLE READ.
// Its code may rely on locks in the gaps between rows, which READ COMMITTED does not take. It may also rely on each of
// its transactions seeing all that came before, and at REPEATABLE READ they would all share the work's first snapshot.
// The level cannot change during the work, and only this one gives both: every read locks, and sees the newest rows.
// It is also the only one at which XA PREPARE keeps shared locks and those on gaps.
const lockingReads = `SET TRANSACTION ISOLATION LEVEL SERIALIZABLE`

// At that level the server may log statements in the place of rows. A standby that runs them again can need a held
// part's row, which stops it for good. MariaDB also garbles those of the vote, so that nobody can replay the log.
const (
	logRows        = `SET SESSION binlog_format = ROW`
	logsStatements = `@@log_bin AND @@sql_log_bin AND @@binlog_format <> 'ROW'`
)

var errLogsStatements = errors.New("mysql: work at the server's default isolation level would be logged as statements, which could stop a standby or a restore for good: " +
	"set binlog_format = ROW on the server, or ask for READ COMMITTED in the data source name")

// MariaDB releases shared locks at the vote, and code that the store cannot read may take one. To refuse all such code would stop
// programs that take none. So the transaction is begun again with [lockingReads]: a handler's by the store, and a step's by its client.
var (
	errUnread = fmt.Errorf("%w: the statement may run code that the store cannot read, so the transaction must begin again at a level that keeps shared locks", keelwright.ErrConflict)

	errUnreadAsStatements = errors.New("mysql: this statement may run code that is built as it runs, or that the service's user may not see. " +
		"Its shared locks last until the outcome only at SERIALIZABLE, which this server would log as statements. " +
		"Set binlog_format = ROW, or grant TRIGGER, SHOW VIEW and SELECT on what it uses")
)

// mayLoseLocks reports whether a statement at READ COMMITTED could take a shared lock that the store does not see, and the vote releases.
func (f *flavor) mayLoseLocks(found traits) bool { return f.freesShared && found&isUnread != 0 }
