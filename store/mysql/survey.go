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
	"sync/atomic"
	"time"
)

// A survey is what the store knows of the server's tables and stored code. It covers every database, since a trigger or a cascade
// can reach any. [Open] makes the first. Each transaction asks the server whether the last one is current at its vote, when its
// locks keep migrations from all that it has used. So the catalog is read only after a migration.
type survey struct {
	version version
	running map[string]string // see noteRunning
	partial bool              // a migration had locked some table

	unfit   error             // why no part may be prepared
	risk    error             // likewise, but it does not stop [Open]; see errCrashRisk
	fragile map[string]string // by quoted name, the tables that a prepared transaction would spoil, and how
	code    code
	stamp   string // see stampedTables

	anothers error // why a statement that runsAsAnother is refused

	hasLongFormat, isUntested bool // which is then its risk

	judged      sync.Map // see judge
	judgedBytes atomic.Int64
}

// refusal is the answer to all new work, or nil.
func (s *survey) refusal() error { return errors.Join(s.unfit, s.risk) }

// CheckFit returns why the store takes no new work, or nil. A service reports that to `keelwright status`.
func (s *Store) CheckFit(ctx context.Context) error {
	last := s.surveyed.Load()
	if last.refusal() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fitnessWait)
	defer cancel()
	if current, err := s.resurvey(ctx); err == nil { // with no work, nothing else would notice that the server has been mended
		last = current
	}
	return last.refusal()
}

// fitnessWait is short, since the outcomes of a dead replica's parts wait meanwhile. The survey goes on.
const fitnessWait = 100 * time.Millisecond

// A version changes when a statement begins that could change a survey, and when a setting does.
type version struct {
	life       string // see serverLife
	settings   string
	migrations int64
	promotions int64 // see promotionCounters
}

const migrationCounters = `'COM_CREATE_TABLE', 'COM_ALTER_TABLE', 'COM_RENAME_TABLE', 'COM_DROP_TABLE', 'COM_TRUNCATE',
		'COM_CREATE_INDEX', 'COM_DROP_INDEX',
		'COM_CREATE_VIEW', 'COM_DROP_VIEW', 'COM_CREATE_DB', 'COM_DROP_DB', 'COM_CREATE_TRIGGER', 'COM_DROP_TRIGGER',
		'COM_CREATE_PROCEDURE', 'COM_DROP_PROCEDURE', 'COM_CREATE_FUNCTION', 'COM_DROP_FUNCTION', 'COM_CREATE_PACKAGE_BODY', 'COM_DROP_PACKAGE_BODY',
		'COM_DROP_PACKAGE', 'COM_GRANT', 'COM_GRANT_ROLE', 'COM_REVOKE', 'COM_REVOKE_ROLE', 'COM_REVOKE_ALL',
		'COM_GRANT_ROLES', 'COM_REVOKE_ROLES', 'COM_IMPORT', 'COM_CHANGE_REPL_FILTER', 'COM_ALTER_INSTANCE'`

// A reading is what the server says of a survey.
type reading struct {
	version
	server
	sameStages bool
}

// steps make one. To count the migrations is the dear part.
func (r *reading) steps(on *session, of *survey) []step {
	f, stages := on.store.flavor, "TRUE"
	for id, stage := range of.running {
		stages += fmt.Sprintf(` AND EXISTS (SELECT 1 FROM information_schema.processlist WHERE %s = %s AND %s = X'%x')`, f.queryID, id, processStage, stage)
	}
	var name string
	var count int64
	return []step{
		ask(`SELECT `+serverLife+`, CAST(CONCAT_WS(' ', `+f.surveyedSettings+`, `+on.semiSync.enabled()+` + 0) AS BINARY) AS settings, `+stages+`, `+r.column(on, f.filterSetting),
			&r.life, &r.settings, &r.sameStages, &r.server),
		{text: `SHOW GLOBAL STATUS WHERE variable_name IN (` + migrationCounters + `, ` + promotionCounters + `)`, columns: []any{&name, &count}, each: func() {
			if strings.Contains(promotionCounters, `'`+strings.ToUpper(name)+`'`) {
				r.promotions += count
			} else {
				r.migrations += count
			}
		}},
	}
}

func (r *reading) confirms(s *survey) bool {
	return !s.partial && r.sameStages && r.version == s.version
}

// surveyLimit is far above the limit of other calls, since a server may have very many tables.
const surveyLimit = 2 * time.Minute

// resurvey returns a survey that began after it was called. That goes on if the caller gives up, or a slow one would never finish.
func (s *Store) resurvey(ctx context.Context) (*survey, error) {
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	return s.surveying.ask(ctx, struct{}{})
}

func (s *Store) surveyAgain([]struct{}) (*survey, error) {
	ctx, cancel := s.watch.BoundTo(context.Background(), surveyLimit)
	defer cancel()
	return s.survey(ctx, s.surveyed.Load())
}

// survey reads the version first. A migration that has begun by then is either over or among those running, and a later one changes the version.
func (s *Store) survey(ctx context.Context, last *survey) (*survey, error) {
	conn, err := s.outcomes.Conn(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	session, err := sessionOf(conn)
	if err != nil {
		return nil, err
	}
	r := surveyor{ctx: ctx, conn: conn, session: session, flavor: s.flavor, survey: &survey{running: map[string]string{}, fragile: map[string]string{}}}
	var now reading
	if err := s.flavor.together(ctx, conn, nil, now.steps(session, r.survey)...); err != nil && !isLacking(err) {
		return nil, err
	}
	if now.pluginHasCome {
		return nil, session.notePluginChange()
	}
	r.version = now.version
	r.read(`SELECT DATABASE(), CURRENT_USER()`, []any{&r.database, &r.user}, func() {})
	r.noteRunning(last, s.busyLock("id"))
	r.code = code{database: r.database, objects: map[string][]*object{}}
	// No question that another release might not understand may keep the store from finishing the parts that it holds.
	if r.risk = r.checkRelease(); r.risk == nil {
		r.examine(s, last)
	} else if r.isUntested = true; !r.hasTables() {
		r.problems, r.risk = []error{r.risk}, nil
	}
	r.stamp = r.readStamp()
	if r.unfit = errors.Join(r.problems...); r.err != nil {
		return nil, r.err
	}
	if now.readOnly {
		s.leave(conn)
	}
	s.anchor.NoteStamp(&s.stamp, r.stamp)
	s.surveyed.Store(r.survey)
	return r.survey, nil
}

// examine finds what keeps parts from being prepared, and reads the stored code.
func (r *surveyor) examine(s *Store, last *survey) {
	r.checkRequirements()
	r.findAnothersCode(last)
	if s.surveyed.Load() == nil {
		r.checkMayUseTables()
		r.checkMayKeepFormat()
		r.checkMayUpgrade()
	}
	r.findUnguarded(s.guards(""))
	r.checkEngines()
	if r.holds(neverSyncs) {
		r.refuse("the server does not sync its files, so a power cut could lose a vote"+restart, "innodb_flush_method = O_DIRECT")
	}
	if r.holds(r.session.semiSync.enabled()) {
		r.checkKeys()
	}
	if r.holds(s.flavor.filterTable) {
		r.problems = append(r.problems, s.flavor.check(server{filtered: true}))
	}
	if seen := s.longFormat.Load(); seen != nil {
		r.risk, r.hasLongFormat = seen.refusal, true
	}
	r.checkLocksShow()
	r.readCode()
}

const neverSyncs = `@@innodb_flush_method IN ('nosync', 'littlesync')`

// A surveyor makes one. After an error it reads no more.
type surveyor struct {
	*survey
	flavor  *flavor
	ctx     context.Context
	conn    *sql.Conn
	session *session
	err     error

	database, user string
	grants         []string // the rows of SHOW GRANTS, which unlike information_schema has those of the user's role
	problems       []error
}

// read does not wait for a migration of a table, which may be waiting for a held part. The server then leaves that table out
// of information_schema. A privilege or a plugin that is missing is for checkRequirements to report.
func (r *surveyor) read(query string, columns []any, each func()) {
	if r.err != nil {
		return
	}
	if strings.Contains(query, "information_schema") {
		query = r.flavor.impatiently(query)
	}
	err := read(r.ctx, r.conn, clean, query, columns, each)
	if isLacking(err) {
		return
	}
	if r.err = err; err == nil && !r.partial {
		r.partial, r.err = hasWarning(r.ctx, r.conn, lockWaitTimeout)
	}
}

// processStage changes when a migration has taken effect, which is before it lets go of its table and so before it leaves the list.
// It has the text too, since MySQL gives a statement no id by which to tell it from its session's next.
const processStage = `CAST(CONCAT_WS(' ', command, state, SHA2(info, 256)) AS BINARY)`

// noteRunning finds the statements that may be migrations which the version has counted, and the stage that each is at.
// The survey is current only while they all stay there. A plain query or write is no migration, and nor is any statement of a part.
func (r *surveyor) noteRunning(last *survey, busyLock string) {
	var id, stage, text string
	r.read(`SELECT `+r.flavor.queryID+`, `+processStage+`, COALESCE(LEFT(info, 1000), '') FROM information_schema.processlist
		WHERE (command IN ('Query', 'Execute') OR info IS NOT NULL) AND id <> CONNECTION_ID() AND IS_FREE_LOCK(`+busyLock+`)`, []any{&id, &stage, &text}, func() {
		_, wasRunning := last.running[id]
		verb := verbOf(text)
		if (r.version != last.version || wasRunning) && verb != "show" && !slices.Contains(singleVerbs, verb) {
			r.running[id] = stage
		}
	})
}

// succeeds reports whether the store's user may run a query, and it finds a row.
func (r *surveyor) succeeds(query string) (found bool) {
	r.read(query, []any{new(any)}, func() { found = true })
	return found
}

func (r *surveyor) holds(condition string) bool {
	return r.succeeds(`SELECT 1 FROM DUAL WHERE ` + condition)
}

func (r *surveyor) isAllowed(statement string) bool {
	err := exec(r.ctx, r.conn, statement)
	if r.err == nil && !isLacking(err) {
		r.err = err
	}
	return err == nil
}

func (r *surveyor) refuse(problem string, fixes ...string) {
	r.problems = append(r.problems, needs(problem, fixes...))
}

func (r *surveyor) grant(privilege string) string {
	at := strings.LastIndex(r.user, "@")
	return fmt.Sprintf("GRANT %s TO %s@%s;", privilege, quoteName(r.user[:max(at, 0)]), quoteName(r.user[at+1:]))
}

// checkRequirements asks for what the survey needs, since the server leaves out in silence what a user may not see. REFERENCES shows
// a table and none of its rows. PROCESS shows that a migration is still running.
func (r *surveyor) checkRequirements() {
	var grant string
	r.read(`SHOW GRANTS`, []any{&grant}, func() { r.grants = append(r.grants, grant) })
	var missing []string
	// A session keeps the global privileges that it began with, whatever has been granted since.
	if !r.may("REFERENCES", "") || !r.succeeds(`SELECT 1 FROM information_schema.columns
		WHERE table_schema = 'mysql' AND table_name = 'db' AND privileges LIKE '%references%' LIMIT 1`) {
		missing = append(missing, r.grant("REFERENCES ON *.*"))
	}
	if !r.may("TRIGGER", r.database) {
		missing = append(missing, r.grant("TRIGGER ON "+quoteName(r.database)+".*"))
	}
	for _, privilege := range r.flavor.require(r) {
		missing = append(missing, r.grant(privilege))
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
		revoked, from, _ := strings.Cut(grant, " ON ") // MySQL's exception to a grant on all of the server
		if strings.HasPrefix(revoked, "REVOKE ") && strings.Contains(revoked, privilege) && (database == "" || strings.HasPrefix(from, quoteName(database)+".")) {
			return false
		}
	}
	for _, grant := range r.grants {
		row := grantRow.FindStringSubmatch(grant)
		if row == nil {
			continue
		}
		has, pattern, grantee := row[1] == "ALL PRIVILEGES" || slices.Contains(strings.Split(strings.ReplaceAll(row[1], ", ", ","), ","), privilege), row[2], row[3]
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
