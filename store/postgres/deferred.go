package postgres

import (
	"fmt"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// At one of the application's commits its deferred triggers must run, while its role and settings last. Short of ending the
// transaction, the server runs them only for SET CONSTRAINTS, which is not always exact:
//
//   - Whatever a trigger sets off is immediate too. The server's counts of rows show whether it has set off another.
//   - It knows a trigger only by its schema and its name. Another constraint may share those, or the role may not use the schema.
//
// There is one rule for these. The triggers are left to PREPARE TRANSACTION, which runs them as a commit would, and no further
// database transaction may begin. This is sent only where the database has such triggers.

func mentionsConstraints(sql string) bool { return sqlwork.Mentions(sql, "constraints") }

// postponed is a setting of our own, which has the reason why the triggers were left.
const postponed = "keelwright.postponed"

func errPostponed(reason string) error {
	return fmt.Errorf("postgres: a deferred trigger can run only when the service votes, so no further database transaction can begin "+
		"in this Keelwright transaction: make the one that needs it the last, or %s", reason)
}

// runDeferred returns that statement. If the application may have used SET CONSTRAINTS itself, it undoes that too, and so
// checks the constraints that were put off. The first block fails on purpose, to release its locks on the catalog:
// VACUUM FULL would wait for a held part that had kept one.
func runDeferred(constraining bool) string {
	return `DO $$ DECLARE
		told bool := ` + fmt.Sprint(constraining) + `;
		written oid[] := array(SELECT relation FROM pg_catalog.pg_lock_status() WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock');
		due text; restore text; obstacle text; shared text; tables oid[]; events int[]; before numeric;
	BEGIN
		BEGIN
			SELECT string_agg(DISTINCT ` + constraintName + `, ','), min(format('grant the role USAGE on the schema %s', connamespace::regnamespace)) FILTER (WHERE NOT ` + isNameable + `)
			INTO due, obstacle FROM pg_catalog.pg_constraint c WHERE conrelid = ANY (written) AND ` + mayWait + `;
			IF due IS NOT NULL OR told THEN
				SELECT array_agg(tgrelid), array_agg(tgtype) INTO tables, events FROM pg_catalog.pg_trigger
				WHERE (tginitdeferred OR told AND tgdeferrable) AND NOT tgisinternal;
				shared := (SELECT min(` + constraintName + `) FROM pg_catalog.pg_constraint c WHERE conrelid = ANY (CASE WHEN told THEN tables ELSE written END) AND ` + mayWait + `
					AND EXISTS (SELECT FROM pg_catalog.pg_constraint n WHERE n.conname = c.conname AND n.connamespace = c.connamespace AND n.condeferred <> c.condeferred));
			END IF;
			IF shared IS NULL AND told THEN
				SELECT concat('SET CONSTRAINTS ' || string_agg(name, ',') FILTER (WHERE NOT deferred) || ' IMMEDIATE;',
					'SET CONSTRAINTS ' || string_agg(name, ',') FILTER (WHERE deferred) || ' DEFERRED') INTO restore
				FROM (SELECT ` + constraintName + `, bool_and(condeferred) FROM pg_catalog.pg_constraint c WHERE conname <> 'keelwright_guard' AND ` + isNameable + `
					GROUP BY 1 HAVING bool_or(condeferrable)) AS named (name, deferred);
			ELSIF shared IS NULL THEN
				restore := 'SET CONSTRAINTS ' || due || ' DEFERRED';
			ELSIF NOT EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE condeferrable AND NOT condeferred) THEN
				restore := 'SET CONSTRAINTS ALL DEFERRED'; -- which is then how they all begin
			ELSE
				obstacle := format('rename one of the constraints that are called %s', shared);
			END IF;
			RAISE raise_exception;
		EXCEPTION WHEN raise_exception THEN END;

		IF obstacle IS NULL AND due IS NOT NULL AND NOT current_setting('track_counts')::bool THEN
			obstacle := 'turn track_counts on';
		ELSIF obstacle IS NULL AND due IS NOT NULL THEN
			before := ` + countEvents + `;
			BEGIN
				EXECUTE 'SET CONSTRAINTS ' || due || ' IMMEDIATE';
				IF before <> ` + countEvents + ` THEN RAISE raise_exception; END IF;
			EXCEPTION WHEN OTHERS THEN
				IF before = ` + countEvents + ` THEN RAISE; END IF;
				obstacle := 'keep it from setting off another deferred trigger';
			END;
		END IF;
		IF obstacle IS NOT NULL THEN
			PERFORM set_config('` + postponed + `', obstacle, true);
		ELSIF restore <> '' THEN
			EXECUTE restore;
		END IF;
	END $$`
}

// These are about a row c of pg_constraint.
const (
	constraintName = `format('%s.%I', c.connamespace::regnamespace, c.conname)`
	isNameable     = `(has_schema_privilege(c.connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(c.connamespace))`
	mayWait        = `c.contype = 't' AND (c.condeferred OR told AND c.condeferrable) AND c.conname <> 'keelwright_guard'`
)

// countEvents rises with each change of a row that some deferred trigger is for. The numbers are bits of pg_trigger.tgtype.
const countEvents = `(SELECT sum((event & 4) * pg_stat_get_xact_tuples_inserted(t) + (event & 8) * pg_stat_get_xact_tuples_deleted(t)
	+ (event & 16) * pg_stat_get_xact_tuples_updated(t)) FROM unnest(tables, events) AS deferred (t, event))`
