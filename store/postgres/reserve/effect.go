package reserve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// A declaration can be checked against the database, and turned into an effect.
type declaration interface {
	resolve(ctx context.Context, conn *pgx.Conn) (*effect, error)
}

// An effect is one kind of change that a part can make. The exported fields are for the templates in
// effects.sql, which have its statements.
type effect struct {
	Kind string // picks the templates
	// Name is saved with each held part. It includes whatever gives the arguments their meaning, so that a
	// replica with other declarations cannot misread them.
	Name   string
	params []column // what the handler supplies

	table     *table
	Label     string
	Values    []value   // for the params
	Key       []value   // those that pick out a row
	Column    string    // a counter's, or the one that says a claim is confirmed
	Locks     [][]value // unique keys that no two held parts may share
	Contested bool      // its table has rows that are inserted only on a commit, and so needs those locks
	Doubtful  bool      // but they may not cover every collision

	LockedAgainst string // the names of the effects that contest its table, run together

	Earlier []*effect // the takes, claims and custom effects that are reserved before it
	Later   []*effect // those that change something after it, if it changes something itself
	Rivals  []*effect // the others that claim in its table, or take from its column

	References []reference // what may lead to a row that another part has claimed
	Parents    []parent    // and to one that another part of the batch is only trying
	Adders     []*effect   // all that a foreign key could lead to
	loose      []string    // the foreign keys for which the arguments do not show what a row refers to

	wholeKeys [][]value // the locks that are on every column of a key
	Needs     []*guard  // the guards of its parents
	Pin       *guard    // the guard that keeps the rows of a take or a claim in place
	undoneBy  []string  // the columns that their abort relies on

	event *eventArgs // if it adds one to an outbox

	Custom    *Custom
	signature uint32 // of a custom effect; it is saved after the arguments of each use
}

// These give the templates the effect's table. Table is for inserting, and Rows for finding a row.

func (e *effect) Table() string  { return e.table.sql }
func (e *effect) Rows() string   { return e.table.only }
func (e *effect) Rewrites() bool { return e.table.rewrites }

// KeyNames are the columns of a claim's key.
func (e *effect) KeyNames() []string { return e.undoneBy }

// MayNeedClaim reports whether the store has a claim that the effect's rows could refer to.
func (e *effect) MayNeedClaim() bool {
	return slices.ContainsFunc(e.Adders, func(adder *effect) bool { return adder.Kind == "claim" })
}

// Sensitive reports whether the session's settings could change what a use means.
func (e *effect) Sensitive() bool {
	return e.Custom != nil || slices.ContainsFunc(e.params, func(c column) bool { return !c.plain })
}

// Scope is what the effect's locks are taken in. A table and its partitions share one.
func (e *effect) Scope() string {
	if e.table == nil {
		return e.Label
	}
	return e.table.root
}

func (e *effect) regclass() string { return literal(e.table.sql) + "::regclass" }

// Root is an expression for the table, or for the one that it is a partition of.
func (e *effect) Root() string { return rootOf(e.regclass()) }

// Tree is [treeOf] the table.
func (e *effect) Tree() string { return treeOf(e.regclass()) }

// TreeOf is [treeOf].
func (*effect) TreeOf(oid string) string { return treeOf(oid) }

// Origin is [effect.OriginIn] the table, and RowsOrigin in the table or partition which has the row t.
func (e *effect) Origin() string     { return e.OriginIn(e.regclass()) }
func (e *effect) RowsOrigin() string { return e.OriginIn("t.tableoid") }

// OriginIn is an expression that shows the changes of schema which can replace a row without running its guard. It has six words.
// Two are [originOf] the table. The third has the numbers of the columns that an abort relies on, and when a partition was attached.
// The next two are those columns' versions and the table's file. An ALTER that rewrites a column changes both.
// VACUUM FULL changes only the file, and any other ALTER of a column only its version.
// The last has the versions of the guard's triggers, which change if those are disabled or dropped.
func (e *effect) OriginIn(oid string) string {
	return fmt.Sprintf(`concat_ws(' ', %[1]s, (SELECT concat_ws(',', string_agg(a.attnum::text, ',' ORDER BY a.attname),
			(SELECT string_agg((SELECT i.xmin::text FROM pg_inherits i WHERE i.inhrelid = above.relid), ',') FROM pg_partition_ancestors(%[2]s) AS above))
			|| ' ' || string_agg(a.xmin::text, ',' ORDER BY a.attname)
		FROM pg_attribute a WHERE a.attrelid = %[2]s AND a.attname = ANY (%[3]s::name[])), pg_relation_filenode(%[2]s),
		(SELECT string_agg(g.oid || ':' || g.xmin::text, ',' ORDER BY g.tgname) %[4]s))`, originOf(oid), oid, literals(e.undoneBy), e.pinsIn(oid))
}

// pinsIn is a FROM and a WHERE for the two triggers of the effect's Pin on a table or a partition, each as g.
func (e *effect) pinsIn(oid string) string {
	return fmt.Sprintf(`FROM pg_trigger g WHERE g.tgrelid = %s AND g.tgname IN ('%s', '%[2]s_all')`, oid, e.Pin.Name)
}

// IsPinnedIn is a condition that holds if both are there, and enabled for every session.
func (e *effect) IsPinnedIn(oid string) string {
	return "(SELECT count(*) = 2 " + e.pinsIn(oid) + " AND g.tgenabled = 'A')"
}

// OriginAt is the origin's place among the arguments. It follows the values, and a take's amount.
func (e *effect) OriginAt() int {
	if e.Kind == "take" {
		return len(e.params) + 1
	}
	return len(e.params)
}

// Reshaped is a condition that holds if the table has gained an index or a trigger that the effect does not allow for.
func (e *effect) Reshaped() string {
	return fmt.Sprintf("NOT %s <@ %s", shapeOf(e.regclass()), literals(e.table.shape))
}

// IsOrdinary is a condition that holds if the table has no partitions, and nothing for which a batch must take more care than it did at Open.
// It may rest only on what is in the definitions of the tables that [effect.Ordinary] names.
func (e *effect) IsOrdinary() string {
	conditions := []string{"pg_partition_root(" + e.regclass() + ") IS NULL", "NOT (" + e.Reshaped() + ")"}
	if e.Adders != nil {
		conditions = append(conditions, "NOT EXISTS (SELECT "+e.LooseKeys()+")")
	}
	if e.Pin != nil {
		conditions = append(conditions, "NOT "+e.MayResist(), e.IsPinnedIn(e.regclass()))
	}
	for _, adder := range e.Adders {
		conditions = append(conditions, "pg_partition_root("+adder.regclass()+") IS NULL")
	}
	return strings.Join(conditions, " AND ")
}

// Ordinary is an expression that costs a batch nothing, and is null unless [effect.IsOrdinary] holds. See batch.sql.
func (e *effect) Ordinary() string {
	tables := e.regclass()
	for _, adder := range e.Adders {
		tables += ", " + adder.regclass()
	}
	return fmt.Sprintf("keelwright_ordinary_%s(%s, %s)", hashMark, literal(e.Name), tables)
}

// MayResist is a condition that holds if a trigger, a rule or a policy could keep a take or a claim from being undone.
func (e *effect) MayResist() string {
	events := onInsertOrDelete
	if e.Kind == "take" {
		events = onUpdate
	}
	return fmt.Sprintf(`EXISTS (SELECT FROM %s AS tree
		WHERE EXISTS (SELECT FROM pg_class c WHERE c.oid = tree.relid AND (relhasrules OR relrowsecurity) OFFSET 0)
		OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = tree.relid AND %s AND tgtype & %d <> 0 OFFSET 0))`,
		treeOf(e.regclass()), applicationTrigger, events)
}

// Follows is a condition that holds if some part, whose effects are given as SQL, has an earlier one that may make or free a row of this one's.
func (e *effect) Follows(effects string) string {
	var ways []string
	for _, earlier := range e.Earlier {
		way := effects + " ? " + literal(earlier.Name)
		if earlier.Custom == nil && (earlier.Kind == "take" || earlier.Scope() != e.Scope()) {
			way += " AND " + earlier.Triggered()
		}
		ways = append(ways, way)
	}
	return "(" + strings.Join(ways, " OR ") + ")"
}

// EarlierScans is an expression for how often this transaction has read the tables of the earlier takes and claims. It is empty if there are none.
func (e *effect) EarlierScans() string {
	var trees []string
	for _, earlier := range e.Earlier {
		if earlier.table != nil {
			trees = append(trees, "SELECT tree.relid::oid FROM "+treeOf(earlier.regclass())+" AS tree")
		}
	}
	if trees == nil || !e.reserves() {
		return ""
	}
	return `(WITH tables (rel) AS (` + strings.Join(trees, " UNION ") + `) SELECT sum(pg_stat_get_xact_numscans(r.rel))
		FROM (SELECT t.rel FROM tables t UNION ALL SELECT i.indexrelid FROM tables t JOIN pg_index i ON i.indrelid = t.rel) AS r)`
}

// reserves reports whether the effect changes the application's tables before the vote.
func (e *effect) reserves() bool {
	return e.Kind == "take" || e.Kind == "claim" || e.Custom != nil && e.Custom.Reserve != ""
}

// Triggered is a condition that holds if the table has a rule, or a trigger of the application's.
func (e *effect) Triggered() string {
	return "EXISTS (SELECT FROM " + treeOf(e.regclass()) + ` AS tree WHERE (SELECT relhasrules FROM pg_class c WHERE c.oid = tree.relid)
		OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = tree.relid AND ` + applicationTrigger + ` OFFSET 0))`
}

// Referrers returns a FROM and a WHERE for the foreign keys that lead to the table, each as con. Only their triggers are indexed by that table.
func (e *effect) Referrers() string {
	return "FROM " + treeOf(e.Root()) + ` AS own, LATERAL (SELECT tgconstraint FROM pg_trigger WHERE tgrelid = own.relid OFFSET 0) AS own_trigger,
		LATERAL (SELECT * FROM pg_constraint k WHERE k.oid = own_trigger.tgconstraint OFFSET 0) AS con
		WHERE con.confrelid = own.relid AND con.conparentid = 0`
}

// foreignKeys returns a FROM and a WHERE for the table's foreign keys as they are now, each as con.
func (e *effect) foreignKeys() string {
	return "FROM " + treeOf(e.Root()) + ` AS own, LATERAL (SELECT * FROM pg_constraint k WHERE k.conrelid = own.relid OFFSET 0) AS con
		WHERE con.contype = 'f' AND con.conparentid = 0`
}

// LooseKeys returns the same for those that References and Parents may not cover. More conditions can follow.
func (e *effect) LooseKeys() string {
	var covered []string
	for _, key := range e.table.foreign {
		if !slices.Contains(e.loose, key.Name) {
			covered = append(covered, key.Name)
		}
	}
	var roots []string
	for _, adder := range e.Adders {
		roots = append(roots, adder.Root())
	}
	return fmt.Sprintf("%s AND CASE WHEN %s IN (%s) THEN con.conname <> ALL (%s) OR %s END",
		e.foreignKeys(), rootOf("con.confrelid"), strings.Join(roots, ", "), literals(covered), e.Reshaped())
}

// Undeclared is a query for what [undeclaredClaim] gives for each table in which the effect relies on a row, and for each of its partitions.
func (e *effect) Undeclared() string {
	roots := "SELECT " + e.Root()
	if e.Kind != "take" {
		roots = "SELECT " + rootOf("con.confrelid") + " " + e.foreignKeys()
	}
	return undeclaredIn(roots)
}

// UndeclaredHere is the same for the effect's own table.
func (e *effect) UndeclaredHere() string { return undeclaredIn("SELECT " + e.Root()) }

func undeclaredIn(roots string) string {
	return fmt.Sprintf("SELECT 'undeclared claim ' || split_part(%s, '(', 1) FROM (%s) AS roots (root), LATERAL %s AS tree", nameOf("tree.relid"), roots, treeOf("roots.root"))
}

// undeclaredClaim tells a batch that a part holds rows of a table by a declaration which only another release has, so
// that it cannot be told which rows those are. It is given that claim's name. batch.sql makes the same from the news.
func undeclaredClaim(name string) string {
	table, _, _ := strings.Cut(name, "(")
	return "undeclared " + table
}

// A customRun is one of a custom effect's statements. If Declined is set, the statement must find a row.
type customRun struct {
	Effect        *effect
	SQL, Declined string
}

// Run is for the templates, which can pass each other only one value.
func (e *effect) Run(sql, declined string) customRun { return customRun{e, sql, declined} }

// A value is one argument of a use.
type value struct {
	Column string // quoted
	SQL    string // reads the argument from the JSON array u
	Stored string // the same, as the column would store it

	// Normal is the argument's normal form, which batch.sql explains. It is empty if the type is plain, and needs none.
	Normal string
	Type   string

	Collate string

	userMade bool
	Cast     string // comes after the value in a lock's hash
}

// Hashed returns the keys that a use locks.
func (e *effect) Hashed() [][]value { return withLabels(e.Locks) }

// withLabels adds a copy of each key that may have an enum in it, which is hashed as text. The server hashes an enum's OID, and
// a logical restore changes that under a held row. The first lock stays, since it is the one that earlier releases take.
func withLabels(keys [][]value) [][]value {
	all := slices.Clone(keys)
	for _, key := range keys {
		labelled := slices.Clone(key)
		for i, v := range key {
			if v.userMade {
				labelled[i].Cast = "::text"
			}
		}
		if !slices.Equal(labelled, key) {
			all = append(all, labelled)
		}
	}
	return all
}

func (e *effect) setParams(params []column, keyLength int) {
	e.params = params
	for i, c := range params {
		sql, normal := fmt.Sprintf("(u ->> %d)::%s", i, c.baseType), ""
		if !c.plain {
			// Text that has no normal form yet is read with the session's settings. An earlier release saved it so.
			sql = fmt.Sprintf("(CASE jsonb_typeof(u -> %[1]d) WHEN 'array' THEN keelwright_parse_%[2]s(u -> %[1]d ->> 0, NULL::%[3]s) ELSE %[4]s END)", i, hashMark, c.baseType, sql)
			normal = fmt.Sprintf("coalesce(keelwright_print_%s(%s), 'null')", hashMark, sql)
		}
		e.Values = append(e.Values, value{Column: identifier(c.name), SQL: sql + c.collate, Stored: sql + "::" + c.fullType + c.collate, Normal: normal, Type: c.fullType, Collate: c.collate, userMade: c.userMade})
		e.params[i].notNull = c.notNull || i < keyLength
	}
	e.Key = e.Values[:keyLength]
}

func identifier(name string) string { return pgx.Identifier{name}.Sanitize() }

func (c *Counter) resolve(ctx context.Context, conn *pgx.Conn) (*effect, error) {
	t, err := describeTable(ctx, conn, c.Table)
	if err != nil {
		return nil, err
	}
	columns, err := t.find(append([]string{c.Column}, c.Key...)...)
	if err != nil {
		return nil, err
	}
	if !columns[0].numeric || columns[0].computed {
		return nil, fmt.Errorf("cannot take from %s.%s, which must be an integer or numeric column that is not generated", t.name, c.Column)
	}
	e := &effect{Kind: "take", table: t, Label: t.name + "." + c.Column, Column: identifier(c.Column), undoneBy: append([]string{c.Column}, c.Key...)}
	e.Name = fmt.Sprintf("take %s(%s)", e.Label, strings.Join(c.Key, ","))
	e.setParams(columns[1:], len(c.Key))
	return e, t.checkKey(c.Key)
}

func (u *Unique) resolve(ctx context.Context, conn *pgx.Conn) (*effect, error) {
	t, err := describeTable(ctx, conn, u.Table)
	if err != nil {
		return nil, err
	}
	e := &effect{Kind: "claim", table: t, Label: t.name, undoneBy: u.Key}
	e.Name = fmt.Sprintf("claim %s(%s;%s;%s)", t.name, strings.Join(u.Key, ","), strings.Join(u.Columns, ","), u.Confirmed)
	given := slices.Concat(u.Key, u.Columns)
	written := given
	if u.Confirmed != "" {
		written, e.Column = append(slices.Clone(given), u.Confirmed), identifier(u.Confirmed)
	}
	columns, err := t.find(written...)
	if err != nil {
		return nil, err
	}
	if u.Confirmed != "" && columns[len(given)].oid != pgtype.BoolOID {
		return nil, fmt.Errorf("the column %s of %s must be boolean, to say whether a row is confirmed", u.Confirmed, t.name)
	}
	if index, err := t.indexOn(ctx, conn, u.Confirmed, u.Key); err != nil {
		return nil, err
	} else if index != "" {
		return nil, fmt.Errorf("the index %s depends on %s, so two held rows could collide in it when they are confirmed: "+
			"make it cover the rows that are not confirmed too", index, u.Confirmed)
	}
	e.setParams(columns[:len(given)], len(u.Key))
	e.lockKeys(t, given)
	return e, errors.Join(t.checkKey(u.Key), t.checkInsert(written))
}

func (r *Rows) resolve(ctx context.Context, conn *pgx.Conn) (*effect, error) {
	t, err := describeTable(ctx, conn, r.Table)
	if err != nil {
		return nil, err
	}
	if len(r.Columns) == 0 {
		return nil, fmt.Errorf("the declaration for %s needs Columns", t.name)
	}
	columns, err := t.find(r.Columns...)
	if err != nil {
		return nil, err
	}
	e := &effect{Kind: "insert", table: t, Label: t.name, event: r.eventIn(t)}
	e.Name = fmt.Sprintf("insert %s(%s)", t.name, strings.Join(r.Columns, ","))
	e.setParams(columns, 0)
	if unlocked := cmp.Or(t.irregular, e.lockKeys(t, r.Columns)); unlocked != "" {
		return nil, fmt.Errorf("two held parts could have rows of %s that collide in %s, and then the second could not commit: "+
			"declare it as a Unique, whose rows are inserted before the vote", t.name, unlocked)
	}
	if i := slices.IndexFunc(t.foreign, func(key foreignKey) bool { return key.HasPeriod }); i >= 0 {
		return nil, fmt.Errorf("the foreign key %s of %s has a PERIOD, so no guard could keep the parents of a held row: "+
			"declare it as a Unique, whose rows are inserted before the vote", t.foreign[i].Name, t.name)
	}
	return e, t.checkInsert(r.Columns)
}

// lockKeys has each use lock what the row will have in the table's unique indexes. A row that is inserted
// only on a commit is in no index while it is held. A column that is not given has its default, which may be
// the same for every row. If it is a sequence or a random id, the key needs no lock. It returns a key that it cannot lock, if any.
func (e *effect) lockKeys(t *table, given []string) (unlocked string) {
	for _, key := range t.keys {
		if slices.ContainsFunc(t.columns, func(c column) bool {
			return c.serial && slices.Contains(key, c.name) && !slices.Contains(given, c.name)
		}) {
			continue
		}
		var values []value
		for _, name := range key {
			if i := slices.Index(given, name); i >= 0 {
				values = append(values, e.Values[i])
			}
		}
		if len(values) == len(key) {
			e.wholeKeys = append(e.wholeKeys, values)
		}
		if len(values) > 0 {
			e.Locks = append(e.Locks, values)
		} else {
			unlocked = "the key (" + strings.Join(key, ", ") + ")"
		}
	}
	return unlocked
}

func (c *Custom) resolve(ctx context.Context, conn *pgx.Conn) (*effect, error) {
	if c.Name == "" || !validText(c.Name+c.Declined) || c.Reserve+c.Confirm+c.Cancel == "" {
		return nil, errors.New("a Custom needs a Name, and at least one statement")
	}
	// A pooler may give each message outside a transaction to a different session, but the caller has begun one.
	// A parameter has the type that the first statement to use it gives it, and the meaning too.
	var oids []uint32
	signature := fnv.New32a()
	for i, step := range []struct{ name, sql string }{{"Reserve", c.Reserve}, {"Confirm", c.Confirm}, {"Cancel", c.Cancel}} {
		described, err := conn.PgConn().Prepare(ctx, "", step.sql, oids)
		if err != nil {
			return nil, fmt.Errorf("the %s statement of %q: %w", step.name, c.Name, err)
		}
		if i == 0 || len(described.ParamOIDs) > len(oids) {
			oids = described.ParamOIDs
			fmt.Fprintf(signature, "%s %q\n", step.name, strings.Fields(step.sql))
		}
	}
	if err := c.checkPrivileges(ctx, conn, oids); err != nil {
		return nil, err
	}
	params := make([]column, len(oids))
	for i, oid := range oids {
		p := &params[i]
		p.name, p.oid = fmt.Sprint("$", i+1), oid
		if err := conn.QueryRow(ctx, `SELECT format_type($1, -1)`, oid).Scan(&p.fullType); err != nil {
			return nil, err
		}
		if err := p.findBase(ctx, conn); err != nil {
			return nil, err
		}
		fmt.Fprintln(signature, p.baseType)
	}
	event, err := c.event()
	if err != nil {
		return nil, err
	}
	custom := *c
	if custom.Declined == "" {
		custom.Declined = c.Name + " could not be reserved"
	}
	e := &effect{Kind: "custom", Name: "custom " + c.Name, Custom: &custom, signature: signature.Sum32(), event: event}
	e.setParams(params, 0)
	return e, nil
}

// checkPrivileges makes sure that the role may run the outcomes' statements. The server checks that when it explains one, and not when it prepares it.
func (c *Custom) checkPrivileges(ctx context.Context, conn *pgx.Conn, oids []uint32) error {
	const insufficientPrivilege = "42501"
	for _, sql := range []string{c.Confirm, c.Cancel} {
		if _, err := conn.Exec(ctx, "SAVEPOINT explaining"); err != nil {
			return err
		}
		// Other errors mean nothing: a CALL cannot be explained, and the arguments are null.
		err := conn.PgConn().ExecParams(ctx, "EXPLAIN (COSTS OFF) "+sql, make([][]byte, len(oids)), oids, nil, nil).Read().Err
		if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == insufficientPrivilege {
			return fmt.Errorf("the role could not finish a part that uses %q: %w", c.Name, err)
		}
		if _, err := conn.Exec(ctx, "ROLLBACK TO explaining; RELEASE explaining"); err != nil {
			return err
		}
	}
	return nil
}

// checkUse makes sure that a saved use of a custom effect means to this replica what it meant to the one that reserved it.
// Its last element is the signature, unless an earlier release saved it: no argument is a JSON number.
func (e *effect) checkUse(use []any) error {
	if n := len(use) - 1; n >= 0 {
		if signature, signed := use[n].(float64); signed {
			if use = use[:n]; n == len(e.params) && uint32(signature) != e.signature && !slices.Contains(e.Custom.Replaces, uint32(signature)) {
				return fmt.Errorf("the part was reserved with another version of %s, whose arguments may mean something else: "+
					"run a replica that has that version, or if this one can finish its parts, add %d to Replaces", e.Name, uint32(signature))
			}
		}
	}
	if len(use) != len(e.params) {
		return fmt.Errorf("the part was reserved with a version of %s that has %d arguments, and this one has %d: run a replica that has that version",
			e.Name, len(use), len(e.params))
	}
	return nil
}

// A builtIn is a declaration that every store has. Its arguments are text.
type builtIn struct {
	kind   string
	params int
}

var (
	lockDeclaration = builtIn{"lock", 2} // for [Hold.Lock]: a service and a name
	keepDeclaration = builtIn{"keep", 3} // for a claim of some work: a key, a value and the work's name
)

func (b builtIn) resolve(context.Context, *pgx.Conn) (*effect, error) {
	e := &effect{Kind: b.kind, Name: b.kind, Label: "a lock"}
	e.setParams(slices.Repeat([]column{{name: "name", oid: pgtype.TextOID, baseType: "text", fullType: "text", plain: true}}, b.params), 0)
	if b == lockDeclaration {
		e.Locks = [][]value{e.Values}
	}
	return e, nil
}
