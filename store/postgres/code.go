package postgres

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/singleflight"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// codeLife is how long a reading of the catalog is used. To read it for each part could take longer than all the rest of that.
const codeLife = time.Second

// code is what the store knows of a database's routines, views, policies and triggers. It makes the store take more
// care at one of the application's commits. What it lacks is left until the vote, as it would be in any one
// transaction. It spares a vote some care only as caches.go allows.
type code struct {
	version string
	read    time.Time // just before that was

	texts map[string]string // all that each name stands for or leads to, with the transactions that wrote it

	deferring    bool // some trigger of the application's can wait for the commit
	constraining bool // some routine has SET CONSTRAINTS
	readsBuilt   bool // some code reads a setting whose name it builds

	watched     []string        // the settings that change what a statement does, and those that the code names
	readWatched string          // a query for their values
	settable    map[string]bool // has each of the server's own settings, and says whether work may put it back

	watchesUnlisted bool // some of those that are watched are not settable

	// These report whether some SQL names code that leads to a local setting, to one whose name is built, to one for the session,
	// and to code that cannot be read.
	reachesSetter, reachesBuilder, reachesSession, reachesUnread func(sql string) bool
	// reachesLasting is the same test for code that has another command for the session.
	reachesLasting func(sql string) bool
	// reachesLateRole is the same for a table with a trigger that may take a role after the vote has checked that.
	reachesLateRole func(sql string) bool
	// reachesAdvisory is the same test for code that names an advisory lock.
	reachesAdvisory func(sql string) bool
	// reachesBuiltReader is the same for code that reads a setting whose name it builds.
	reachesBuiltReader func(sql string) bool
	// reachesLocal has the same test for each setting that the code may make locally.
	reachesLocal map[string]func(sql string) bool

	effects *effects
	names   string        // their version
	judged  time.Time     // just before both versions were last read, which is only done for sessions that need it
	took    time.Duration // to read them
	told    bool          // no session can still have code that had gone by then
}

const (
	// codeVersion changes with any of the code.
	codeVersion = `SELECT count(*) || ' ' || coalesce(sum(xmin::text::bigint), 0) FROM (SELECT xmin FROM pg_catalog.pg_proc WHERE oid >= 16384
		UNION ALL SELECT xmin FROM pg_catalog.pg_rewrite WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_catalog.pg_policy
		UNION ALL SELECT xmin FROM pg_catalog.pg_attrdef UNION ALL SELECT xmin FROM pg_catalog.pg_trigger WHERE NOT tgisinternal
		UNION ALL SELECT xmin FROM pg_catalog.pg_constraint WHERE oid >= 16384 AND contype IN ('c', 'f') UNION ALL SELECT xmin FROM pg_catalog.pg_inherits
		UNION ALL SELECT xmin FROM pg_catalog.pg_operator WHERE oid >= 16384 UNION ALL SELECT xmin FROM pg_catalog.pg_cast WHERE oid >= 16384) AS code`

	// namesVersion changes with the rest of what effects depend on: the names of tables, their indexes, and domains.
	namesVersion = `SELECT count(*) || ' ' || coalesce(sum(xmin::text::bigint), 0) FROM (
		SELECT xmin FROM pg_catalog.pg_class WHERE oid >= 16384 AND relpersistence <> 't'
		UNION ALL SELECT xmin FROM pg_catalog.pg_type WHERE oid >= 16384 AND typtype = 'd') AS names`

	// Only pg_depend has an index that finds the constraint triggers.
	isDeferring = `EXISTS (SELECT FROM pg_catalog.pg_depend WHERE refclassid = 'pg_catalog.pg_trigger'::regclass AND classid = 'pg_catalog.pg_constraint'::regclass
		AND (SELECT tgdeferrable AND tgname <> 'keelwright_guard' FROM pg_catalog.pg_trigger WHERE oid = refobjid))`

	// readDeferred has each table with such a trigger, and that one's routine.
	readDeferred = `SELECT lower(relname), lower(proname) FROM pg_catalog.pg_trigger JOIN pg_catalog.pg_class c ON c.oid = tgrelid
		JOIN pg_catalog.pg_proc p ON p.oid = tgfoid WHERE tgdeferrable AND NOT tgisinternal AND tgname <> 'keelwright_guard'`

	// changesMeaning picks the rows of pg_settings that change what a statement does.
	changesMeaning = `name !~ 'timeout$|^client_min_messages$|^transaction_|^plpgsql[.]'
		AND (category ~ '^(Client Connection Defaults|Version and Platform)' OR name LIKE '%.%' AND context = 'user')`

	// readSettings leaves alone those that the store itself makes for the length of the work.
	readSettings = `SELECT lower(name), name !~ '^idle_in_transaction|transaction_read_only|^transaction_(isolation|deferrable)|^client_min_messages$|^trace_notify$'
			AND (context = 'user' OR name = 'session_replication_role' AND current_setting('is_superuser')::bool), ` + changesMeaning + `
		FROM pg_catalog.pg_settings`

	// readCode has the name by which a statement reaches each piece of code, its text, its tree if that uses a setting, and who wrote it.
	// The server would wait for a lock on an expression's tables to print it, so the tree is read as it is stored.
	// A routine in another language stands as an EXECUTE, unless it is declared to change nothing.
	readCode = `SELECT lower(name), text, CASE WHEN tree ~ ':funcid (207[78]|3294) ' THEN tree ELSE '' END, writer::text FROM (
		SELECT proname, prosrc || CASE WHEN provolatile = 'v' AND lanname NOT IN ('sql', 'plpgsql') THEN E'\n;EXECUTE' ELSE '' END, concat(proargdefaults, prosqlbody), p.xmin
			FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = prolang WHERE p.oid >= 16384 AND proname !~ '^keelwright_'
		UNION ALL SELECT relname, concat(proname), concat(tree), writer FROM (
			SELECT ev_class, 0::oid, concat(ev_qual, ev_action), xmin FROM pg_catalog.pg_rewrite WHERE oid >= 16384
			UNION ALL SELECT polrelid, 0::oid, concat(polqual, polwithcheck), xmin FROM pg_catalog.pg_policy
			UNION ALL SELECT adrelid, 0::oid, adbin::text, xmin FROM pg_catalog.pg_attrdef
			UNION ALL SELECT tgrelid, tgfoid, tgqual::text, xmin FROM pg_catalog.pg_trigger WHERE NOT tgisinternal AND tgname !~ '^keelwright_'
		) AS attached (relation, routine, tree, writer) JOIN pg_catalog.pg_class c ON c.oid = relation LEFT JOIN pg_catalog.pg_proc p ON p.oid = routine
	) AS code (name, text, tree, writer) ORDER BY 1, 4, 2, 3`

	// readLinks has the routines and tables that each name leads to with no text: by a view, a default, a policy, a
	// check, an index, a cascade or a partition. The name is empty for an operator, a cast or a domain, which any
	// statement may use.
	readLinks = `SELECT DISTINCT lower(coalesce(owner.relname, caller.proname, '')), lower(coalesce(callee.proname, used.relname)) FROM (
		SELECT CASE classid
			WHEN 'pg_catalog.pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_catalog.pg_rewrite WHERE oid = objid)
			WHEN 'pg_catalog.pg_policy'::regclass THEN (SELECT polrelid FROM pg_catalog.pg_policy WHERE oid = objid)
			WHEN 'pg_catalog.pg_attrdef'::regclass THEN (SELECT adrelid FROM pg_catalog.pg_attrdef WHERE oid = objid)
			WHEN 'pg_catalog.pg_trigger'::regclass THEN (SELECT tgrelid FROM pg_catalog.pg_trigger WHERE oid = objid)
			WHEN 'pg_catalog.pg_class'::regclass
				THEN coalesce((SELECT indrelid FROM pg_catalog.pg_index WHERE indexrelid = objid), objid)
			WHEN 'pg_catalog.pg_constraint'::regclass THEN (SELECT conrelid FROM pg_catalog.pg_constraint WHERE oid = objid) END,
			CASE classid WHEN 'pg_catalog.pg_proc'::regclass THEN objid END,
			CASE refclassid WHEN 'pg_catalog.pg_class'::regclass THEN refobjid END, CASE refclassid WHEN 'pg_catalog.pg_proc'::regclass THEN refobjid END
		FROM pg_catalog.pg_depend WHERE refobjid >= 16384 AND (
			refclassid = 'pg_catalog.pg_class'::regclass AND classid = ANY ('{pg_catalog.pg_rewrite, pg_catalog.pg_policy, pg_catalog.pg_proc}'::regclass[])
			OR refclassid = 'pg_catalog.pg_proc'::regclass AND (classid = ANY ('{pg_catalog.pg_rewrite, pg_catalog.pg_policy, pg_catalog.pg_proc, pg_catalog.pg_attrdef,
					pg_catalog.pg_trigger, pg_catalog.pg_constraint, pg_catalog.pg_operator, pg_catalog.pg_cast,
					pg_catalog.pg_class}'::regclass[])
				OR classid = 'pg_catalog.pg_type'::regclass AND objid IN (SELECT oid FROM pg_catalog.pg_type WHERE typtype = 'd')))
		UNION ALL SELECT confrelid, NULL, conrelid, NULL FROM pg_catalog.pg_constraint WHERE contype = 'f' AND (confdeltype NOT IN ('a', 'r') OR confupdtype NOT IN ('a', 'r'))
		UNION ALL SELECT inhparent, NULL, inhrelid, NULL FROM pg_catalog.pg_inherits
	) AS link (from_table, from_routine, to_table, to_routine)
	LEFT JOIN pg_catalog.pg_class owner ON owner.oid = from_table LEFT JOIN pg_catalog.pg_proc caller ON caller.oid = from_routine
	LEFT JOIN pg_catalog.pg_class used ON used.oid = to_table LEFT JOIN pg_catalog.pg_proc callee ON callee.oid = to_routine
	WHERE coalesce(callee.proname, used.relname) !~ '^keelwright_' ORDER BY 1, 2`
)

// A codeReader keeps a recent reading.
type codeReader struct {
	latest  atomic.Pointer[code]
	reading singleflight.Group
	missed  atomic.Int64 // parts whose sessions were newer than the reading, since it was judged
}

// code returns a reading that is younger than codeLife. A busy store does not wait for one.
func (s *Store) code(ctx context.Context) (*code, error) {
	known := s.codes.latest.Load()
	if known != nil && time.Since(known.read) < codeLife/2 {
		return known, nil
	}
	if known != nil && time.Since(known.read) < codeLife {
		s.beginReading()
		return known, nil
	}
	return s.codeSince(ctx, time.Now().Add(-codeLife))
}

// codeFor returns the latest reading, if any, without waiting. It may begin another if that is too old for a session.
func (s *Store) codeFor(session *caches) *code {
	known := s.codes.latest.Load()
	if known == nil {
		s.beginReading()
	} else if !known.covers(session) && !session.isShared {
		if s.codes.missed.Add(1); s.codes.needsJudging(known) {
			s.beginReading()
		}
	}
	return known
}

// needsJudging reports whether enough parts have done without the thin path, for long enough, to be worth a reading.
// Sessions that keep loading code thus get one for every eight parts at most, for 2% of the time, or two a second.
func (r *codeReader) needsJudging(known *code) bool {
	missed, age := r.missed.Load(), time.Since(known.judged)
	return missed > 0 && age >= codeLife/2 || missed >= 8 && age >= max(50*known.took, 50*time.Millisecond)
}

// codeSince returns a reading that began after some time. All who wait share it, so a store has at most one under way.
func (s *Store) codeSince(ctx context.Context, since time.Time) (*code, error) {
	for {
		select {
		case result := <-s.beginReading():
			if c := result.Val.(*code); result.Err != nil || !c.read.Before(since) {
				return c, result.Err
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *Store) beginReading() <-chan singleflight.Result {
	return s.codes.reading.DoChan("", func() (any, error) { return s.readCode() })
}

// changedFor reports whether any of some statements leads to code that an earlier reading had otherwise, or lacked.
func (c *code) changedFor(statements []string, earlier *code) bool {
	if c.version == earlier.version {
		return false
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(c.texts)), maps.Keys(earlier.texts))
	changed := slices.DeleteFunc(names, func(name string) bool { return c.texts[name] == earlier.texts[name] })
	return slices.ContainsFunc(statements, reaches(changed, c.texts))
}

func (s *Store) readCode() (*code, error) {
	ctx, cancel := s.watch.Bound(context.Background())
	defer cancel()
	conn, release := s.spare(ctx)
	defer release()
	c := &code{read: time.Now(), settable: map[string]bool{"role": true, "session_authorization": true}}
	if err := conn.QueryRow(ctx, codeVersion).Scan(&c.version); err != nil {
		return nil, err
	}
	known := s.codes.latest.Load()
	isSame := known != nil && known.version == c.version
	if isSame && !s.codes.needsJudging(known) {
		c.names, c.judged, c.took = known.names, known.judged, known.took
	} else {
		s.codes.missed.Store(0)
		if err := conn.QueryRow(ctx, namesVersion).Scan(&c.names); err != nil {
			return nil, err
		}
		c.judged, c.took = c.read, time.Since(c.read)
	}
	if isSame && known.names == c.names {
		same := *known
		same.read, same.judged, same.took = c.read, c.judged, c.took
		return s.keepReading(ctx, conn, &same)
	}

	var b pgx.Batch
	var name, text, tree, writer string
	var isSettable, matters bool
	var setters, builders, forSession, lasting, unread, advisory, builtReaders []string
	texts, localSetters := map[string]string{}, map[string][]string{}
	byEffect := map[effect][]string{}
	c.watched = []string{"session_authorization", "role"} // in this order, since the first resets the second
	b.Queue(`SELECT ` + isDeferring).QueryRow(func(row pgx.Row) error { return row.Scan(&c.deferring) })
	eachRow(b.Queue(readSettings), []any{&name, &isSettable, &matters}, func() error {
		if c.settable[name] = isSettable; matters {
			c.watched = append(c.watched, c.unseen(c.watched, []string{name})...)
		}
		return nil
	})
	eachRow(b.Queue(readCode), []any{&name, &text, &tree, &writer}, func() error {
		itsEffect := effectOfText(text)
		byEffect[itsEffect] = append(byEffect[itsEffect], name)
		text += "\n;" + settingCallsIn(tree)
		if setsLocally(text) {
			setters = append(setters, name)
		}
		if sqlwork.Mentions(text, "advisory") {
			advisory = append(advisory, name)
		}
		if s.pooler != nil && outlastsTransaction(sqlwork.Postgres.Scan(text)) {
			lasting = append(lasting, name)
		}
		if buildsSQL(text) {
			unread = append(unread, name)
		}
		names, builds := settingsIn(text, nil)
		if sqlwork.Mentions(text, "set") && c.showsSession(sqlwork.Postgres.Scan(text), false, false) {
			forSession = append(forSession, name)
		} else {
			for _, setting := range withLocal(nil, text, names) {
				localSetters[setting] = append(localSetters[setting], name)
			}
		}
		if c.watched = append(c.watched, c.unseen(c.watched, names)...); builds {
			builders = append(builders, name)
		}
		if readsBuiltName(text, nil) {
			c.readsBuilt, builtReaders = true, append(builtReaders, name)
		}
		c.constraining = c.constraining || setsConstraints(text)
		texts[name] += " " + text + " " + writer
		return nil
	})
	var locks bool
	eachRow(b.Queue(readStoredEffects), []any{&name, &locks}, func() error {
		if byEffect[maySet] = append(byEffect[maySet], name); locks {
			byEffect[mayLock] = append(byEffect[mayLock], name)
		}
		return nil
	})
	links := map[string][]string{}
	eachRow(b.Queue(readLinks), []any{&name, &text}, func() error {
		links[name] = append(links[name], text)
		return nil
	})
	deferred := map[string]string{} // the routines, by table
	if s.pooler != nil && !s.isSuperuser {
		eachRow(b.Queue(readDeferred), []any{&name, &text}, func() error {
			deferred[name] += " " + text
			return nil
		})
	}
	if err := conn.SendBatch(ctx, &b).Close(); err != nil {
		return nil, err
	}
	// The server does not list a setting that only a superuser may read, so one of an extension's looks like a custom one.
	c.watched = slices.DeleteFunc(c.watched, func(name string) bool {
		return !c.settable[name] && sqlState(conn.QueryRow(ctx, `SELECT pg_catalog.current_setting($1, true)`, name).Scan(nil)) == noPrivilege
	})
	c.watchesUnlisted = slices.ContainsFunc(c.watched, func(name string) bool { return !c.settable[name] })
	c.reachesBuilder = reaches(builders, texts)
	for name, targets := range links {
		texts[name] += " " + strings.Join(targets, " ")
	}
	c.reachesSetter, c.reachesSession, c.reachesUnread = reaches(setters, texts), reaches(forSession, texts), reaches(unread, texts)
	c.reachesAdvisory, c.reachesBuiltReader = reaches(advisory, texts), reaches(builtReaders, texts)
	c.reachesLasting = reaches(lasting, texts)
	takesRole := reaches(localSetters["role"], texts)
	maps.DeleteFunc(deferred, func(_, routines string) bool { return !takesRole(routines) })
	c.reachesLateRole = reaches(slices.Collect(maps.Keys(deferred)), texts)
	c.effects = newEffects(byEffect, texts)
	c.reachesLocal = map[string]func(string) bool{}
	for setting, names := range localSetters {
		test := sync.OnceValue(func() func(string) bool { return reaches(names, texts) }) // most are never needed
		c.reachesLocal[setting] = func(sql string) bool { return test()(sql) }
	}
	c.texts, c.readWatched = texts, valuesOf(c.watched)
	return s.keepReading(ctx, conn, c)
}

// keepReading comes after all of a reading's queries.
func (s *Store) keepReading(ctx context.Context, conn querier, c *code) (_ *code, err error) {
	if c.judged.Equal(c.read) && s.pooler == nil {
		if c.told, err = sessionsAreTold(ctx, conn); err != nil {
			return nil, err
		}
	}
	s.codes.latest.Store(c)
	return c, nil
}

var setsConstraints = regexp.MustCompile(`(?is)\bset` + comment + `+constraints\b`).MatchString

// unseen returns those names that are not in a list, and are settings that work may put back.
func (c *code) unseen(list, names []string) []string {
	return slices.DeleteFunc(names, func(name string) bool {
		isSettable, isServers := c.settable[name]
		isCustom := !isServers && strings.Contains(name, ".") && !strings.HasPrefix(name, "keelwright.")
		return !isSettable && !isCustom || slices.Contains(list, name)
	})
}

// reaches returns a test for some names, and for those whose texts lead to them. A name of several words is known by each,
// and the empty name stands for every statement.
func reaches(names []string, texts map[string]string) (test func(sql string) bool) {
	known, unreached := map[string]bool{}, maps.Clone(texts)
	test = func(sql string) bool {
		return len(known) > 0 && slices.ContainsFunc(wordsOf(sql), func(word string) bool { return known[word] })
	}
	for len(names) > 0 {
		for _, name := range names {
			if name == "" {
				return func(string) bool { return true }
			}
			delete(unreached, name)
			for _, word := range wordsOf(name) {
				known[word] = true
			}
		}
		names = slices.DeleteFunc(slices.Collect(maps.Keys(unreached)), func(name string) bool { return !test(unreached[name]) })
	}
	return test
}

func wordsOf(sql string) []string {
	return strings.FieldsFunc(strings.ToLower(sql), func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// storedCall matches a call of set_config, which is 2078, or of current_setting, with the bytes of its first argument if that is a constant.
var storedCall = regexp.MustCompile(`:funcid (207[78]|3294) [^{]*(?:\{CONST [^}[]*\[([^]]*))?`)

// settingCallsIn gives the calls in a stored tree as SQL.
func settingCallsIn(tree string) (sql string) {
	const header = 4 // a string's first bytes are its length
	for _, at := range storedCall.FindAllStringIndex(tree, -1) {
		match := storedCall.FindStringSubmatch(tree[at[0]:at[1]])
		var name []byte
		for _, number := range strings.Fields(match[2]) {
			n, _ := strconv.Atoi(number) // the server wrote it
			name = append(name, byte(n))
		}
		function := "current_setting"
		if match[1] == "2078" {
			function = "set_config"
		}
		sql += function + "('" + string(name[min(header, len(name)):]) + "', " + strconv.FormatBool(storedTrue.MatchString(restOfNode(tree[at[0]:]))) + ") "
	}
	return sql
}

// storedTrue matches the end of a call whose last argument is the constant true.
var storedTrue = regexp.MustCompile(`:constvalue 1 \[ 1[ 0]*\]\}\) :location -?\d+$`)

// restOfNode cuts a tree where the node that it begins in ends.
func restOfNode(tree string) string {
	for depth, i := 1, 0; i < len(tree); i++ {
		switch tree[i] {
		case '\\':
			i++
		case '{':
			depth++
		case '}':
			if depth--; depth == 0 {
				return tree[:i]
			}
		}
	}
	return tree
}
