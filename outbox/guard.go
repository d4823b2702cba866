package outbox

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/keelwright/keelwright/internal/shard"
)

// A shard looks for new tables every two seconds, and gives the outbox a trigger that refuses other shards' events.
const guardWait, guardPoll = 15 * time.Second, 50 * time.Millisecond

// guardQueries each give a number.
type guardQueries struct {
	lacksGuard  string // is 1 if the database may be a shard, and the user sees no guard on the outbox
	othersSlots string // counts the slots that the shard does not serve. With none it adds no guards
}

var postgresGuard = guardQueries{
	lacksGuard: `SELECT (to_regprocedure('keelwright_slot_guard()') IS NOT NULL AND NOT EXISTS (SELECT FROM pg_trigger
		WHERE tgrelid = 'keelwright_outbox'::regclass AND tgname = 'keelwright_event_guard'))::int`,
	othersSlots: fmt.Sprintf(`SELECT COUNT(*) FROM keelwright_claim WHERE k > decode('%[1]x0000', 'hex')
		AND k < decode('%[1]xffff', 'hex') AND get_byte(value, 1) <> %d`, shard.SlotPrefix, shard.Open),
}

var mariaDBGuard = guardQueries{
	// These servers hide triggers in silence, so only the slots can show that none is needed.
	lacksGuard: `SELECT COUNT(*) = 0 FROM information_schema.triggers WHERE event_object_schema = DATABASE()
		AND event_object_table = 'keelwright_outbox' AND trigger_name LIKE 'keelwright_slot_guard_%'`,
	othersSlots: fmt.Sprintf(`SELECT COUNT(*) FROM keelwright_claim WHERE k > X'%[1]x0000' AND k < X'%[1]xffff'
		AND ASCII(SUBSTRING(value, 2)) <> %d`, shard.SlotPrefix, shard.Open),
}

var errUnguarded = errors.New("this database is a shard, and its service has not yet guarded the new outbox " +
	"against other shards' events, or this user lacks TRIGGER and cannot see that: " +
	"see that the service is running, read its log, and try again")

// awaitGuard comes before the first lease is made. So no program gets an outbox that is new at a shard until it is
// guarded, whoever made the table, and one that has been opened before never waits.
func (s session) awaitGuard(ctx context.Context) error {
	if leases, err := s.number(ctx, `SELECT COUNT(*) FROM keelwright_relay WHERE id <> 0`); leases > 0 || err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < guardWait; {
		if lacks, err := s.number(ctx, s.guard.lacksGuard); lacks == 0 || err != nil {
			return err
		}
		if others, err := s.number(ctx, s.guard.othersSlots); err != nil && strings.Contains(err.Error(), noSuchTable) {
			return nil // no store has been opened here
		} else if err != nil {
			return fmt.Errorf("a new outbox's first Open needs SELECT on keelwright_claim, to find a shard: %w", err)
		} else if others == 0 {
			return nil
		}
		select {
		case <-ctx.Done():
			return errors.Join(errUnguarded, ctx.Err())
		case <-time.After(guardPoll):
		}
	}
	return errUnguarded
}
