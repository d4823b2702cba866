// Safety: a mistake in this file can give a wrong answer.

package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// A guard is a trigger that refuses a write to a slot which the shard does not serve.
type guard struct {
	name      string // of the trigger, and of its function
	tables    string // follows FROM, and calls each table c
	fires     string // follows AFTER, and is a format for the table
	deletes   bool   // it fires for those too, once the table has no other shard's row; see [sqlwork.RefuseStray]
	findSlots string // is PL/pgSQL that fills the array slots
	notOurs   string
	probe     string // is a format for the table. If that statement fails, the guard would fail every write
}

// moving is a setting of our own. It is on in a move's work, whose many rows would take the guard longer than a lease.
// The application's triggers may write any row, so they are guarded even there.
const moving = "keelwright.moving"

var rowGuard = guard{
	name:    "keelwright_slot_guard",
	tables:  shardedTables,
	deletes: true,
	fires: `INSERT OR UPDATE ON %s FOR EACH ROW
		WHEN (current_setting('` + moving + `', true) IS DISTINCT FROM 'on' OR pg_trigger_depth() > 0)`,
	findSlots: `IF TG_OP <> 'INSERT' THEN
		slots := array_append(slots, keelwright_slot(OLD)::int);
	END IF;
	IF TG_OP <> 'DELETE' THEN
		slot := keelwright_slot(NEW);
		slots := array_append(array_remove(slots, slot), slot);
	END IF;`,
	notOurs: sqlwork.NotOurs,
	probe:   `SELECT keelwright_slot(jsonb_populate_record(NULL::%s, '{}'))`,
}

// eventGuard takes an event for a row of its key's slot. The relay may delete any.
func eventGuard(service string) guard {
	return guard{
		name:      "keelwright_event_guard",
		tables:    `pg_class c WHERE c.oid = to_regclass('keelwright_outbox')`,
		fires:     `INSERT ON %s FOR EACH ROW WHEN (` + sqlwork.IsOrderedEventOf(service) + `)`,
		findSlots: `slots := ARRAY[('x' || encode(sha256(NEW.event_key), 'hex'))::bit(10)::int + 1];`,
		notOurs:   sqlwork.NotOurEvent,
		probe:     `SELECT NULL::%s`,
	}
}

// function shares a row's slot as the fence does, so the drain waits for the writer. A closed slot passes, for the work
// that is being drained. No record is found if a drain has replaced it during the wait, or if the writer's snapshot is
// from before the split.
func (g guard) function() string {
	return fmt.Sprintf(`CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path FROM CURRENT AS $$
DECLARE
	slots int[];
	slot  int;
	phase int;
BEGIN
	%s
	FOREACH slot IN ARRAY array_remove(slots, NULL) LOOP
		IF slot NOT BETWEEN 1 AND %d THEN
			RAISE check_violation USING MESSAGE = 'keelwright_slot gave ' || slot || ', which is not a slot';
		END IF;
		SELECT get_byte(value, 1) INTO phase FROM keelwright_claim WHERE k = '%s'::bytea || int2send(slot::int2)
			FOR KEY SHARE;
		IF NOT FOUND OR phase = %d THEN
			RAISE serialization_failure USING MESSAGE = '%s';
		ELSIF phase NOT IN (%d, %d) THEN
			RAISE '%s';
		END IF;
	END LOOP;
	RETURN NULL;
END
$$`, g.name, g.findSlots, shard.Slots, sqlwork.SlotPrefix, shard.Drained, sqlwork.Moving, shard.Open, shard.Closed,
		g.notOurs)
}

// isEnabled is SQL that tells whether the table c has the guard, in one of some modes.
func (g guard) isEnabled(modes string) string {
	return `EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '` + g.name + `'
		AND tgenabled IN (` + modes + `))`
}

// isWhole is SQL that tells whether the table c counts as guarded. A bit of the trigger's type stands for DELETE.
func (g guard) isWhole() string {
	return fmt.Sprintf(`EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '%s'
		AND tgenabled IN ('O', 'A') AND (tgtype & 8 <> 0) = %t)`, g.name, g.deletes)
}

// GuardRows is for [keelwright.Serve].
func (s *Store) GuardRows(ctx context.Context, name string) error {
	events := eventGuard(name)
	declared, declined := s.addGuards(ctx, rowGuard)
	if declined != nil && !errors.Is(declined, keelwright.ErrDeclined) {
		return declined
	} else if declared == 0 {
		return shard.NothingToGuard{Decline: errNoTables}
	}
	_, err := s.addGuards(ctx, events)
	return cmp.Or(declined, err, s.guardReplicaRole(ctx, rowGuard, events))
}

// guardReplicaRole has the guards run in every session. Only a table's owner can.
func (s *Store) guardReplicaRole(ctx context.Context, guards ...guard) error {
	var look pgx.Batch
	var statement string
	var owns bool
	var ours, theirs []string
	for _, g := range guards {
		query := look.Queue(`SELECT format('ALTER TABLE %s ENABLE ALWAYS TRIGGER ` + g.name + `', c.oid::regclass),
			pg_has_role(c.relowner, 'USAGE') FROM ` + g.tables + ` AND ` + g.isEnabled(`'O'`))
		eachRow(query, []any{&statement, &owns}, func() error {
			if owns {
				ours = append(ours, statement)
			} else {
				theirs = append(theirs, statement)
			}
			return nil
		})
	}
	if err := s.durably(ctx, &look); err != nil {
		return err
	}
	for _, statement := range ours {
		var alter pgx.Batch
		alter.Queue(limitLockWait)
		alter.Queue(statement)
		if err := s.durably(ctx, &alter); isConflict(err) {
			return sqlwork.ErrTableKept
		} else if err != nil {
			return err
		}
	}
	if theirs != nil {
		return keelwright.Decline("it cannot guard its tables against the replica role until their owner has run: %s",
			strings.Join(theirs, "; "))
	}
	return nil
}

// addGuards returns how many tables the guard is for. One that it declines does not keep the others from theirs.
func (s *Store) addGuards(ctx context.Context, g guard) (tables int, declined error) {
	var look pgx.Batch
	var unguarded []string
	look.Queue(`SELECT count(*), array_agg(c.oid::regclass::text) FILTER (WHERE NOT ` + g.isWhole() + `)
		FROM ` + g.tables).QueryRow(func(row pgx.Row) error { return row.Scan(&tables, &unguarded) })
	if err := s.durably(ctx, &look); err != nil {
		return 0, err
	}
	for _, table := range unguarded { // one at a time, since a writer may take them in another order
		if err := s.addGuard(ctx, g, table); errors.Is(err, keelwright.ErrDeclined) {
			declined = cmp.Or(declined, err)
		} else if err != nil {
			return tables, err
		}
	}
	return tables, declined
}

func (s *Store) addGuard(ctx context.Context, g guard, table string) error {
	if _, err := s.outcomes.Exec(ctx, fmt.Sprintf(g.probe, table)); strings.HasPrefix(sqlState(err), "42") {
		return keelwright.Decline("it cannot guard %s, since keelwright_slot fails "+
			"under the store's role and search_path: %v", table, err)
	}
	if !g.deletes {
		return s.addTrigger(ctx, g, table, "")
	}
	err := s.outsideWork(func(db sqlwork.Querier) error {
		absent, err := slotStatements.Absent(ctx, db)
		if absent == nil || err != nil {
			return err
		}
		const itself = ` c.oid = $1::text::regclass`
		begun, err := sqlwork.ReadRows(ctx, db, `SELECT '', '' FROM pg_class c WHERE`+itself+`
			AND `+g.isEnabled(`'O', 'A'`), table)
		if len(begun) == 0 && err == nil {
			err = s.addTrigger(ctx, g, table, "")
		}
		if err != nil {
			return err
		}
		return sqlwork.RefuseStray(findRow(ctx, db, absent, describeTables+` AND`+itself, table))
	})
	if sqlState(err) == noPrivilege {
		return keelwright.Decline("it cannot guard %s until %s has SELECT on that table", table, s.user)
	} else if err != nil {
		return err
	}
	return s.addTrigger(ctx, g, table, "DELETE OR ")
}

func (s *Store) addTrigger(ctx context.Context, g guard, table, moreEvents string) error {
	denied := keelwright.Decline("it cannot guard %s until %s has TRIGGER on that table, and CREATE on the schema %s",
		table, s.user, s.schema)
	var allowed, hasFunction bool // the server would ask for the first only once it had locked the table
	err := s.outcomes.QueryRow(ctx, `SELECT has_table_privilege($1::text, 'TRIGGER'),
		to_regprocedure(quote_ident(current_schema()) || '.`+g.name+`()') IS NOT NULL`, table).Scan(&allowed, &hasFunction)
	if err != nil || !allowed {
		return cmp.Or(err, denied)
	}
	var alter pgx.Batch
	if alter.Queue(limitLockWait); !hasFunction {
		// Otherwise a writer's temporary table would come first.
		alter.Queue(`SELECT set_config('search_path', current_setting('search_path') || ', pg_temp', true)`)
		alter.Queue(g.function())
	}
	// Its lock waits for every transaction that has written to the table.
	alter.Queue(fmt.Sprintf(`CREATE OR REPLACE TRIGGER %s AFTER %s EXECUTE FUNCTION %[1]s()`,
		g.name, moreEvents+fmt.Sprintf(g.fires, table)))
	err = s.durably(ctx, &alter)
	if sqlState(err) == noPrivilege {
		return denied
	} else if isConflict(err) {
		return sqlwork.ErrTableKept
	}
	return err
}
