package mysql

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A migration can come between a reading of the catalog and a statement. So before each statement the transaction opens the
// tables, views and routines that this may use. Their metadata locks keep them as they are, triggers and all, until the
// transaction ends. Then it asks whether the catalog still describes them. Of one that it could not lock, it asks each time.

// An object has its names as the server spells them.
type object struct {
	kind           objectKind
	database, name string
	mark           uint64 // see descriptions
}

// The kinds are in the order in which they are opened. A view or a function would take weaker locks on the same tables,
// with which the write could deadlock with a migration.
type objectKind int

const (
	aTable    objectKind = iota
	aTarget              // a table or view that is written, with all that its triggers use, which the store's user may have no right to open
	aFreeName            // one that no table has. Its mark is that of allTables
	aView
	aFunction
	aProcedure // or a package; see handles.go
	allTables  // the names of those in a database
)

// descriptions has the views of information_schema that describe each kind. An object's mark is the sum of a checksum of its rows.
var descriptions = []struct {
	kind                        objectKind
	view, database, name, about string
	where                       string
}{
	{aTable, "tables", "table_schema", "table_name", "engine, table_type", "TRUE"},
	{aTable, "triggers", "event_object_schema", "event_object_table", "trigger_name, UNIX_TIMESTAMP(created)", "TRUE"},
	{aView, "views", "table_schema", "table_name", "view_definition, definer, security_type", "TRUE"},
	{aFunction, "routines", "routine_schema", "routine_name", aboutRoutine, "routine_type = 'FUNCTION'"},
	{aProcedure, "routines", "routine_schema", "routine_name", aboutRoutine, "routine_type <> 'FUNCTION'"},
	{allTables, "tables", "table_schema", "table_name", "table_name", "TRUE"}, // this opens none, so it has those that are locked too
}

const aboutRoutine = "routine_definition, definer, security_type, routine_comment"

// describe returns the end of a query for one of the descriptions.
func describe(i int, database string) (checksum, from string) {
	d := descriptions[i]
	return `CRC32(CONCAT_WS(' ', ` + d.about + `))`, fmt.Sprintf(` FROM information_schema.%s WHERE %s = _utf8mb4 X'%x' AND %s`, d.view, d.database, database, d.where)
}

// readObjects comes before the reading of what the marks stand for, so that they are never the newer.
func (found *schema) readObjects(ctx context.Context, conn *sql.Conn, database string) error {
	var queries []string
	for i, d := range descriptions {
		checksum, from := describe(i, database)
		queries = append(queries, fmt.Sprintf(`SELECT %d, %s, %s%s`, d.kind, d.name, checksum, from))
	}
	row, checksum := object{database: database}, uint64(0)
	marks := map[object]uint64{{kind: allTables, database: database}: 0}
	err := read(ctx, conn, clean, impatiently+strings.Join(queries, " UNION ALL "), []any{&row.kind, &row.name, &checksum}, func() {
		if row.kind == allTables {
			marks[object{kind: aTable, database: database, name: row.name}] += 0
			row.name = ""
		}
		marks[row] += checksum
	})
	for o, mark := range marks {
		o.mark = mark
		found.objects[strings.ToLower(o.name)] = append(found.objects[strings.ToLower(o.name)], o)
	}
	return err
}

// isUnchanged is a condition.
func (o object) isUnchanged() string {
	if o.kind == aFreeName {
		o.kind = allTables
	}
	sums := []string{"0"}
	for i, d := range descriptions {
		if d.kind != o.kind {
			continue
		}
		checksum, from := describe(i, o.database)
		if o.kind != allTables {
			from += fmt.Sprintf(` AND %s = _utf8mb4 X'%x'`, d.name, o.name)
		}
		sums = append(sums, `(SELECT COALESCE(SUM(`+checksum+`), 0)`+from+`)`)
	}
	return fmt.Sprintf(`%s = %d`, strings.Join(sums, " + "), o.mark)
}

// pins is what one transaction has opened.
type pins struct {
	store   *Store
	conn    *sql.Conn
	held    map[object]bool
	sent    map[string]bool // see checkSearch
	anyMode bool            // a statement may have changed the sql_mode

	judgeStep   func(sqlwork.Tokens) error // if a handler shares the transaction with other code
	setsSession bool                       // a statement may have set a variable or a setting; see handOver

	counting bool // see asksAside
	count    count

	lostWarnings bool // see placeLocks
	changedIndex bool // or may have, since the application's transaction began; see checkUndo

	mu     sync.Mutex // close may come from another goroutine
	beside *sql.Conn  // see openBeside
	closed bool
}

func (s *Store) newPins(conn *sql.Conn) *pins {
	return &pins{store: s, conn: conn, held: map[object]bool{}, sent: map[string]bool{}}
}

// checkWrites is check for a handler of payloads.
func (p *pins) checkWrites(ctx context.Context, query string) (string, error) {
	p.anyMode = p.anyMode || sqlwork.Mentions(query, "sql_mode")
	if p.judgeStep != nil {
		return p.check(ctx, query, p.judgeStep, gate.Words...)
	}
	return p.check(ctx, query, func(sqlwork.Tokens) error { return nil })
}

// check is [Store.checkReach] with a catalog that is up to date. It returns the text to send.
func (p *pins) check(ctx context.Context, query string, judge func(sqlwork.Tokens) error, words ...string) (string, error) {
	if p.count.replaced && asksOnlyForCount(query) {
		return "", errLostCount
	}
	tried := map[object]bool{}     // and whether it is now locked, with no mark
	refusals := map[object]error{} // which count only if the name is still free
	handles := map[string]error{}
	var warned, triedBeside bool
	for isFresh := false; ; isFresh = true {
		c := p.store.catalog.Load()
		reach, err := p.store.checkReach(c, query, p.anyMode, judge, words...)
		if err != nil {
			return "", err
		}
		if stale, err := p.store.addHandles(ctx, c, reach.objects, handles); err != nil {
			return "", err
		} else if stale {
			if err := p.store.readCatalogSince(ctx, time.Now()); err != nil {
				return "", err
			}
			continue
		}
		if len(tried) == 0 && p.mayKeepWarnings(reach) {
			if warned, err = p.hasWarnings(ctx); err != nil {
				return "", err
			}
		}
		if err := p.placeLocks(reach, warned); err != nil {
			return "", err
		}
		if triedBeside != reach.asksForResult { // the code has changed, and the locks so far are on the wrong connection
			triedBeside = reach.asksForResult
			clear(tried)
		}
		aside := p.asksAside(reach)
		open := func(ctx context.Context, o object) (bool, error) { return o.open(ctx, p.conn, "") }
		if reach.asksForResult {
			open = p.openBeside
		}
		maps.DeleteFunc(reach.objects, func(o object, _ bool) bool { return p.held[o] })
		conditions := []string{catalogVersion + ` = '` + c.version + `'`}
		var locked []object
		var refusal error
		for _, o := range slices.SortedFunc(maps.Keys(reach.objects), func(a, b object) int { return cmp.Compare(a.kind, b.kind) }) {
			name := object{o.kind, o.database, o.name, 0}
			if _, ok := tried[name]; !ok {
				isFresh = false
				if tried[name], err = open(ctx, o); errors.Is(err, errMayNotLock) {
					refusals[name], err = p.checkUnlocked(ctx, query, reach, o), nil
				}
				if err != nil {
					return "", err
				}
			}
			refusal = cmp.Or(refusal, refusals[name])
			if condition := o.isUnchanged(); !slices.Contains(conditions, condition) {
				conditions = append(conditions, condition)
			}
			if tried[name] && !reach.asksForResult { // the other connection may not last
				locked = append(locked, o)
			}
		}
		if !isFresh { // otherwise the catalog was read after they were all opened
			if isFresh, err = p.ask(ctx, strings.Join(conditions, " AND "), aside); err != nil {
				return "", err
			}
		}
		if isFresh && refusal != nil {
			return "", refusal
		}
		if isFresh {
			if p.changedIndex = p.changedIndex || reach.changesIndex; reach.undoes && p.changedIndex {
				return "", errUndoesText
			}
			for _, o := range locked {
				p.held[o] = true
			}
			if aside && len(tried) > 0 && !reach.asksForResult { // the question did not follow on this connection
				if err := p.clearErrors(ctx); err != nil {
					return "", err
				}
			}
			p.sent[query] = true
			p.setsSession = p.setsSession || reach.setsSession || !reach.wasRead && sqlwork.Mentions(query, "@", "set")
			p.lostWarnings = p.lostWarnings && !reach.usesTable
			// A migration may be waiting for the other connection. If the statement waited behind it, that connection would
			// end first, and the statement would run after the migration. Code that would swallow the error has no locks there.
			if reach.asksForResult && len(reach.objects) > 0 && !reach.swallows && p.store.mariaDB {
				if reach.send, err = withSettings(query, "lock_wait_timeout = 0", reach.syntaxes); err != nil {
					return "", err
				}
			}
			return reach.send, p.passCount(ctx, query, reach)
		}
		if err := p.store.readCatalogSince(ctx, time.Now()); err != nil {
			return "", err
		}
	}
}

// ask reports whether a condition holds. With aside it uses another connection, to keep the result that the application asks for.
func (p *pins) ask(ctx context.Context, condition string, aside bool) (holds bool, err error) {
	conn := p.conn
	if aside {
		if conn, err = p.store.outcomes.Conn(ctx); err != nil {
			return false, err
		}
		defer conn.Close()
	}
	row, err := firstRow(ctx, conn, `/*M! SET STATEMENT max_statement_time = 0 FOR */ SELECT FOUND_ROWS(), COALESCE(`+condition+`, 0) LIMIT 1`)
	if err != nil {
		return false, err
	}
	if !aside && !p.count.replaced {
		p.count.replaced = true
		if _, err := fmt.Sscan(fmt.Sprint(row[0]), &p.count.was); err != nil {
			return false, err
		}
	}
	return row[1] == int64(1), nil
}

// firstRow returns io.EOF if there is none.
func firstRow(ctx context.Context, conn *sql.Conn, query string) (row []driver.Value, err error) {
	// Raw keeps the connection until the rows are closed. A handler's prepared statement may be running in another goroutine.
	err = conn.Raw(func(raw any) error {
		rows, err := raw.(driver.QueryerContext).QueryContext(ctx, query, nil)
		if err != nil {
			return err
		}
		row = make([]driver.Value, len(rows.Columns()))
		return errors.Join(rows.Next(row), rows.Close())
	})
	return row, err
}

const (
	databaseDenied = 1044
	tableDenied    = 1142
	unknownColumn  = 1054 // comes after the server has taken its metadata locks, which it keeps
	unknownTable   = 1146 // makes it release them, but not in an UPDATE
)

// open sends statements that must fail, since the server runs some views even for a query whose condition is FALSE.
// It is no error if the object cannot be locked, unless it is a free name.
func (o object) open(ctx context.Context, conn *sql.Conn, prefix string) (locked bool, _ error) {
	const update = `UPDATE %s SET keelwright_only_locks = 0`
	writes := []string{update, `INSERT INTO %s (keelwright_only_locks) VALUES (0)`, `DELETE FROM %s WHERE keelwright_only_locks`}
	var ways []string
	switch o.kind {
	case aTable: // the user may have only some of these rights
		ways = append([]string{`SELECT keelwright_only_locks FROM %s FOR UPDATE`}, writes...)
	case aTarget: // each opens what its own triggers use
		ways = writes
	case aFreeName:
		ways = []string{update}
	case aView:
		ways = []string{`SELECT keelwright_only_locks FROM %s`, update}
	case aFunction:
		ways = []string{`SELECT keelwright_only_locks, %s()`}
	}
	for _, way := range ways {
		err := exec(ctx, conn, prefix+fmt.Sprintf(way, quoteName(o.database)+"."+quoteName(o.name)))
		n := number(err)
		if n == 0 || n == statementTimeout || isConflict(err) {
			return false, err
		}
		if o.kind == aFreeName && (n == tableDenied || n == databaseDenied) {
			return false, errMayNotLock
		}
		if locked = locked || n == unknownColumn || n == unknownTable && way == update; locked && o.kind != aTarget {
			break
		}
	}
	return locked, nil
}

// openBeside locks an object in a transaction of another connection, to keep the result that the application asks for.
// That one must not wait for a migration, which may be waiting for this one: the server would see no deadlock.
func (p *pins) openBeside(ctx context.Context, o object) (locked bool, err error) {
	p.mu.Lock()
	conn := p.beside
	p.mu.Unlock()
	if conn == nil {
		if conn, err = p.store.lockers.Conn(ctx); err != nil {
			return false, err
		}
		err = exec(ctx, conn, `START TRANSACTION`)
		p.mu.Lock()
		if err == nil && p.closed {
			err = ErrEnded
		} else if err == nil {
			p.beside = conn
		}
		p.mu.Unlock()
		if err != nil {
			retire(conn)
			return false, err
		}
	}
	return o.open(ctx, conn, impatiently)
}

// close comes after the application's last statement, which has its own locks by then. It does not wait for the server.
func (p *pins) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed = true; p.beside != nil {
		go retire(p.beside)
	}
}

func quoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }
