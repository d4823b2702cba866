package mysql

import (
	"context"
	"fmt"

	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// These servers show nothing of the transaction that wrote a row, so the stamp is of whole tables; see
// [sqlstore.Stamp]. It changes if one is emptied, made again or exchanged, each of which leads to a survey. The other
// way to put rows back is to delete or replace them, which a trigger refuses. That is on the one table which no part
// locks, so it can be added while parts are held.

// stampedTables are those whose loss could give a wrong answer.
const stampedTables = `('keelwright_claim', 'keelwright_fence', 'keelwright_floor')`

const keepFormat = `CREATE TRIGGER IF NOT EXISTS keelwright_format_kept BEFORE DELETE ON keelwright_format FOR EACH ROW
	SIGNAL SQLSTATE '45000'
	SET MESSAGE_TEXT = 'Keelwright would not notice a restore by DELETE or REPLACE: use TRUNCATE or DROP TABLE'`

// keptTable is the table that has the trigger, or empty. A trigger goes with a table that is renamed.
const keptTable = `COALESCE((SELECT event_object_table FROM information_schema.triggers
	WHERE event_object_schema = DATABASE() AND trigger_name = 'keelwright_format_kept'), '')`

// format is that of tables which have the trigger. Format 4 differs in nothing else.
const format = 5

func (r *surveyor) readStamp() (stamp string) {
	var table string
	r.read(r.flavor.tableStamps, []any{&table}, func() { stamp += table + ";" })
	return stamp
}

// checkMayKeepFormat is for the survey of [Open], which is about to add the trigger if that is missing.
func (r *surveyor) checkMayKeepFormat() {
	if r.holds(`@@log_bin AND NOT @@log_bin_trust_function_creators`) && !r.may("SUPER", "") &&
		r.holds(keptTable+` <> 'keelwright_format'`) {
		r.refuse("the store needs a trigger on one of its own tables, and the server does not let its user make one. "+
			"Run mysql.Schema as an administrator, or allow that", setGlobal("log_bin_trust_function_creators = ON"))
	}
}

// migrate brings tables of format 4 up to date, and puts back a trigger that a restore has left out. A running replica
// of the earlier release goes on working.
func (s *Store) migrate(ctx context.Context) error {
	var kept string
	var version int
	err := s.outcomes.QueryRowContext(ctx, `SELECT `+keptTable+`, (`+sqlstore.FormatQuery+`)`).Scan(&kept, &version)
	if err == nil && kept != "keelwright_format" && kept != "" {
		_, err = s.outcomes.ExecContext(ctx, `DROP TRIGGER IF EXISTS keelwright_format_kept`)
	}
	if err == nil && kept != "keelwright_format" {
		_, err = s.outcomes.ExecContext(ctx, keepFormat)
	}
	if err == nil && version < format {
		_, err = s.change(ctx, `UPDATE keelwright_format SET version = %d WHERE version < %[1]d`, format)
	}
	if err != nil {
		return fmt.Errorf("bringing the store's tables to format %d, which adds a trigger: %w", format, err)
	}
	return nil
}
