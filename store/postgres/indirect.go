package postgres

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// The server cannot show a made-up setting that no text names. So code that may make one, or read one, must be refused however it
// is reached: through an operator, a cast, a default, a constraint, a policy, a name that is filled in, or another schema's table.
// The server's own record of what depends on each routine gives the ways. One that is not known here counts for every statement.

// These are names of code, and tokens, that no SQL has.
const (
	anyStatement = "a cast, a domain or a comparison"
	anyMigration = "an event trigger"
	anyTable     = "a table whose name is filled in"
	anyRoutine   = "a routine whose name is filled in"
	anySchema    = "any schema"

	otherLanguage = "code in another language"
)

const (
	// usesSettings matches a stored expression that calls current_setting, set_config, or query_to_xml and its kind.
	usesSettings = ` ~ ':funcid (207[78]|3294|29[23][0-9]) '`

	// These match a stored expression that locks rows or calls nextval or setval, and one that calls any of [unrefused].
	writesRefused = ` ~ ':hasForUpdate true|:funcid (157[46]|1765) '`
	writesAnyway  = ` ~ ':funcid (3036|357[78]|3089|309[0-6]|957|715|3457|76[47]|3460|955|1004|3172|964) '`

	// storedCode has the expressions that a query can run, and that no routine's text shows.
	storedCode = `SELECT '` + sqlwork.View + `' || lower(relname), relnamespace, tree FROM pg_class JOIN (SELECT ev_class, concat(ev_qual, ev_action) ` + ownRules + `
			UNION ALL SELECT polrelid, polqual::text FROM pg_policy) AS code (rel, tree) ON oid = rel
		UNION ALL SELECT lower(proname), pronamespace, proargdefaults::text ` + ownRoutines

	// ofTables lists what runs when a table is used or written, with its text if that matters. To print the others would lock their tables.
	ofTables = `SELECT 'pg_policy'::regclass, oid, '` + sqlwork.View + `', polrelid, CASE WHEN concat(polqual, polwithcheck)` + usesSettings + `
			THEN concat(pg_get_expr(polqual, polrelid), ' ', pg_get_expr(polwithcheck, polrelid)) END FROM pg_policy
		UNION ALL SELECT 'pg_rewrite'::regclass, oid, '` + sqlwork.View + `', ev_class,
			CASE WHEN concat(ev_qual, ev_action)` + usesSettings + ` THEN substr(pg_get_ruledef(oid), length('CREATE ')) END ` + ownRules + `
		UNION ALL SELECT 'pg_attrdef'::regclass, oid, '` + sqlwork.TriggersOf + `', adrelid,
			CASE WHEN adbin::text` + usesSettings + ` THEN pg_get_expr(adbin, adrelid) END FROM pg_attrdef
		UNION ALL SELECT 'pg_constraint'::regclass, oid, '` + sqlwork.TriggersOf + `', conrelid,
			CASE WHEN conbin::text` + usesSettings + ` THEN pg_get_constraintdef(oid) END FROM pg_constraint WHERE conrelid <> 0 AND contype IN ('c', 'x', 'f')
		UNION ALL SELECT 'pg_trigger'::regclass, oid, '` + sqlwork.TriggersOf + `', tgrelid,
			CASE WHEN tgqual::text` + usesSettings + ` THEN substring(pg_get_triggerdef(oid) FROM ' WHEN (.*) EXECUTE FUNCTION ') END FROM pg_trigger
		UNION ALL SELECT 'pg_class'::regclass, oid, '` + sqlwork.TriggersOf + `', coalesce(indrelid, oid), NULL
			FROM pg_class LEFT JOIN pg_index ON indexrelid = oid WHERE oid >= 16384`

	// IN, BETWEEN, LIKE and the like use these operators, and so does the planner one that is another's opposite.
	unwritten = `oprname ~ '^(=|<|>|<=|>=|<>|!?~~?[*]?)$' OR oprnegate <> 0 OR oprcom NOT IN (0, oid)`

	// readLinks gives the name of some code, its schema, and SQL that stands for what it runs. Where it is trusted C that
	// is reached, nothing is to be learnt. A routine's own text has been read already. PostgreSQL 14 has a row for each
	// of its own routines, which only keeps that from being dropped.
	readLinks = `WITH of_table (classid, objid, kind, rel, own) AS (` + ofTables + `),
		` + unreadExtensions + `, extension_uses AS MATERIALIZED (` + usesOfExtensions + `),
		depend AS NOT MATERIALIZED (SELECT * FROM pg_depend WHERE deptype <> 'p'),
		calls (classid, objid, routine) AS (SELECT classid, objid, refobjid FROM depend WHERE refclassid = 'pg_proc'::regclass
			UNION ALL SELECT classid, objid, oprcode FROM depend JOIN pg_operator o ON refclassid = 'pg_operator'::regclass AND refobjid = o.oid
			UNION ALL SELECT 'pg_operator'::regclass, oid, oprcode FROM pg_operator WHERE oid >= 16384 AND oprcode < 16384),
		uses AS (SELECT classid, objid, routine::regproc || '(_)' AS text FROM calls
				WHERE routine NOT IN (SELECT oid ` + ownRoutines + ` AND probin IS NOT NULL EXCEPT SELECT oid FROM unread)
				AND classid NOT IN ('pg_language'::regclass, 'pg_transform'::regclass) AND (classid, objid) NOT IN (SELECT * FROM of_types)
			UNION ALL SELECT * FROM extension_uses
			UNION ALL SELECT classid, objid, 'from ' || refobjid::regclass FROM pg_depend
				WHERE refclassid = 'pg_class'::regclass AND classid IN ('pg_rewrite'::regclass, 'pg_policy'::regclass) AND objid >= 16384),
		by_table (kind, rel, text) AS (SELECT kind, rel, text FROM of_table JOIN uses USING (classid, objid)
			UNION SELECT kind, rel, own FROM of_table WHERE own IS NOT NULL
			UNION SELECT '` + sqlwork.TriggersOf + `', rel, 'update ' || substr(text, length('from ')) FROM of_table JOIN uses USING (classid, objid)
				WHERE classid = 'pg_rewrite'::regclass AND starts_with(text, 'from ')
			UNION SELECT '` + sqlwork.TriggersOf + `', inhparent, 'update ' || inhrelid::regclass FROM pg_inherits
			UNION SELECT '` + sqlwork.TriggersOf + `', confrelid, 'update ' || conrelid::regclass FROM pg_constraint
				WHERE confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd')),
		links (name, schema, text) AS (SELECT kind || lower(relname), relnamespace, text FROM by_table JOIN pg_class ON oid = rel
			UNION ALL SELECT lower(proname), pronamespace, quote_literal(translate(concat(proconfig), chr(92), '')) ` + ownRoutines + `
			UNION ALL SELECT lower(proname), pronamespace, 'SET LOCAL ' || split_part(clause, '=', 1) || ' TO DEFAULT'
				FROM (SELECT proname, pronamespace, unnest(proconfig) AS clause ` + ownRoutines + `) AS clauses WHERE clause ~* '^(datestyle=.*default|role=none$)'
			UNION ALL SELECT lower(proname), pronamespace, text FROM uses JOIN pg_proc ON classid = 'pg_proc'::regclass AND oid = objid
			UNION ALL SELECT CASE WHEN ` + unwritten + ` THEN '` + anyStatement + `' ELSE '` + operator + `' || oprname END, oprnamespace, text
				FROM uses JOIN pg_operator ON classid = 'pg_operator'::regclass AND oid = objid
			UNION ALL SELECT CASE classid WHEN 'pg_event_trigger'::regclass THEN '` + anyMigration + `' ELSE '` + anyStatement + `' END, 0, text FROM uses
				WHERE classid NOT IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND (classid, objid) NOT IN (SELECT classid, objid FROM of_table)
			UNION ALL SELECT '` + anyStatement + `', 0, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 0 AND conbin::text` + usesSettings + `
			UNION ALL SELECT '` + anyStatement + `', 0, typdefault FROM pg_type WHERE typdefaultbin::text` + usesSettings + `
			UNION ALL SELECT name, schema, CASE WHEN tree` + writesAnyway + ` THEN 'pg_notify(_)' ELSE 'nextval(_)' END
				FROM (` + storedCode + `) AS stored (name, schema, tree) WHERE tree` + writesRefused + ` OR tree` + writesAnyway + `
			UNION ALL ` + extensionLinks + `)
		SELECT DISTINCT name, CASE WHEN nspname <> ALL (current_schemas(true)) THEN lower(nspname) ELSE '' END, coalesce(text, '')
		FROM links LEFT JOIN pg_namespace ON oid = schema`

	// linksVersion has the rows that routinesVersion needs for those. A table's type has its name and schema.
	linksVersion = `SELECT xmin FROM pg_depend WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND objid >= 16384
		UNION ALL SELECT xmin FROM pg_constraint WHERE oid >= 16384 AND (contype = 'c' OR confdeltype IN ('c', 'n', 'd') OR confupdtype IN ('c', 'n', 'd'))
		UNION ALL SELECT xmin FROM pg_inherits UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
		UNION ALL SELECT xmin FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_')
		UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typrelid <> 0 AND NOT pg_is_other_temp_schema(typnamespace)
		UNION ALL ` + extensionsVersion

	operator = "the operator "
)

// links is all the code in the database, and what each piece can reach.
type links struct {
	pieces      map[string][]placed // named as in [sqlwork.Refusals]
	operators   []string
	types       map[string]bool // see extensions.go
	schemas     map[string]bool // of those pieces
	sets, reads bool            // some piece does
	changes     bool            // some piece has any
	swallows    bool            // some piece may
}

// A piece is a statement, a routine, or something that hangs on a table.
type piece struct {
	uses        []string         // names of other pieces, which may not exist
	opens       []string         // schemas that it may name, or put in the path
	sets, reads error            // why it may make, or read, a setting that the store does not know of
	changes     []sqlwork.Change // none for a statement, whose parameters count too

	swallows, writes error // see [findSwallowing] and [findWrite]
}

type placed struct {
	schema string // empty if it is in the search path
	*piece
}

// A link is a row of readLinks.
type link struct{ Name, Schema, Text string }

func queryLinks(ctx context.Context, conn *pgx.Conn) ([]link, error) {
	rows, _ := conn.Query(ctx, readLinks, pgx.QueryExecModeExec) // the rows have the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[link])
}

// findLinks takes the routines' bodies.
func findLinks(all []link, bodies map[string]sqlwork.Tokens) *links {
	var tables, routines piece
	l := &links{pieces: map[string][]placed{anyTable: {{"", &tables}}, anyRoutine: {{"", &routines}}}, schemas: map[string]bool{anySchema: true}, types: map[string]bool{}}
	for _, one := range all {
		if name, ok := strings.CutPrefix(one.Name, aType); ok {
			l.types[name] = true
		}
		if symbol, ok := strings.CutPrefix(one.Name, operator); ok && !slices.Contains(l.operators, symbol) {
			l.operators = append(l.operators, symbol)
		}
	}
	add := func(to link, p *piece) {
		l.pieces[to.Name], l.schemas[to.Schema] = append(l.pieces[to.Name], placed{to.Schema, p}), true
		l.sets, l.reads = l.sets || p.sets != nil, l.reads || p.reads != nil
		l.changes = l.changes || p.changes != nil
		l.swallows = l.swallows || p.swallows != nil
	}
	byText, byName := map[string]*piece{}, map[string]*piece{} // there may be many schemas that are alike
	byText[unreadable] = l.read(sqlwork.Tokens{unreadable}, false)
	for _, one := range all {
		isNew := l.pieces[one.Name] == nil
		if byText[one.Text] == nil {
			byText[one.Text] = l.read(scanCode(one.Text), false)
		}
		add(one, byText[one.Text])
		if strings.HasPrefix(one.Name, sqlwork.View) || strings.HasPrefix(one.Name, sqlwork.TriggersOf) {
			if isNew {
				tables.uses = append(tables.uses, one.Name)
			}
		} else if body, ok := bodies[one.Name]; ok {
			if isNew {
				byName[one.Name], routines.uses = l.read(body, false), append(routines.uses, one.Name)
			}
			add(one, byName[one.Name])
		}
	}
	return l
}

// read makes a piece. The store sees the parameters of a statement, and not those of a routine.
func (l *links) read(t sqlwork.Tokens, isStatement bool) *piece {
	p := &piece{uses: slices.Collect(t.Uses()), swallows: findSwallowing(t), writes: findWrite(t)}
	if !isStatement {
		p.changes = sqlwork.Changes(t)
	}
	if computesName(t, "current_setting", isStatement) {
		p.reads = errUnnamed
	}
	if maySetUnnamed(t, isStatement) {
		p.sets = cmp.Or(judge(t), errSessionSetting)
	}
	for i, token := range t {
		if l.types[token] {
			p.uses = append(p.uses, aType+token)
		}
		if t.At(i-1) == "." && t.At(i-2) != "pg_catalog" && t.At(i+1) == "(" {
			p.uses = append(p.uses, qualified+token)
		}
		if token == "operator" && t.At(i+1) == "(" && t.At(i+2) != "pg_catalog" {
			p.uses = append(p.uses, qualified+operator)
		}
		switch before, after := t.At(i-1), t.At(i+1); {
		case token == anyTable, token == anyRoutine:
			p.uses = append(p.uses, token)
		case token == anySchema, token == "'search_path" && t.At(i-2) == "set_config" && !(strings.HasPrefix(t.At(i+2), "'") && t.At(i+3) == ","),
			token == "'role" && t.At(i-2) == "set_config": // the path may have "$user"
			p.opens = append(p.opens, anySchema)
		case strings.HasPrefix(token, "'"):
			for name := range strings.FieldsFuncSeq(token, func(r rune) bool { return strings.ContainsRune(`'",.={}`, r) }) {
				p.opens = append(p.opens, strings.TrimSpace(name))
			}
		case before == ".": // row.name is another way to write name(row)
			p.uses, p.opens = append(p.uses, token), append(p.opens, token)
		case after == ".", before == "=", before == "to", before == ",", before == "role", before == "authorization":
			p.opens = append(p.opens, token)
		case slices.Contains(migrating, token) && beginsStatement(t, i):
			p.uses = append(p.uses, anyMigration)
		}
	}
	for _, symbol := range l.operators {
		if t.Has(strings.Split(symbol, "")...) {
			p.uses = append(p.uses, operator+symbol)
		}
	}
	slices.Sort(p.uses)
	slices.Sort(p.opens)
	p.uses, p.opens = slices.Compact(p.uses), slices.Compact(p.opens)
	return p
}

var (
	migrating = []string{"create", "alter", "drop", "comment", "grant", "revoke", "refresh", "reindex", "import", "security"}

	// filledIn matches a name in the tokens of built SQL, with what is before and after it.
	filledIn    = regexp.MustCompile(`(\S+) ((?:\S+ \. )?(?:\w+ )?(?:_|% (?:\d+\$|\d+ \$ )?[is]\w*)(?: (?:\. )?(?:_\w*|% (?:\d+\$|\d+ \$ )?[is]\w*)| \. \w+)*)( \()?`)
	beforeTable = []string{"into", "table", "references", "copy", "exists"}
)

// filledNames returns the tokens that say what some code may reach by names that it does not show.
func filledNames(t sqlwork.Tokens) (found sqlwork.Tokens) {
	for i, token := range t {
		if t.At(i+1) != "(" || !runsArgument.MatchString(token) && !readsByName.MatchString(token) {
			continue
		}
		_, end := readArguments(t, i+1)
		for _, argument := range t[i+1 : end] {
			if text, isString := strings.CutPrefix(argument, "'"); isString {
				found = append(append(found, ";"), scanCode(text)...)
			}
		}
		if !runsArgument.MatchString(token) || !strings.HasPrefix(t.At(i+2), "'") || t.At(i+3) == "|" {
			found = append(found, ";", anyTable, anyRoutine, anySchema)
		}
	}
	text := strings.Join(t, " ")
	if !t.Has("execute") || !fillsName.MatchString(text) {
		return found
	}
	found = append(found, ";", anyTable)
	if t.Has("regclass") || t.Has("search_path") {
		found = append(found, anySchema)
	}
	for _, match := range filledIn.FindAllStringSubmatch(text, -1) {
		first, _, _ := strings.Cut(match[2], " ")
		if match[3] != "" && !slices.Contains(beforeTable, match[1]) && !slices.Contains(beforeTable, first) {
			found = append(found, anyRoutine)
		}
		if strings.Contains(match[2], ".") {
			found = append(found, anySchema)
		}
	}
	return found
}

var (
	readsByName = regexp.MustCompile(`^((table|schema|database)_to_xml\w*|connectby|xpath_table)$`)
	fillsName   = regexp.MustCompile(`%[\d$*-]*i|quote_ident|regclass|tg_(name|relname|table_)`)
)

// A path has the schemas outside the store's search path that some session's SQL may reach.
type path map[string]bool

// open adds those of a piece.
func (in path) open(l *links, p *piece) {
	for _, name := range p.opens {
		if l.schemas[name] {
			in[name] = true
		}
	}
}

// check returns the first fault in a statement's reach. A schema stays open, since SET LOCAL outlasts the statement.
func (l *links) check(query string, in path, fault func(*piece) error) error {
	start := l.read(scanCode(query), true)
	start.uses = append(start.uses, anyStatement)
	return l.checkFrom(start, in, fault)
}

func (l *links) checkFrom(start *piece, in path, fault func(*piece) error) error {
	for {
		known, seen := len(in), map[*piece]bool{}
		var visit func(*piece) error
		visit = func(p *piece) error {
			if err := fault(p); err != nil {
				return err
			}
			in.open(l, p)
			for _, name := range p.uses {
				for _, next := range l.pieces[name] {
					if seen[next.piece] || next.schema != "" && !in[next.schema] && !in[anySchema] {
						continue
					}
					seen[next.piece] = true
					if err := visit(next.piece); err != nil {
						return fmt.Errorf("in %s: %w", name, err)
					}
				}
			}
			return nil
		}
		if err := visit(start); err != nil || len(in) == known {
			return err
		}
	}
}
