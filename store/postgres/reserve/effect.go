package reserve

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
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

	Table, Label string
	Values       []value   // for the params
	Key          []value   // those that pick out a row
	Column       string    // a counter's, or the one that says a claim is confirmed
	Locks        [][]value // unique keys that no two held parts may share
	Rehearse     bool      // try the insert before voting

	foreign    []foreignKey
	References []reference // the foreign keys that may lead to a claimed row

	Custom *Custom
}

// A customRun is one of a custom effect's statements. If Declined is set, the statement must find a row.
type customRun struct {
	Effect        *effect
	SQL, Declined string
}

// Run is for the templates, which can pass each other only one value.
func (e *effect) Run(sql, declined string) customRun { return customRun{e, sql, declined} }

// A reference is a foreign key to a table in which rows are claimed. Each of its values has the name of that table's column.
type reference struct {
	Claim  *effect
	Values []value
}

// findReferences keeps a part from depending on a row that another holds, and may yet take away.
func (e *effect) findReferences(all []*effect) {
	for _, key := range e.foreign {
		var values []value
		for n, name := range key.From {
			if i := slices.IndexFunc(e.params, func(c column) bool { return c.name == name }); i >= 0 {
				values = append(values, value{Column: identifier(key.To[n]), Stored: e.Values[i].Stored})
			}
		}
		for _, claim := range all {
			if claim.Kind == "claim" && claim.Table == key.Table && len(values) > 0 {
				e.References = append(e.References, reference{claim, values})
			}
		}
	}
}

// A value is one argument of a use.
type value struct {
	Column string // quoted
	SQL    string // reads the argument from the JSON array u
	Stored string // the same, as the column would store it

	BaseType, Type string
}

func (e *effect) setParams(params []column, keyLength int) {
	e.params = params
	for i, c := range params {
		sql := fmt.Sprintf("(u ->> %d)::%s", i, c.baseType)
		e.Values = append(e.Values, value{Column: identifier(c.name), SQL: sql + c.collate, Stored: sql + "::" + c.fullType + c.collate, BaseType: c.baseType, Type: c.fullType})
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
	e := &effect{Kind: "take", Table: t.sql, Label: t.name + "." + c.Column, Column: identifier(c.Column)}
	e.Name = fmt.Sprintf("take %s(%s)", e.Label, strings.Join(c.Key, ","))
	e.setParams(columns[1:], len(c.Key))
	return e, t.checkKey(c.Key)
}

func (u *Unique) resolve(ctx context.Context, conn *pgx.Conn) (*effect, error) {
	t, err := describeTable(ctx, conn, u.Table)
	if err != nil {
		return nil, err
	}
	e := &effect{Kind: "claim", Table: t.sql, Label: t.name, foreign: t.foreign}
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
	e := &effect{Kind: "insert", Table: t.sql, Label: t.name, Rehearse: t.guarded, foreign: t.foreign}
	e.Name = fmt.Sprintf("insert %s(%s)", t.name, strings.Join(r.Columns, ","))
	e.setParams(columns, 0)
	if unlocked := cmp.Or(t.irregular, e.lockKeys(t, r.Columns)); unlocked != "" {
		return nil, fmt.Errorf("two held parts could have rows of %s that collide in %s, and then the second could not commit: "+
			"declare it as a Unique, whose rows are inserted before the vote", t.name, unlocked)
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
	// A parameter has the type that the first statement to use it gives it.
	var oids []uint32
	for _, step := range []struct{ name, sql string }{{"Reserve", c.Reserve}, {"Confirm", c.Confirm}, {"Cancel", c.Cancel}} {
		described, err := conn.PgConn().Prepare(ctx, "", step.sql, oids)
		if err != nil {
			return nil, fmt.Errorf("the %s statement of %q: %w", step.name, c.Name, err)
		}
		if len(described.ParamOIDs) > len(oids) {
			oids = described.ParamOIDs
		}
	}
	params := make([]column, len(oids))
	for i, oid := range oids {
		p := &params[i]
		p.name, p.oid = fmt.Sprint("$", i+1), oid
		if err := conn.QueryRow(ctx, `SELECT format_type($1, -1)`, oid).Scan(&p.baseType); err != nil {
			return nil, err
		}
	}
	custom := *c
	if custom.Declined == "" {
		custom.Declined = c.Name + " could not be reserved"
	}
	e := &effect{Kind: "custom", Name: "custom " + c.Name, Custom: &custom}
	e.setParams(params, 0)
	return e, nil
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
	e.setParams(slices.Repeat([]column{{name: "name", oid: pgtype.TextOID, baseType: "text", fullType: "text"}}, b.params), 0)
	if b == lockDeclaration {
		e.Locks = [][]value{e.Values}
	}
	return e, nil
}
