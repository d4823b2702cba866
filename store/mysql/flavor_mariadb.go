package mysql

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// unlimited lifts MariaDB's limits that would cut one of the store's own statements short, or refuse it.
const unlimited = `sql_safe_updates = 0, sql_big_selects = 1, sql_select_limit = ` + noRowLimit + `, max_statement_time = 0`

const forASecond = "SET STATEMENT innodb_lock_wait_timeout = 1 FOR "

var mariaDB = &flavor{
	name:   "MariaDB",
	oldest: release{10, 11},
	newest: release{10, 11},

	hasCompounds: true,
	freesShared:  true,
	join: func(statements []string, in *session) string {
		compound := "BEGIN NOT ATOMIC " + strings.Join(statements, "; ") + "; END"
		if in == nil {
			return compound
		}
		return in.store.own + compound
	},
	fail:        func(condition string) step { return do(signalIf(condition)) },
	failure:     signalled,
	impatiently: func(statement string) string { return `SET STATEMENT lock_wait_timeout = 0 FOR ` + statement },
	patiently: func(statements ...string) (steps []step) {
		for _, statement := range statements {
			steps = append(steps, do(forASecond+statement))
		}
		return steps
	},
	awaitLock: func(name string, limit time.Duration) string {
		return fmt.Sprintf(`DO GET_LOCK(%s, %f)`, name, limit.Seconds())
	},

	everySession: fmt.Sprintf(`tx_isolation = 'READ-COMMITTED', skip_replication = 0, idle_write_transaction_timeout = 0, idle_readonly_transaction_timeout = 0,
		idle_transaction_timeout = %.0f`, sqlstore.IdleLimit.Seconds()),
	ownSession: unlimited + `, tx_read_only = 0, max_error_count = 64, default_regex_flags = DEFAULT`,

	isolation:     "tx_isolation",
	moreSettings:  `@@tx_read_only, @@old_mode, @@max_recursive_iterations, @@check_constraint_checks, @@system_versioning_asof`,
	userVariables: `information_schema.user_variables`,
	variableKind:  `(SELECT MAX(variable_type) FROM information_schema.user_variables WHERE LOWER(variable_name) = _utf8mb4 X'%[2]x')`,

	source:   "master",
	unlogged: "FALSE",
	filterSetting: `COALESCE(LENGTH(CONCAT(@@replicate_do_db, @@replicate_ignore_db, @@replicate_do_table, @@replicate_ignore_table,
		@@replicate_wild_do_table, @@replicate_wild_ignore_table)), 0) > 0`,
	filterTable: "FALSE",
	removeFilters: setGlobal("replicate_do_db = '', GLOBAL replicate_ignore_db = '', GLOBAL replicate_do_table = '', GLOBAL replicate_ignore_table = '', " +
		"GLOBAL replicate_wild_do_table = '', GLOBAL replicate_wild_ignore_table = ''"),
	countStandbys: `(SELECT variable_value FROM information_schema.global_status WHERE variable_name = 'Slaves_connected')`,
	logged: func(statement string) []step {
		return []step{do(`SET @keelwright_logged = @@last_gtid`), do(statement), {
			text:    signalIf(`CAST(@keelwright_logged AS BINARY) = CAST(@@last_gtid AS BINARY)`),
			refusal: errors.New("mysql: the standby is sent nothing of this database, so a failover would lose it: change binlog_do_db or binlog_ignore_db"),
		}}
	},
	showChannels: `SHOW ALL SLAVES STATUS`,
	standbyLacks: `IF(@@slave_skip_errors NOT IN ('', 'OFF'), 'slave_skip_errors = OFF', NULL)`,

	endsAnySession:   "CONNECTION ADMIN",
	surveyedSettings: "@@global.enforce_storage_engine",
	detaches:         "FALSE",
	queryID:          "query_id",
	lastStatement:    "query_id, time_ms",
	routines:         `SELECT 'routine', db, name, COALESCE(body_utf8, '') FROM mysql.proc WHERE db <> 'sys'`,
	tableStamps: `SELECT table_id FROM information_schema.innodb_sys_tables
		WHERE BINARY SUBSTRING_INDEX(name, '/', 1) = BINARY CONVERT(DATABASE() USING filename)
		AND SUBSTRING_INDEX(name, '/', -1) IN ` + stampedTables + ` ORDER BY name`,
	require: requireOfMariaDB,
}

func signalIf(condition string) string {
	return `IF ` + condition + ` THEN SIGNAL SQLSTATE '45000'; END IF`
}

// An operator accepts errCrashRisk by making an empty database of this name. The risk is the server's, and so is the word: it covers every
// service and replica at once, with no restart, and a standby inherits it.
const riskAccepted = "keelwright_crash_risk_accepted"

// errCrashRisk does not stop [Open], since parts that are already held must still get their outcomes.
// No setting and no tested release is free of the fault; see journal/bugs/sql-1001-mariadb-replays-stale-redo.md.
var errCrashRisk = needs("no new work is taken, since a crash of MariaDB can lose or double committed rows. "+
	"Use MySQL or PostgreSQL, or read docs/guides/mariadb.md and accept the risk", "CREATE DATABASE IF NOT EXISTS "+riskAccepted+";")

func requireOfMariaDB(r *surveyor) (grants []string) {
	if !r.hasDatabase(riskAccepted) {
		r.risk = errCrashRisk
	}
	if !r.holds(`@@global.enforce_storage_engine = 'InnoDB'`) {
		r.refuse(allowsOtherEngines, setGlobal("enforce_storage_engine = InnoDB"))
	}
	if !r.succeeds(`SELECT 1 FROM information_schema.innodb_sys_tables LIMIT 1`) {
		grants = append(grants, "PROCESS ON *.*")
	}
	if !r.succeeds(`SELECT COUNT(body) FROM mysql.proc WHERE FALSE`) {
		grants = append(grants, "SELECT ON mysql.proc")
	}
	if r.holds(`@@rpl_semi_sync_master_enabled`) && !r.isAllowed(r.flavor.showChannels) { // the standby inherits it
		grants = append(grants, "SLAVE MONITOR ON *.*")
	}
	// The first query for each kind saves opening every table of a server that has none.
	const fullTextFlag = 32
	if r.succeeds(fmt.Sprint(`SELECT 1 FROM information_schema.innodb_sys_indexes WHERE type & `, fullTextFlag, ` LIMIT 1`)) {
		r.findFragile(fullTextTables, hasFullText)
	}
	if r.succeeds(`SELECT 1 FROM information_schema.tables WHERE table_schema` + notTheServers + ` AND table_type = 'SYSTEM VERSIONED' LIMIT 1`) {
		r.findFragile(`SELECT table_schema, table_name FROM information_schema.columns WHERE generation_expression = 'ROW START' AND data_type = 'bigint'`, isVersionedByID)
	}
	return grants
}
