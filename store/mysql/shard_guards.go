// Safety: a mistake in this file can give a wrong answer.

package mysql

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/internal/sqlwork"
)

// guardPrefix begins the names of the triggers. Their shared locks need not outlast the vote: see [slotTx.Drain].
const guardPrefix = "keelwright_slot_guard_"

// A guard is the triggers that refuse a write to a slot which the shard does not serve.
type guard struct {
	shardedTable
	slots   map[string][]string // is SQL for the slots that each kind of statement writes to
	notOurs string
}

func (t shardedTable) rowGuard() guard {
	before, after := "OLD."+backquote(t.slot), "NEW."+backquote(t.slot)
	slots := map[string][]string{"INSERT": {after}, "UPDATE": {before, after}, "DELETE": {before}}
	return guard{t, slots, sqlwork.NotOurs}
}

// eventGuard takes an event for a row of its key's slot. The relay may delete any.
func eventGuard(service string) guard {
	const ofKey = `(CONV(LEFT(SHA2(NEW.event_key, 256), 3), 16, 10) >> 2) + 1`
	slots := map[string][]string{"INSERT": {`IF(` + sqlwork.IsOrderedEventOf(service) + `, ` + ofKey + `, NULL)`}}
	return guard{shardedTable{"keelwright_outbox", "event_key"}, slots, sqlwork.NotOurEvent}
}

// guards returns those that a shard of that name needs, if their tables exist.
func (s *Store) guards(name string) (all []guard) {
	for _, table := range s.sharded {
		all = append(all, table.rowGuard())
	}
	if all == nil {
		return nil
	}
	return append(all, eventGuard(name))
}

func (g guard) prefix(event string) string {
	return fmt.Sprintf("%s%.8x", guardPrefix, sha256.Sum256(fmt.Append(nil, g.shardedTable, event)))
}

// trigger shares a row's slot as the fence does, so that closing the slot waits for the writer.
func (g guard) trigger(event string) (statement string) {
	// The rest of the name is random, since a table that a migration has renamed keeps its triggers.
	statement = fmt.Sprintf("CREATE TRIGGER %s_%08x AFTER %s ON %s FOR EACH ROW BEGIN DECLARE found_phase INT;",
		g.prefix(event), rand.Uint32(), event, backquote(g.name))
	for _, slot := range g.slots[event] {
		statement += fmt.Sprintf(`
	IF %[1]s IS NOT NULL THEN
		SELECT COALESCE(MAX(ASCII(SUBSTRING(value, 2))), 0) INTO found_phase FROM keelwright_claim
			WHERE k = CONCAT(X'%[2]x', UNHEX(LPAD(HEX(%[1]s + 0), 4, '0'))) LOCK IN SHARE MODE;
		IF found_phase IN (%[3]d, %d) THEN
			SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = %d, MESSAGE_TEXT = '%s';
		ELSEIF found_phase <> %d THEN
			SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = '%s';
		END IF;
	END IF;`, slot, sqlwork.SlotPrefix, shard.Closed, shard.Drained, lockWaitTimeout, sqlwork.Moving,
			shard.Open, g.notOurs)
	}
	return statement + " END"
}

// GuardRows is for [keelwright.Serve].
func (s *Store) GuardRows(ctx context.Context, name string) error {
	if len(s.sharded) == 0 {
		return shard.NothingToGuard{Decline: errNoTables}
	}
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	guards := s.guards(name)
	if outboxes, err := sqlwork.ReadRows(ctx, s.outcomes, slotStatements.FindOutbox); err != nil {
		return err
	} else if len(outboxes) == 0 {
		guards = guards[:len(s.sharded)]
	}
	var declined, missing error // neither keeps the other tables from their guards
	for _, table := range guards {
		switch err := s.guardTable(ctx, table); {
		case isConflict(err):
			return sqlwork.ErrTableKept
		case isLasting(err):
			lasting := keelwright.Decline("it cannot add triggers to %s: %v", table.name, err)
			if n := number(err); n == unknownTable || n == unknownColumn {
				missing = shard.NothingToGuard{Decline: lasting}
			} else {
				declined = lasting
			}
		case errors.Is(err, keelwright.ErrDeclined):
			declined = err
		case err != nil:
			return err
		}
	}
	if declined == nil && missing == nil {
		s.ownsGuards.Store(true)
	}
	return cmp.Or(declined, missing)
}

// isLasting reports whether an error says that a table, a column or a privilege is missing.
func isLasting(err error) bool {
	const needsSuper = 1419
	n := number(err)
	return n == tableDenied || n == unknownColumn || n == columnDenied || n == unknownTable || n == needsSuper
}

// guardTable also replaces other users' triggers, the first time, since a trigger fails once its user has been dropped.
func (s *Store) guardTable(ctx context.Context, table guard) error {
	has, err := sqlwork.ReadRows(ctx, s.outcomes, `SELECT trigger_name, IF(definer = CURRENT_USER(), '', definer) FROM information_schema.triggers
		WHERE event_object_schema = DATABASE() AND event_object_table = ? AND trigger_name LIKE '`+guardPrefix+`%'`, table.name)
	isReplaced := func(r shard.Row) bool { return len(r.Value) > 0 && !s.ownsGuards.Load() }
	for _, event := range []string{"INSERT", "UPDATE", "DELETE"} {
		is := func(r shard.Row) bool { return strings.HasPrefix(string(r.Key), table.prefix(event)) }
		isKept := func(r shard.Row) bool { return is(r) && !isReplaced(r) }
		if err != nil || table.slots[event] == nil || slices.ContainsFunc(has, isKept) {
			continue
		}
		if event == "DELETE" && !slices.ContainsFunc(has, is) {
			err = s.checkNoStrays(ctx, table.shardedTable)
		}
		if err == nil {
			err = s.alter(ctx, table.trigger(event)) // which waits for every transaction that has used the table
		}
	}
	for _, r := range has {
		if err == nil && isReplaced(r) {
			err = s.alter(ctx, `DROP TRIGGER IF EXISTS `+backquote(string(r.Key)))
		}
	}
	return err
}

func (s *Store) checkNoStrays(ctx context.Context, table shardedTable) error {
	absent, err := slotStatements.Absent(ctx, s.outcomes)
	if absent == nil || err != nil {
		return err
	}
	return sqlwork.RefuseStray(s.findRow(ctx, table, absent...))
}

// listGuards gives each trigger's table and name.
const listGuards = `SELECT event_object_table, trigger_name FROM information_schema.triggers
	WHERE event_object_schema = DATABASE() AND trigger_name LIKE '` + guardPrefix + `%'`

// isAmong takes the rows of listGuards.
func (g guard) isAmong(triggers []shard.Row) bool {
	for event := range g.slots {
		if !slices.ContainsFunc(triggers, func(r shard.Row) bool {
			return strings.EqualFold(string(r.Key), g.name) && strings.HasPrefix(string(r.Value), g.prefix(event))
		}) {
			return false
		}
	}
	return true
}

// FindUnguarded is for [keelwright.Serve]. It comes before each ordinary statement at a shard, so those share a look.
func (s *Store) FindUnguarded(ctx context.Context) (string, error) {
	if len(s.sharded) == 0 {
		return "", nil
	}
	return s.findingUnguarded.ask(ctx, struct{}{})
}

// readGuards prepares listGuards once, since the server takes a third of its time to parse and resolve it.
func (s *Store) readGuards(ctx context.Context) (triggers []shard.Row, err error) {
	if s.listsGuards == nil {
		if s.listsGuards, err = s.outcomes.PrepareContext(ctx, listGuards); err != nil {
			return nil, err
		}
	}
	return sqlwork.ScanRows(s.listsGuards.QueryContext(ctx))
}

// lookForUnguarded takes a table that lacks its slot's column for one that is still being made.
func (s *Store) lookForUnguarded([]struct{}) (string, error) {
	ctx, cancel := s.watch.Bound(context.Background())
	defer cancel()
	if !s.mayLack.Load() { // until the first move the slots settle it, and the catalog is dearer
		if lacks, err := s.lacksASlot(ctx); !lacks && err == nil || ctx.Err() != nil {
			return "", ctx.Err()
		}
		s.mayLack.Store(true)
	}
	triggers, err := s.readGuards(ctx)
	if err != nil {
		return "", err
	}
	for _, g := range s.guards("") {
		if g.isAmong(triggers) {
			continue
		}
		// Most shards have no outbox, and this says so in a fifth of the time that the catalog takes.
		if _, err := s.outcomes.ExecContext(ctx, s.flavor.impatiently(`SELECT 1 FROM `+backquote(g.name)+` LIMIT 0`)); number(err) == unknownTable {
			continue
		}
		if columns, err := sqlwork.ReadRows(ctx, s.outcomes, `SELECT '', '' FROM information_schema.columns
			WHERE table_schema = DATABASE() AND table_name = ? AND column_name = ?`, g.name, g.slot); err != nil {
			return "", err
		} else if len(columns) > 0 {
			if lacks, err := s.lacksASlot(ctx); !lacks {
				return "", err
			}
			return g.name, nil
		}
	}
	return "", nil
}

func (s *Store) lacksASlot(ctx context.Context) (lacks bool, err error) {
	err = s.outcomes.QueryRowContext(ctx, s.flavor.impatiently(`SELECT `+slotStatements.LacksASlot())).Scan(&lacks)
	return lacks, err
}

// findUnguarded comes before readCode. It goes by the triggers alone, so a table that a migration hides is among them.
func (r *surveyor) findUnguarded(guards []guard) {
	var trigger shard.Row
	var triggers []shard.Row
	if guards != nil {
		r.read(listGuards, []any{&trigger.Key, &trigger.Value}, func() { triggers = append(triggers, trigger) })
	}
	for _, g := range guards {
		if !g.isAmong(triggers) {
			r.code.bar(g.name, writesUnguarded<<onWrite)
		}
	}
}

// checkGuarded comes before the vote, by a survey that is current. See [shard.Unguarded].
func (t *transaction) checkGuarded(ctx context.Context) error {
	if !t.store.isShard.Load() {
		return nil
	}
	for statement := range t.statements {
		if t.survey.judge(statement).stored&writesUnguarded == 0 {
			continue
		}
		if lacks, err := t.store.lacksASlot(ctx); !lacks {
			return err
		}
		table, err := t.store.FindUnguarded(ctx) // the survey also counts those that do not exist, as an outbox may never
		if table != "" {
			return shard.Unguarded(table)
		}
		return err
	}
	return nil
}
