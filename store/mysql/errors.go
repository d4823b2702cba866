package mysql

import (
	"errors"

	"github.com/go-sql-driver/mysql"
)

// Server error numbers.
const (
	recordChanged    = 1020
	badNull          = 1048
	unknownDatabase  = 1049
	unknownColumn    = 1054
	duplicateKey     = 1062
	tableDenied      = 1142
	columnDenied     = 1143
	unknownTable     = 1146
	engineError      = 1180
	unknownVariable  = 1193
	lockWaitTimeout  = 1205
	deadlock         = 1213
	accessDenied     = 1227
	manyRows         = 1242 // from a subquery
	optionPrevents   = 1290 // such as read_only
	cannotPrepare    = 1295
	queryInterrupted = 1317
	unknownXID       = 1397 // XAER_NOTA
	wrongXAState     = 1399 // XAER_RMFAIL
	xaError          = 1401 // XAER_RMERR, which is how MySQL denies XA RECOVER
	duplicateXID     = 1440 // XAER_DUPID
	autoIncrement    = 1467
	signalled        = 1644
	outOfRange       = 1690
	statementTimeout = 1969 // in MariaDB
	queryTimeout     = 3024 // in MySQL
	unresolvedHint   = 3128 // in MySQL, a warning
	lockNowait       = 3572
	temporaryInXA    = 4091 // in MySQL, if the transaction is to be detached at its vote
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

// isLacking reports whether a statement has failed for want of a privilege or a plugin.
func isLacking(err error) bool {
	n := number(err)
	return n == accessDenied || n == tableDenied || n == columnDenied || n == xaError || n == unknownVariable
}
