package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A prepared transaction cannot keep such a lock, and the application releases it even sooner.
const sessionLock = "an advisory lock for the session would end before others can see the changes of a Keelwright transaction: " +
	"use pg_advisory_xact_lock, which is held until the outcome"

var errSessionLock = errors.New("postgres: " + sessionLock)

// runsText has a word of each way to run SQL from a string.
var runsText = []string{"execute", "query_to_xml", "ts_stat", "crosstab"}

var gate = sqlwork.Gate{Syntax: sqlwork.Postgres, Words: []string{"set", "advisory_lock", `\`, "u&"}, Judge: judge}

// The server only warns of BEGIN in a transaction, so what followed would be kept without a COMMIT.
var (
	begins   = regexp.MustCompile(`(?i)^(\s|--[^\n]*\n|/\*[^*]*\*/)*(begin|start)\b`)
	errBegin = errors.New("postgres: a statement in a Keelwright transaction cannot be BEGIN: use the driver's own way to begin")
)

// admit refuses what work cannot do as a session would.
func (w *work) admit(query string, _, _ sqlwork.Sender) (string, error) {
	if restarts(query) {
		return "", ErrEnded
	}
	if begins.MatchString(query) {
		return "", errBegin
	}
	w.joined, w.statements[query], w.names = true, true, addNames(w.names, query)
	w.constraining = w.constraining || sqlwork.Mentions(query, "constraints")
	err := cmp.Or(sqlwork.CheckIsolation(w.isolation), gate.Check(query, w.routines.refused))
	if w.conn.ParameterStatus(standardStrings) == "off" || sqlwork.Mentions(query, standardStrings) {
		t := scanCode(query)
		_, inRoutine := w.routines.backslashed.Of(t)
		err = cmp.Or(refuseBackslash(t), inRoutine, err)
	}
	if sqlwork.Mentions(query, runsText...) {
		w.locking, err = true, cmp.Or(err, judge(scanCode(query)))
	}
	if l := w.routines.links; err == nil && l.sets {
		err = l.check(query, w.path, func(p *piece) error { return p.sets })
	}
	return query, err
}

var errUnprepared = errors.New("it now has a setting, a lock or a deferred check that the store has not been looking after")

// judgeAgain is for the vote, if the database's code has changed since the work began. The work may have run the new code.
func (w *work) judgeAgain(ctx context.Context, conn *pgx.Conn, version string) error {
	now, err := w.store.readRoutines(ctx, conn, version)
	if err != nil {
		return err
	}
	sets := func(r *routines, query string, in path) error {
		return r.links.check(query, in, func(p *piece) error { return p.sets })
	}
	if slices.ContainsFunc(w.beside, now.swallowsWrite) {
		err = errSwallows
	}
	if had, watched := w.routines, w.watched(); now.deferring && !had.deferring || now.constraining && !had.constraining || now.locking && !had.locking ||
		slices.ContainsFunc(now.settings.inCode, func(name string) bool { return !slices.Contains(watched, name) }) {
		err = errUnprepared
	}
	for query := range w.statements {
		err = cmp.Or(err, gate.Check(query, now.refused), sets(now, query, w.path))
		if err == nil && sets(w.routines, query, path{anySchema: true}) == nil { // the path lacks schemas that had no code
			err = sets(now, query, path{anySchema: true})
		}
	}
	if err != nil {
		return fmt.Errorf("postgres: %w: code that the transaction uses was changed while it ran: %w", keelwright.ErrConflict, err)
	}
	return nil
}

// configured takes the statement with which a guest begins its transactions, which may give it another search path.
func (w *work) configured(settings string) {
	if l := w.routines.links; l.sets || l.changes {
		w.path.open(l, l.read(gate.Scan(settings), true))
	}
}

// judge takes statements, or the body of a routine. It refuses early what the server would show only at the vote.
func judge(t sqlwork.Tokens) error {
	for i, token := range t {
		var err error
		switch before, after := t.At(i-1), t.At(i+1); {
		case token == unreadable:
			err = errBuilt
		case token == sqlwork.Ambiguous:
			err = errUnicodeEscapes
		case token == misread:
			err = errBackslash
		case token == "set" && beginsStatement(t, i):
			if !slices.Contains([]string{"local", "constraints", "transaction"}, after) {
				err = errSessionSetting
			}
		case token == "set_config" && after == "(":
			if last := lastArgument(t[i+2:]); !slices.Contains([]string{"true", "'true", "'t", "'on"}, last.At(0)) || len(last) > 1 && last[1] != ":" {
				err = errSessionSetting
			}
		case token == "pg_settings" && (before == "update" || before == "." && t.At(i-3) == "update"):
			err = errSessionSetting
		case after == "(" && slices.Contains([]string{"pg_advisory_lock", "pg_try_advisory_lock"}, strings.TrimSuffix(token, "_shared")):
			err = errSessionLock
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// lastArgument takes what follows a function's opening bracket.
func lastArgument(t sqlwork.Tokens) sqlwork.Tokens {
	start, depth := 0, 0
	for i, token := range t {
		switch {
		case token == "(":
			depth++
		case token == ")" && depth == 0:
			return t[start:i]
		case token == ")":
			depth--
		case token == "," && depth == 0:
			start = i + 1
		}
	}
	return nil
}

// routines is what the store knows of the functions and procedures that did not come with the server.
type routines struct {
	version      string
	refused      sqlwork.Refusals
	settings     settingNames
	links        *links
	deferring    bool // some trigger of the application's waits for the commit
	constraining bool // some code may have SET CONSTRAINTS
	locking      bool // some code may take an advisory lock for the session

	backslashed sqlwork.Refusals // those that are readable only with standard strings
}

const (
	// These surround work's reads of the catalog, to release their locks. VACUUM FULL would wait for a held part that had kept one,
	// and while it waits for pg_proc nobody can connect to finish the part.
	beforeCatalog = `SAVEPOINT keelwright_catalog`
	afterCatalog  = `ROLLBACK TO keelwright_catalog; RELEASE keelwright_catalog`

	ownRoutines = `FROM pg_proc WHERE oid >= 16384`
	ownTriggers = `FROM pg_trigger WHERE NOT tgisinternal`
	ownRules    = `FROM pg_rewrite WHERE oid >= 16384`

	inOtherLanguage = `prolang IN (SELECT oid FROM pg_language WHERE lanispl AND lanname <> 'plpgsql')`

	// notABatch leaves out the routines with which package reserve runs its batches. They are long, and only it calls them.
	notABatch = `proname !~ '^keelwright_(batch|work|read|step|finish)_[0-9a-f]{16}$'`

	// reachedTables says, as SQL, what else the use of a view or a table runs. A view calls its routines, and passes on
	// reads and writes. A table passes writes on to its partitions, and through foreign keys that cascade.
	reachedTables = `(WITH uses AS (SELECT ev_class, refclassid, refobjid FROM pg_depend
			JOIN (SELECT oid, ev_class ` + ownRules + `) AS rule ON classid = 'pg_rewrite'::regclass AND objid = rule.oid)
		SELECT DISTINCT kind || (SELECT lower(relname) FROM pg_class WHERE oid = rel), body, false FROM (
			SELECT '` + sqlwork.View + `', ev_class, refobjid::regproc || '()' FROM uses WHERE refclassid = 'pg_proc'::regclass
			UNION ALL SELECT '` + sqlwork.View + `', ev_class, 'from ' || refobjid::regclass FROM uses WHERE refclassid = 'pg_class'::regclass
			UNION ALL SELECT '` + sqlwork.TriggersOf + `', ev_class, 'update ' || refobjid::regclass FROM uses WHERE refclassid = 'pg_class'::regclass
			UNION ALL SELECT '` + sqlwork.TriggersOf + `', inhparent, 'update ' || inhrelid::regclass FROM pg_inherits
			UNION ALL SELECT '` + sqlwork.TriggersOf + `', confrelid, 'update ' || conrelid::regclass FROM pg_constraint
				WHERE confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd')
		) AS reach (kind, rel, body) WHERE pg_table_is_visible(rel))`

	// routinesVersion changes whenever one is made, replaced or dropped, and with the schemas in the search path. It is read as each work begins.
	routinesVersion = `(SELECT count(*) || ' ' || coalesce(sum(xmin::text::bigint), 0) || ' ' || current_schemas(false)::text
		FROM (SELECT xmin ` + ownRoutines + ` UNION ALL SELECT xmin FROM pg_trigger
		UNION ALL SELECT xmin ` + ownRules + ` UNION ALL SELECT xmin FROM pg_policy UNION ALL SELECT xmin FROM pg_attrdef UNION ALL ` + linksVersion + `
		UNION ALL SELECT xmin FROM pg_description WHERE objoid >= 16384 AND classoid = 'pg_proc'::regclass) AS own)`
)

func (s *Store) readRoutines(ctx context.Context, conn *pgx.Conn, version string) (*routines, error) {
	if known := s.routines.Load(); known != nil && known.version == version {
		return known, nil
	}
	// After a migration, all the work that begins at once shares one reading.
	select {
	case s.readingRoutines <- struct{}{}:
		defer func() { <-s.readingRoutines }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if known := s.routines.Load(); known != nil && known.version == version {
		return known, nil
	}
	// The planner has no statistics for a fresh catalog, and would take time in the square of its size. These end with afterCatalog.
	if _, err := conn.Exec(ctx, beforeCatalog+`; SET LOCAL enable_nestloop = off; SET LOCAL jit = off`); err != nil {
		return nil, err
	}
	type text struct {
		Name, Body string
		IsForeign  bool // to the store, which reads only SQL and PL/pgSQL
	}
	rows, _ := conn.Query(ctx, `WITH `+unreadExtensions+` SELECT DISTINCT lower(proname), coalesce(pg_get_function_sqlbody(oid), prosrc)
			|| CASE WHEN `+isTrusted+` THEN ' --`+sqlwork.Trusted+`' ELSE '' END
			|| CASE WHEN proconfig::text ~* '`+standardStrings+`=(?!on)' THEN ' --`+standardStrings+`' ELSE '' END,
			`+inOtherLanguage+` OR `+inC+` AND oid NOT IN (SELECT objid FROM of_types WHERE classid = 'pg_proc'::regclass) `+ownRoutines+` AND `+notABatch+`
		UNION ALL SELECT '`+sqlwork.TriggersOf+`' || (SELECT lower(relname) FROM pg_class WHERE oid = tgrelid), tgfoid::regprocedure::text, false
		`+ownTriggers+` AND pg_table_is_visible(tgrelid) UNION ALL `+reachedTables) // the rows have the error
	texts, err := pgx.CollectRows(rows, pgx.RowToStructByPos[text])
	if err != nil {
		return nil, err
	}
	found := &routines{version: version}
	if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT `+deferredTriggers+`), `+locksInExpressions).Scan(&found.deferring, &found.locking); err != nil {
		return nil, err
	}
	if found.settings, err = readSettingNames(ctx, conn); err != nil {
		return nil, err
	}
	all, err := queryLinks(ctx, conn)
	if err != nil {
		return nil, err
	}
	if _, err := conn.Exec(ctx, afterCatalog); err != nil {
		return nil, err
	}

	// The rest may outlast the idle limit. It needs no session, so the next work has the result all the same.
	var loosening []string // the routines that may turn standard strings off, for those that they call too
	bodies := map[string]sqlwork.Tokens{}
	for _, one := range texts {
		code := scanCode(one.Body)
		if one.IsForeign {
			code = append(code, ";", otherLanguage)
		}
		if one.IsForeign && !strings.Contains(one.Body, sqlwork.Trusted) {
			code = append(code, ";", unreadable)
		}
		bodies[one.Name] = append(append(bodies[one.Name], ";"), code...)
		found.locking = found.locking || one.IsForeign && !code.Has(unreadable) || sqlwork.Mentions(one.Body, "advisory_lock") || sqlwork.Mentions(one.Body, runsText...)
		found.constraining = found.constraining || code.Has("set", "constraints")
		if sqlwork.Mentions(one.Body, standardStrings) && !gate.Trusts(one.Body) {
			loosening = append(loosening, one.Name)
		}
	}
	found.backslashed = sqlwork.JudgeRoutines(bodies, refuseBackslash)
	for _, name := range loosening {
		if found.backslashed[name] != nil {
			bodies[name] = append(bodies[name], ";", misread)
		}
	}
	found.refused = sqlwork.JudgeRoutines(bodies, judge)
	found.links = findLinks(all, bodies)
	s.routines.Store(found)
	return found, nil
}

// changesBy returns what the code which a statement reaches does to settings.
func (w *work) changesBy(query string) (changes []sqlwork.Change) {
	if l := w.routines.links; l.changes {
		_ = l.check(query, w.path, func(p *piece) error { // it finds no fault
			changes = append(changes, p.changes...)
			return nil
		})
	}
	return changes
}

const deferredTriggers = `FROM pg_catalog.pg_constraint WHERE contype = 't' AND condeferred AND conname <> 'keelwright_guard'`

// tableIsWritten is a condition on pg_constraint, which holds if the work may have written its table.
const tableIsWritten = `conrelid IN ` + writtenTables

const writtenTables = `(SELECT relation FROM pg_catalog.pg_lock_status() WHERE pid = pg_catalog.pg_backend_pid() AND mode = 'RowExclusiveLock')`

// runDeferred returns a statement for the end of each of the application's transactions. Its deferred triggers must
// run while its role and settings last, or a check of one tenant's rows would see none. ALL would include the store's own.
func (w *work) runDeferred() string {
	if !w.routines.deferring {
		return ""
	}
	// The exception does what afterCatalog does.
	return `DO $$ DECLARE names text; BEGIN
		BEGIN
			names := (SELECT string_agg(DISTINCT format('%s.%I', connamespace::regnamespace, conname), ',') ` + deferredTriggers + `
				AND has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace));
			RAISE raise_exception;
		EXCEPTION WHEN raise_exception THEN END;
		IF names IS NOT NULL THEN
			EXECUTE format('SET CONSTRAINTS %s IMMEDIATE; SET CONSTRAINTS %1$s DEFERRED', names);
		END IF;
	END $$`
}

// refuseNamesakes comes before the vote. runDeferred defers by name, and so also puts off any immediate constraint
// that has a deferred trigger's name. If its table or a foreign key's parent has been written, it may have run too late.
const refuseNamesakes = `DO $$ DECLARE namesake text; BEGIN
	BEGIN
		namesake := (SELECT min(format('%I of %s', conname, conrelid::regclass)) FROM pg_catalog.pg_constraint WHERE condeferrable AND NOT condeferred
			AND CASE WHEN (connamespace, conname) IN (SELECT connamespace, conname ` + deferredTriggers + `) THEN ` + tableIsWritten + ` OR confrelid IN ` + writtenTables + ` END);
		RAISE raise_exception;
	EXCEPTION WHEN raise_exception THEN END;
	IF namesake IS NOT NULL THEN
		RAISE feature_not_supported USING MESSAGE = format('in a Keelwright transaction, the immediate constraint %s would be put off ' ||
			'with a deferred trigger that has its name: rename one of them', namesake);
	END IF;
END $$`

// resetConstraints undoes SET CONSTRAINTS, and so checks those that it had put off. A name stands for all of a schema's constraints that
// have it, so one is deferred only if they all began so.
const resetConstraints = `DO $$ DECLARE early text; late text; BEGIN
	BEGIN
		SELECT string_agg(name, ',') FILTER (WHERE NOT deferred), string_agg(name, ',') FILTER (WHERE deferred) INTO early, late FROM (
			SELECT format('%s.%I', connamespace::regnamespace, conname), bool_and(condeferred) FROM pg_catalog.pg_constraint
			WHERE conname <> 'keelwright_guard' AND has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace)
			GROUP BY 1 HAVING bool_or(condeferrable)) AS named (name, deferred);
		RAISE raise_exception;
	EXCEPTION WHEN raise_exception THEN END;
	EXECUTE concat('SET CONSTRAINTS ' || early || ' IMMEDIATE;', 'SET CONSTRAINTS ' || late || ' DEFERRED;');
END $$`

func (w *work) beforeCommit() string {
	switch {
	case w.constraining || w.routines.constraining:
		return resetConstraints + "; " + w.runDeferred() + "; " + w.refuseHidden("condeferrable")
	case w.routines.deferring:
		return w.runDeferred() + "; " + w.refuseHidden("condeferred")
	}
	return ""
}

// refuseHidden is for a trigger in a schema that the role may not use, which cannot be named. It runs at the vote, which will
// do only if there is no role or setting to lose. This comes last, since another trigger may write its table.
func (w *work) refuseHidden(mayWait string) string {
	return `DO $$ DECLARE hidden text; BEGIN
		BEGIN
			hidden := (SELECT min(connamespace::regnamespace::text) FROM pg_catalog.pg_constraint WHERE contype = 't' AND conname <> 'keelwright_guard'
				AND CASE WHEN ` + mayWait + ` AND NOT has_schema_privilege(connamespace, 'USAGE') THEN
				` + tableIsWritten + ` END);
			IF hidden IS NOT NULL THEN
				IF NOT EXISTS (` + changed(w.watched()) + `) THEN hidden := NULL; END IF;
			END IF;
			RAISE raise_exception;
		EXCEPTION WHEN raise_exception THEN END;
		IF hidden IS NOT NULL THEN
			RAISE insufficient_privilege USING MESSAGE = format('in a Keelwright transaction, a deferred trigger in the schema %s cannot run ' ||
				'with this transaction''s role and settings: grant the role USAGE on that schema', hidden);
		END IF;
	END $$`
}

const (
	// locksInExpressions is whether a view, a rule or a default calls pg_advisory_lock or one of its kind, which have these oids.
	locksInExpressions = `EXISTS (SELECT FROM (SELECT ev_action::text ` + ownRules + ` UNION ALL SELECT adbin::text FROM pg_attrdef) AS code (tree)
		WHERE tree ~ ':funcid 288[0-36-9] ')`

	// checkLocks asks the server for a lock that no text showed. It follows each of the application's transactions, since only a lock
	// that outlasts a commit can be meant to cover one. The server lists both kinds of advisory lock alike, but only those for the
	// session can be released. The list is costly, so it is read only if some code may take such a lock.
	checkLocks = `DO $$ DECLARE had bigint := ` + countLocks + `; BEGIN
		PERFORM pg_catalog.pg_advisory_unlock_all();
		IF had > 0 AND had <> ` + countLocks + ` THEN RAISE '` + sessionLock + `'; END IF;
	END $$`
	countLocks = `(SELECT pg_catalog.count(*) FROM pg_catalog.pg_lock_status() WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid())`
)
