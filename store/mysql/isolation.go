package mysql

import "errors"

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
