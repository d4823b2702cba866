package reserve

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

// These find the application's code that may make a setting, for settings.sql. To find some that makes none costs only time.

// MakesSetting matches text that calls set_config, or has a statement that begins with SET or RESET, perhaps in a string.
func (templateData) MakesSetting() string {
	return `set_config|update\s+(pg_catalog\.)?pg_settings|` + statementStart + `(re)?set\M`
}

const statementStart = `(^|[;'$]|\W"|\m(begin|then|else|loop)\M)(\s|--[^\n]*\n|/\*([^*]|\*+[^*/])*\*+/)*`

// NamesSetting matches what may be the name of a custom setting: after SET, or as a whole string.
func (templateData) NamesSetting() string {
	return `(?:'(?=[\w.]+')|\mset\s+(?:(?:local|session)\s+)?"?)([a-z_]\w*(?:\.\w+)+)`
}

// ReadsBuiltName matches text that reads a setting, and does not spell its name.
func (templateData) ReadsBuiltName() string {
	return `current_setting\s*\((?!\s*'+[\w.]+'+\s*(::\w+\s*)?[,)])`
}

// SetsBuiltName matches text that makes a setting, and does not spell its name.
func (templateData) SetsBuiltName() string {
	return `set_config\s*\((?!\s*'+[\w.]+'+\s*(::\w+\s*)?,)|` + statementStart + `set\M\s*((local|session)\s+)?[\w."]*([%'$]|"\.|\.")`
}

// StoresBuiltRead matches a stored call of current_setting whose name is no constant.
func (templateData) StoresBuiltRead() string { return `:funcid (?:2077|3294) [^{]*\{(?!CONST )` }

// StoresBuiltSet matches such a call of set_config.
func (templateData) StoresBuiltSet() string { return `:funcid 2078 [^{]*\{(?!CONST )` }

// StoresName matches the bytes of a setting's name in a stored call of set_config or current_setting. The first four are its length.
func (templateData) StoresName() string {
	return `:funcid (?:207[78]|3294) [^{]*\{CONST [^}[]*\[ (?:-?\d+ ){4}([1-9][\d ]*) \]`
}

// StoredExpressions is a query for those of views, defaults and the like.
func (templateData) StoredExpressions() string {
	return `SELECT concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid >= 16384
		UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy UNION ALL SELECT adbin::text FROM pg_attrdef
		UNION ALL SELECT conbin::text FROM pg_constraint WHERE NOT starts_with(conname, 'keelwright_')
		UNION ALL SELECT tgqual::text FROM pg_trigger WHERE NOT starts_with(tgname, 'keelwright_')`
}

// StoresSetting matches a call of set_config in an expression, as the server stores it.
func (templateData) StoresSetting() string { return `:funcid 2078 ` }

// anyExpressionSets reports whether a view, a default or the like calls set_config itself. Those are too long for each batch to read.
func anyExpressionSets(ctx context.Context, conn *pgx.Conn) (sets bool, err error) {
	err = conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM (`+templateData{}.StoredExpressions()+`) AS code (tree) WHERE tree ~ $1)`,
		templateData{}.StoresSetting()).Scan(&sets)
	return sets, err
}

const builtNames = "the application's SQL both makes and reads settings by names that it builds, and behind a pooler or a login trigger " +
	"the store cannot tell a part's from the session's: spell the names out in each set_config and SET, or in each current_setting, or connect with neither"

// BuiltNames is [builtNames].
func (templateData) BuiltNames() string { return builtNames }

// checkSettings gives at once the refusal that parts would get.
func (p *program) checkSettings(ctx context.Context, conn *pgx.Conn) error {
	var refuses bool
	err := conn.QueryRow(ctx, fmt.Sprintf(`SELECT CASE WHEN %s.keelwright_may_set_%s($2, $3) THEN 'keelwright.refuses' = ANY ((%[1]s.keelwright_settings_%[2]s($1))[:][1:1]) ELSE false END`,
		p.schema, p.hash), fmt.Sprint(conn.PgConn().PID()), slices.Collect(maps.Keys(p.named)), p.expressionSets).Scan(&refuses)
	if refuses {
		return errors.New(builtNames)
	}
	return err
}

// CallsRoutines is a condition that holds if the table has row security, or a default or a check that calls set_config or a routine of the application's.
func (e *effect) CallsRoutines() string {
	return fmt.Sprintf(`EXISTS (SELECT FROM %s AS tree WHERE (SELECT relrowsecurity FROM pg_class c WHERE c.oid = tree.relid)
		OR EXISTS (SELECT FROM pg_attrdef WHERE adrelid = tree.relid AND adbin::text ~ %[2]s OFFSET 0)
		OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = tree.relid AND conbin::text ~ %[2]s OFFSET 0))`,
		treeOf(e.regclass()), literal(templateData{}.StoresSetting()+`|:funcid \d{5}`))
}
