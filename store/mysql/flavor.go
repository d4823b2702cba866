package mysql

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"strings"
	"time"
)

// A flavor has all that differs between MariaDB and MySQL. Unless a field says otherwise, it is an expression in SQL.
type flavor struct {
	name           string
	oldest, newest release // that the tests cover; any patch of the newest series will do

	// hasCompounds is whether the server has BEGIN NOT ATOMIC and SET STATEMENT. Without the first, the store's connections
	// need the driver's multiStatements; see [session.checkSingle]. Without the second, waits are ended from outside; see [session.watch].
	hasCompounds   bool
	misordersNames bool // see greatestFormatID
	freesShared    bool // see errUnread
	hasShortPath   bool // see short.go
	hasPlugins     bool // see semisync.go
	// join makes one text of some statements. The session is given if its settings are the application's.
	join func(statements []string, in *session) string
	// fail returns a statement that fails if a condition holds, with the error whose number is failure.
	fail    func(condition string) step
	failure uint16
	// impatiently keeps a SELECT, an INSERT or an UPDATE from waiting for maintenance, for longer than the server's least time.
	impatiently func(statement string) string
	// isMaintained, if there is one, says without that wait whether maintenance has any of some tables. It is a format for their list.
	isMaintained string
	// patiently lets the last statements before a vote wait a second for a row.
	patiently func(statements ...string) []step
	// awaitLock returns a query that waits for a user lock. When its time is up it may fail with queryTimeout.
	awaitLock func(name string, limit time.Duration) string

	// These are assignments for SET; see sessions.go.
	everySession, ownSession string
	// These statements come before and after a transaction of the application's.
	enter, leave []step

	isolation     string // the name of that variable
	moreSettings  string // for settingsDigest
	userVariables string // a table with the session's, as variable_name and variable_value
	// refusals is for a server that records a session's errors, even those that stored code has swallowed. It is a query for
	// whether it has refused any statement for being in an XA transaction, and whether that record is whole.
	refusals     string
	variableKind string // a format for a user variable and its name's bytes, which gives its type in MariaDB's words

	source   string // the word for the primary, in the columns of showChannels
	unlogged string // a crash could lose a prepared transaction, because the binary log may lack it
	// These say that the server has a replication filter. The second is dearer, and cannot be read while a transaction is prepared.
	filterSetting, filterTable string
	removeFilters              string // a statement
	countStandbys              string
	logged                     func(statement string) []step // runs a change, and fails if the server has left it out of its log
	showChannels               string                        // a statement, which gives a standby's row for each primary
	standbyLacks               string                        // for each setting that only this flavor's standby needs, the assignment if it lacks it, or NULL

	endsAnySession   string // the name of that privilege
	surveyedSettings string // a list of those that only this flavor's survey relies on
	detaches         string // the session gives up its transaction at the vote; see errDetaches
	// These are of a row of information_schema.processlist; see noteRunning and endStalled.
	queryID, lastStatement string
	tableStamps            string // a query for the stamp of each of stampedTables
	routines               string // a query for readCode
	// require makes the part of a survey that is only this flavor's, and returns the grants that are missing.
	require func(*surveyor) (grants []string)
}

// findFlavor uses a plain connection, since another server may not have the settings of the store's own.
func findFlavor(ctx context.Context, plain driver.Connector) (*flavor, error) {
	db := sql.OpenDB(plain)
	defer db.Close()
	var release, connection, results string
	var clock [2]string
	for i := range clock {
		if err := db.QueryRowContext(ctx, `SELECT VERSION(), CAST(@@timestamp AS BINARY), `+characterSets+` LIMIT 1`).Scan(&release, &clock[i], &connection, &results); err != nil {
			return nil, err
		}
	}
	if err := checkCharacterSets(connection, results); err != nil {
		return nil, err
	}
	if strings.Contains(release, "MariaDB") {
		return mariaDB, nil
	}
	if clock[0] == clock[1] { // see endStalled
		return nil, errors.New("the session's timestamp is fixed, so MySQL would show each of its statements as stalled: leave that variable at its default")
	}
	return mySQL, nil
}
