package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// A survey is what the store knows of the server's tables and stored code. It covers every database, since a trigger or a cascade
// can reach any. [Open] makes the first. Each transaction asks the server whether the last one is current, as it begins and again at
// its vote, when its locks keep migrations from all that it has used. So the catalog is read only after a migration.
type survey struct {
	began   time.Time
	version string            // see surveyVersion
	running map[string]string // see noteRunning
	partial bool              // a migration had locked some table

	unfit   error             // why no part may be prepared
	fragile map[string]string // by quoted name, the tables that a prepared transaction would spoil, and how
	code    code
}

// surveyVersion changes when a statement begins that could change a survey, and when a setting does.
const surveyVersion = `CAST(CONCAT_WS(' ', ` + serverLife + `, @@global.enforce_storage_engine, @@rpl_semi_sync_master_enabled,
	(SELECT SUM(variable_value) FROM information_schema.global_status WHERE variable_name IN (` + migrationCounters + `))) AS BINARY)`

// isCurrent is a condition in SQL.
func (s *survey) isCurrent() string {
	condition := fmt.Sprintf(`(%t AND %s = X'%x'`, !s.partial, surveyVersion, s.version)
	for id, stage := range s.running {
		condition += fmt.Sprintf(` AND EXISTS (SELECT 1 FROM information_schema.processlist WHERE query_id = %s AND %s = X'%x')`, id, processStage, stage)
	}
	return condition + `)`
}

// surveyLimit is far above the limit of other calls, since a server may have very many tables.
const surveyLimit = 2 * time.Minute

// surveys lets transactions share one. Its zero value has none.
type surveys struct {
	mu      sync.Mutex
	last    *survey
	pending *pendingSurvey
}

type pendingSurvey struct {
	done chan struct{}
	err  error
}

func (s *surveys) latest() *survey {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

// resurvey returns a survey that began after it was called. That goes on if the caller gives up, or a slow one would never finish.
func (s *Store) resurvey(ctx context.Context) (*survey, error) {
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	for asked := time.Now(); ; {
		last, pending := s.surveySince(asked)
		if pending == nil {
			return last, nil
		}
		select {
		case <-pending.done:
			if pending.err != nil {
				return nil, pending.err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// surveySince returns such a survey, or else the one to wait for.
func (s *Store) surveySince(asked time.Time) (*survey, *pendingSurvey) {
	all := &s.surveys
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.last.began.After(asked) {
		return all.last, nil
	}
	if all.pending == nil {
		pending, last := &pendingSurvey{done: make(chan struct{})}, all.last
		all.pending = pending
		go func() {
			ctx, cancel := s.watch.BoundTo(context.Background(), surveyLimit)
			defer cancel()
			next, err := s.survey(ctx, last)
			all.mu.Lock()
			defer all.mu.Unlock()
			if all.pending, pending.err = nil, err; err == nil {
				all.last = next
			}
			close(pending.done)
		}()
	}
	return nil, all.pending
}

// survey reads the version first. A migration that has begun by then is either over or among those running, and a later one changes the version.
func (s *Store) survey(ctx context.Context, last *survey) (*survey, error) {
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	r := surveyor{ctx: ctx, conn: conn, survey: &survey{began: time.Now(), running: map[string]string{}, fragile: map[string]string{}}}
	var engine sql.NullString
	var replicated bool
	r.read(`SELECT `+surveyVersion+`, DATABASE(), CURRENT_USER(), @@global.enforce_storage_engine, @@rpl_semi_sync_master_enabled`,
		[]any{&r.version, &r.database, &r.user, &engine, &replicated}, func() {})
	r.noteRunning(last, s.busyLock("id"))
	if !strings.EqualFold(engine.String, "InnoDB") {
		r.refuse("the server lets a migration make a table that no abort can undo a write to", setGlobal("enforce_storage_engine = InnoDB"))
	}
	r.checkGrants()
	r.checkEngines()
	if replicated {
		r.checkKeys()
	}
	r.findFragile()
	r.readCode()
	r.unfit = errors.Join(r.problems...)
	return r.survey, r.err
}

// A surveyor makes one. After an error it reads no more.
type surveyor struct {
	*survey
	ctx  context.Context
	conn *sql.Conn
	err  error

	database, user string
	grants         []string // the rows of SHOW GRANTS, which unlike information_schema has those of the user's role
	problems       []error
}

// read does not wait for a migration of a table, which may be waiting for a held part. The server then leaves that table out
// of information_schema. A privilege that is missing is for checkGrants to report.
func (r *surveyor) read(query string, columns []any, each func()) {
	if r.err != nil {
		return
	}
	if strings.Contains(query, "information_schema") {
		query = impatiently + query
	}
	err := read(r.ctx, r.conn, clean, query, columns, each)
	if isDenied(err) {
		return
	}
	if r.err = err; err == nil && !r.partial {
		r.partial, r.err = hasWarning(r.ctx, r.conn, lockWaitTimeout)
	}
}

// processStage changes when a migration has taken effect, which is before it lets go of its table and so before it leaves the list.
const processStage = `CAST(CONCAT_WS(' ', command, state) AS BINARY)`

// noteRunning finds the statements that may be migrations which the version has counted, and the stage that each is at.
// The survey is current only while they all stay there. A plain query or write is no migration, and nor is any statement of a part.
func (r *surveyor) noteRunning(last *survey, busyLock string) {
	var id, stage, text string
	r.read(`SELECT query_id, `+processStage+`, COALESCE(LEFT(info, 1000), '') FROM information_schema.processlist
		WHERE (command IN ('Query', 'Execute') OR info IS NOT NULL) AND id <> CONNECTION_ID() AND IS_FREE_LOCK(`+busyLock+`)`, []any{&id, &stage, &text}, func() {
		_, wasRunning := last.running[id]
		if (r.version != last.version || wasRunning) && !slices.Contains(singleVerbs, verbOf(text)) {
			r.running[id] = stage
		}
	})
}

// succeeds reports whether the store's user may run a query, and it finds a row.
func (r *surveyor) succeeds(query string) (found bool) {
	r.read(query, []any{new(any)}, func() { found = true })
	return found
}

func (r *surveyor) refuse(problem string, fixes ...string) {
	r.problems = append(r.problems, needs(problem, fixes...))
}

func (r *surveyor) grant(privilege string) string {
	at := strings.LastIndex(r.user, "@")
	return fmt.Sprintf("GRANT %s TO %s@%s;", privilege, quoteName(r.user[:max(at, 0)]), quoteName(r.user[at+1:]))
}

// checkGrants requires what the survey needs, since the server leaves out in silence what a user may not see. REFERENCES shows
// a table and none of its rows. PROCESS shows that a migration is still running.
func (r *surveyor) checkGrants() {
	var grant string
	r.read(`SHOW GRANTS`, []any{&grant}, func() { r.grants = append(r.grants, grant) })
	var missing []string
	// A session keeps the global privileges that it began with, whatever has been granted since.
	if !r.may("REFERENCES", "") || !r.succeeds(`SELECT 1 FROM information_schema.columns
		WHERE table_schema = 'mysql' AND table_name = 'db' AND privileges LIKE '%references%' LIMIT 1`) {
		missing = append(missing, r.grant("REFERENCES ON *.*"))
	}
	if !r.succeeds(`SELECT 1 FROM information_schema.innodb_sys_tables LIMIT 1`) {
		missing = append(missing, r.grant("PROCESS ON *.*"))
	}
	if !r.may("TRIGGER", r.database) {
		missing = append(missing, r.grant("TRIGGER ON "+quoteName(r.database)+".*"))
	}
	if !r.succeeds(`SELECT COUNT(body) FROM mysql.proc WHERE FALSE`) {
		missing = append(missing, r.grant("SELECT ON mysql.proc"))
	}
	if missing != nil {
		r.refuse("the service's user cannot see all the tables and stored code that its transactions could reach. Restart the service after these", missing...)
	}
}

var (
	grantRow     = regexp.MustCompile("^GRANT ([A-Z_, ]+) ON (?:\\*|`(.*?)`)\\.\\* TO (\\S+)")
	likeToRegexp = strings.NewReplacer(`\\_`, `_`, `\\%`, `%`, `_`, `.`, `%`, `.*`)
)

// may reports whether the store's user has a privilege on all of a database, or with "" on all of the server. The server heeds
// only one of the grants to a user or a role whose patterns match a database, so all of those must have it.
func (r *surveyor) may(privilege, database string) bool {
	grantees := map[string]bool{}
	for _, grant := range r.grants {
		row := grantRow.FindStringSubmatch(grant)
		if row == nil {
			continue
		}
		has, pattern, grantee := row[1] == "ALL PRIVILEGES" || slices.Contains(strings.Split(row[1], ", "), privilege), row[2], row[3]
		if pattern == "" && has {
			return true
		}
		matches, _ := regexp.MatchString("^"+likeToRegexp.Replace(regexp.QuoteMeta(pattern))+"$", database) // false after an error
		if all, seen := grantees[grantee]; matches && database != "" {
			grantees[grantee] = has && (all || !seen)
		}
	}
	return slices.Contains(slices.Collect(maps.Values(grantees)), true)
}
