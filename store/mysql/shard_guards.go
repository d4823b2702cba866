// Safety: a mistake in this file can give a wrong answer.

package mysql

import (
	"context"
	"crypto/sha256"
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

// trigger shares a row's slot as the fence does, so that closing the slot waits for the writer.
func (g guard) trigger(event string) (prefix, statement string) {
	prefix = fmt.Sprintf("%s%.8x", guardPrefix, sha256.Sum256(fmt.Append(nil, g.shardedTable, event)))
	// The rest of the name is random, since a table that a migration has renamed keeps its triggers.
	statement = fmt.Sprintf("CREATE TRIGGER %s_%08x AFTER %s ON %s FOR EACH ROW BEGIN DECLARE found_phase INT;",
		prefix, rand.Uint32(), event, backquote(g.name))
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
	return prefix, statement + " END"
}

// GuardRows is for [keelwright.Serve].
func (s *Store) GuardRows(ctx context.Context, name string) error {
	if len(s.sharded) == 0 {
		return shard.NothingToGuard{Decline: errNoTables}
	}
	ctx, cancel := s.watch.Bound(ctx)
	defer cancel()
	var guards []guard
	for _, table := range s.sharded {
		guards = append(guards, table.rowGuard())
	}
	if outboxes, err := sqlwork.ReadRows(ctx, s.outcomes, slotStatements.FindOutbox); err != nil {
		return err
	} else if len(outboxes) > 0 {
		guards = append(guards, eventGuard(name))
	}
	var missing error
	for _, table := range guards {
		if err := s.guardTable(ctx, table); isConflict(err) {
			return sqlwork.ErrTableKept
		} else if isLasting(err) {
			declined := keelwright.Decline("it cannot add triggers to %s: %v", table.name, err)
			if n := number(err); n != unknownTable && n != unknownColumn {
				return declined
			}
			missing = shard.NothingToGuard{Decline: declined}
		} else if err != nil {
			return err
		}
	}
	if missing == nil {
		s.ownsGuards.Store(true)
	}
	return missing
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
	for event := range table.slots {
		prefix, statement := table.trigger(event)
		if err == nil && !slices.ContainsFunc(has, func(r shard.Row) bool { return strings.HasPrefix(string(r.Key), prefix) && !isReplaced(r) }) {
			err = s.alter(ctx, statement) // which waits for every transaction that has used the table
		}
	}
	for _, r := range has {
		if err == nil && isReplaced(r) {
			err = s.alter(ctx, `DROP TRIGGER IF EXISTS `+backquote(string(r.Key)))
		}
	}
	return err
}
