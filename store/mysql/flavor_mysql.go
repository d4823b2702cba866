package mysql

import (
	"fmt"
	"strings"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

var mySQL = &flavor{
	name:   "MySQL",
	oldest: release{8, 0, 33},
	newest: release{9, 6},

	misordersNames: true,
	hasShortPath:   true,
	hasPlugins:     true,
	join:           joinForMySQL,
	fail: func(condition string) step {
		return step{text: `SELECT (SELECT 1 UNION ALL SELECT 2) FROM DUAL WHERE ` + condition, columns: []any{}, each: func() {}}
	},
	failure: manyRows,
	impatiently: func(statement string) string {
		verb, rest, _ := strings.Cut(statement, " ")
		return verb + ` /*+ SET_VAR(lock_wait_timeout = 1) */ ` + rest
	},
	isMaintained: `EXISTS (SELECT 1 FROM performance_schema.metadata_locks WHERE object_type = 'TABLE' AND object_schema = DATABASE()
		AND FIND_IN_SET(object_name, '%s') AND lock_type IN ('EXCLUSIVE', 'SHARED_NO_READ_WRITE'))`,
	patiently: func(statements ...string) []step {
		steps := []step{do(`SET innodb_lock_wait_timeout = 1`)} // until leave
		for _, statement := range statements {
			steps = append(steps, do(statement))
		}
		return steps
	},
	awaitLock: func(name string, limit time.Duration) string { // GET_LOCK counts in whole seconds
		return fmt.Sprintf(`SELECT /*+ MAX_EXECUTION_TIME(%d) */ GET_LOCK(%s, 1) LIMIT 1`, limit.Milliseconds(), name)
	},

	everySession: `transaction_isolation = 'READ-COMMITTED'`,
	ownSession:   `sql_safe_updates = 0, sql_big_selects = 1, sql_select_limit = ` + noRowLimit + `, max_execution_time = 0, transaction_read_only = 0`,
	// The server has no limit that is only for an idle transaction.
	enter: []step{do(`SET wait_timeout = ` + idleSeconds)},
	leave: []step{do(`SET wait_timeout = DEFAULT, ` + partSession)},

	isolation:    "transaction_isolation",
	moreSettings: `@@transaction_read_only, @@cte_max_recursion_depth, @@block_encryption_mode, @@windowing_use_high_precision`,
	userVariables: `(SELECT variable_name, variable_value FROM performance_schema.user_variables_by_thread
		WHERE thread_id = PS_CURRENT_THREAD_ID()) AS own`,
	refusals: `SELECT ` + hasMet(wrongXAState) + ` OR ` + hasMet(temporaryInXA) + `,
		EXISTS (SELECT 1 FROM performance_schema.threads WHERE thread_id = PS_CURRENT_THREAD_ID() AND instrumented = 'YES')
		AND EXISTS (SELECT 1 FROM performance_schema.setup_instruments WHERE name = 'error' AND enabled = 'YES') AND @@performance_schema_error_size > 0
		AND NOT EXISTS (SELECT 1 FROM performance_schema.setup_consumers WHERE name LIKE '%instrumentation' AND enabled = 'NO')`,
	variableKind: `REPLACE(JSON_TYPE(JSON_EXTRACT(JSON_ARRAY(%[1]s), '$[0]')), 'UNSIGNED INTEGER', 'INT UNSIGNED')`,

	source: "source",
	// A server that has a binary log recovers only the prepared transactions that went into it.
	unlogged:      `@@log_bin AND NOT (@@sql_log_bin AND @@binlog_error_action = 'ABORT_SERVER')`,
	filterSetting: "FALSE",
	filterTable: `EXISTS (SELECT 1 FROM performance_schema.replication_applier_global_filters WHERE filter_rule <> ''
		UNION ALL SELECT 1 FROM performance_schema.replication_applier_filters WHERE filter_rule <> '')`,
	removeFilters: "CHANGE REPLICATION FILTER REPLICATE_DO_DB = (), REPLICATE_IGNORE_DB = (), REPLICATE_DO_TABLE = (), REPLICATE_IGNORE_TABLE = (), " +
		"REPLICATE_WILD_DO_TABLE = (), REPLICATE_WILD_IGNORE_TABLE = (), REPLICATE_REWRITE_DB = ();" + andConfigure,
	countStandbys: `(SELECT COUNT(*) FROM information_schema.processlist WHERE command LIKE 'Binlog Dump%')`,
	logged:        func(statement string) []step { return []step{do(statement)} }, // no filter is allowed
	showChannels:  `SHOW REPLICA STATUS`,
	standbyLacks: `IF(@@replica_skip_errors NOT IN ('', 'OFF'), 'replica_skip_errors = OFF', NULL),
		IF(@@replica_parallel_workers > 1 AND NOT @@replica_preserve_commit_order, 'replica_preserve_commit_order = ON', NULL)`,

	endsAnySession:   "CONNECTION_ADMIN",
	surveyedSettings: "@@disabled_storage_engines, @@enforce_gtid_consistency, @@global.xa_detach_on_prepare",
	detaches:         "@@xa_detach_on_prepare",
	// A session's next migration is counted, so its id will do for a survey; see processStage.
	queryID: "id",
	// Statements have no ids, so each look stands alone. Their clock counts the turns of a second, and so may be up to one ahead.
	// It also starts again at each statement of a procedure, so the CALL's own age, in picoseconds, counts too.
	lastStatement: fmt.Sprintf(`UUID_SHORT(), GREATEST((time - 1) * 1000 + %d, (SELECT COALESCE(MAX(timer_wait), 0) / 1e9
		FROM performance_schema.events_statements_current WHERE thread_id = PS_THREAD_ID(id) AND end_event_id IS NULL))`,
		(sqlstore.StallLimit - sqlstore.IdleLimit).Milliseconds()),
	routines: `SELECT 'routine', routine_schema, routine_name, COALESCE(routine_definition, '') FROM information_schema.routines
		WHERE routine_schema <> 'sys'`,
	// To ask for InnoDB's table ids would wait for any migration on the server.
	tableStamps: `SELECT CONCAT_WS(' ', UNIX_TIMESTAMP(create_time), space) FROM information_schema.tables
		LEFT JOIN information_schema.innodb_tablespaces_brief ON name = CONCAT(table_schema, '/', table_name)
		WHERE table_schema = DATABASE() AND table_name IN ` + stampedTables + ` ORDER BY table_name`,
	require: requireOfMySQL,
}

var idleSeconds = fmt.Sprintf("%.0f", sqlstore.IdleLimit.Seconds())

// hasMet is whether the session has met an error.
func hasMet(number int) string {
	return fmt.Sprintf(`EXISTS (SELECT 1 FROM performance_schema.events_errors_summary_by_thread_by_error
		WHERE thread_id = PS_CURRENT_THREAD_ID() AND error_number = %d AND sum_error_raised + sum_error_handled > 0)`, number)
}

// joinForMySQL lifts the application's limits from each query. A SHOW takes no hint, and obeys the limit on rows all the same.
func joinForMySQL(statements []string, in *session) string {
	for i := 0; in != nil && i < len(statements); i++ {
		if rest, ok := strings.CutPrefix(statements[i], "SELECT "); ok {
			statements[i] = `SELECT /*+ SET_VAR(sql_big_selects = 1) SET_VAR(max_execution_time = 0) */ ` + rest + ` LIMIT ` + noRowLimit
		} else if strings.HasPrefix(statements[i], "SHOW ") {
			statements[i] = `SET sql_big_selects = 1, sql_select_limit = ` + noRowLimit + `; ` + statements[i] + `; SET ` + in.limits
			in.expected.changes += 2
		}
	}
	return strings.Join(statements, "; ")
}

func requireOfMySQL(r *surveyor) (grants []string) {
	r.checkEnginesAreBarred()
	if !r.holds(`@@performance_schema`) {
		r.refuse("the server does not show what a session waits for, or what it has left behind"+restart, "performance_schema = ON")
	}
	r.read(`SHOW GLOBAL STATUS WHERE variable_name = 'Innodb_redo_log_enabled' AND value <> 'ON'`, []any{new(any), new(any)}, func() {
		r.refuse("the server keeps no redo log, so a crash would lose every vote", "ALTER INSTANCE ENABLE INNODB REDO_LOG;")
	})
	r.checkDetaching()
	var only, ignored string
	showLog := parseRelease(r.session.version).showBinaryLog()
	r.read(showLog, []any{new(any), new(any), &only, &ignored, new(any)}, func() {})
	if only+ignored != "" {
		r.refuse("the binary log has a filter, and a crash loses a vote that it leaves out. Remove these from the server's configuration, and restart it",
			"binlog_do_db", "binlog_ignore_db")
	}
	for _, need := range [][2]string{
		{"PROCESS ON *.*", `SELECT 1 FROM information_schema.innodb_metrics LIMIT 1`},
		{"REPLICATION CLIENT ON *.*", showLog},
		{"XA_RECOVER_ADMIN ON *.*", `XA RECOVER`},
	} {
		if !r.isAllowed(need[1]) {
			grants = append(grants, need[0])
		}
	}
	if !r.may("SHOW_ROUTINE", "") {
		grants = append(grants, "SHOW_ROUTINE ON *.*")
	}
	if !r.may("SELECT", "performance_schema") {
		grants = append(grants, "SELECT ON performance_schema.*")
	}
	r.findFragile(fullTextTables, hasFullText)
	return grants
}
