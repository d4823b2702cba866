package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/keelwright/keelwright"
)

// ErrNotUndone is the vote of a part whose handler failed after writing to a table that has no transactions, such as one of MyISAM,
// Aria or MEMORY. Only a user with SUPER can make one while the store runs. That write is kept, and must be repaired by hand.
// The store also logs this error, as it does when such a part is aborted later.
var ErrNotUndone = errors.New("mysql: the handler wrote to a table that has no transactions, and that write was kept although the part was rolled back: " +
	"repair the data, and convert the table with ALTER TABLE ... ENGINE = InnoDB")

// notTheServers follows a column of databases' names, and leaves out the server's own.
const notTheServers = ` NOT IN ('information_schema', 'mysql', 'performance_schema', 'sys')`

const allowsOtherEngines = "the server lets a migration make a table that no abort can undo a write to"

// checkEnginesAreBarred is for MySQL, where either of two settings keeps a transaction from writing to such a table, even
// one that is newer than the survey. With the first, the server refuses that write after one to InnoDB, and each of the
// store's transactions begins with a row of the store's.
func (r *surveyor) checkEnginesAreBarred() {
	if r.holds(`@@log_bin AND @@enforce_gtid_consistency = 'ON'`) || !r.succeeds(`SELECT 1 FROM information_schema.engines
		WHERE support <> 'NO' AND engine NOT IN ('InnoDB', 'PERFORMANCE_SCHEMA') AND NOT FIND_IN_SET(engine, @@disabled_storage_engines)`) {
		return
	}
	if r.holds(`@@log_bin`) {
		r.refuse(allowsOtherEngines, setGlobal("enforce_gtid_consistency = ON"))
	} else {
		r.refuse(allowsOtherEngines+restart, "disabled_storage_engines = ARCHIVE,BLACKHOLE,CSV,FEDERATED,MEMORY,MRG_MYISAM,MyISAM")
	}
}

// mostFixes bounds the tables that an error lists.
const mostFixes = 50

// checkEngines refuses a table in which a change could be made that no abort undoes. The server cannot forbid such a write, and to
// vote no after it would only bring that abort about. A view has no engine, and a sequence is not meant to be rolled back.
func (r *surveyor) checkEngines() {
	var database, table string
	var fixes []string
	r.read(fmt.Sprint(`SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema`+notTheServers+`
		AND engine <> 'InnoDB' AND table_type NOT IN ('SEQUENCE', 'TEMPORARY') ORDER BY 1, 2 LIMIT `, mostFixes), []any{&database, &table}, func() {
		fixes = append(fixes, "ALTER TABLE "+quoteName(database, table)+" ENGINE = InnoDB;")
	})
	if fixes != nil {
		r.refuse("the server has tables that are not InnoDB, and an abort would not undo a write to them. Move them to another server, or convert them", fixes...)
	}
}

// checkKeys refuses a table whose rows a semi-synchronous standby could find only by a scan. The scan would wait for the
// row of another held part, whose outcome is later in the relay log, and the standby would apply nothing more.
func (r *surveyor) checkKeys() {
	var table string
	var fixes []string
	// A unique key with no NULLs counts as a primary one.
	r.read(fmt.Sprint(`SELECT table_name FROM information_schema.tables WHERE table_schema = DATABASE() AND table_type IN ('BASE TABLE', 'SYSTEM VERSIONED')
		AND table_name IN (SELECT table_name FROM information_schema.columns WHERE table_schema = DATABASE()
			GROUP BY table_name HAVING SUM(column_key = 'PRI') = 0) ORDER BY 1 LIMIT `, mostFixes), []any{&table}, func() {
		fixes = append(fixes, "ALTER TABLE "+quoteName(r.database, table)+" ADD row_id BIGINT INVISIBLE AUTO_INCREMENT PRIMARY KEY;")
	})
	if fixes != nil {
		r.refuse("two held parts could stop the standby for good at a table with no primary key", fixes...)
	}
}

// The server has these faults under its own XA too. An abort does undo such a write, so these tables may exist, and the vote refuses a write to one.
const (
	// InnoDB keeps a transaction's changes to such an index in memory until the commit, and a rollback to a savepoint can leave them there.
	hasFullText = "has a FULLTEXT index, which a rollback to a savepoint or a restart before the outcome would spoil: " +
		"keep the text in a table that is written only outside Keelwright transactions"
	// XA COMMIT writes no row in mysql.transaction_registry, without which every question about such a table's past fails.
	isVersionedByID = "is versioned by transaction id, and the server does not record that of an XA transaction: version it by TIMESTAMP(6)"
)

const fullTextTables = `SELECT table_schema, table_name FROM information_schema.statistics WHERE index_type = 'FULLTEXT'`

// findFragile notes the tables that a query finds.
func (r *surveyor) findFragile(query, fault string) {
	var database, table string
	r.read(query+` AND table_schema`+notTheServers, []any{&database, &table}, func() { r.fragile[quoteName(database, table)] = fault })
}

func (r *surveyor) checkLocksShow() {
	if len(r.fragile) > 0 && !r.succeeds(`SELECT 1 `+fromOwnLocks+` LIMIT 1`) {
		r.problems = append(r.problems, errLocksHidden(slices.Min(slices.Collect(maps.Keys(r.fragile))),
			r.grant("SELECT ON performance_schema.metadata_locks"), r.grant("SELECT ON performance_schema.threads")))
	}
}

// fromOwnLocks has the tables that a session's transaction has used, by whatever way: a routine, a trigger, a view or a cascade.
const fromOwnLocks = `FROM performance_schema.metadata_locks WHERE object_type = 'TABLE'
	AND owner_thread_id = (SELECT thread_id FROM performance_schema.threads WHERE processlist_id = CONNECTION_ID())`

func errLocksHidden(fragile string, grants ...string) error {
	return needs("a transaction must not write to "+fragile+", which has a FULLTEXT index or is versioned by transaction id, "+
		"and the server does not show what one has written. The first two lines go in its configuration, and need a restart",
		append([]string{"performance_schema = ON", "performance_schema_instrument = 'wait/lock/metadata/sql/mdl=ON'"}, grants...)...)
}

// checkWritten comes before the vote, and refuses a transaction that has locked a fragile table for writing.
func (t *transaction) checkWritten(ctx context.Context) error {
	s := t.survey
	if len(s.fragile) == 0 {
		return nil
	}
	var database, table string
	var refusal error
	var seesOwn bool // the list can be turned off while the server runs
	err := t.run(ctx, step{text: `SELECT CAST(object_schema AS BINARY), CAST(object_name AS BINARY) ` + fromOwnLocks +
		` AND lock_type = 'SHARED_WRITE'`, columns: []any{&database, &table}, each: func() {
		seesOwn = seesOwn || table == "keelwright_fence"
		if fault := s.fragile[quoteName(database, table)]; fault != "" {
			refusal = fmt.Errorf("mysql: nothing was kept, because the transaction may have written to %s, itself or by a cascade. That table %s",
				quoteName(database, table), fault)
		}
	}})
	if err == nil && !seesOwn {
		err = fmt.Errorf("mysql: %w", errLocksHidden(slices.Min(slices.Collect(maps.Keys(s.fragile)))))
	}
	return errors.Join(err, refusal)
}

// incompleteRollback is the number of the server's warning that it could not undo everything.
const incompleteRollback = 1196

// checkUndone follows a rollback.
func checkUndone(ctx context.Context, conn *sql.Conn, part keelwright.Part) error {
	kept, err := hasWarning(ctx, conn, incompleteRollback)
	if !kept {
		return err
	}
	slog.ErrorContext(ctx, "keelwright: an aborted part was not wholly undone", "tx", part.Tx, "service", part.Service, "error", ErrNotUndone)
	return ErrNotUndone
}
