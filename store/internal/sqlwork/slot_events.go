package sqlwork

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// NotOurEvent is the guard's answer to an event. MySQL allows 128 characters.
const NotOurEvent = "keelwright: the key of this event is not served at this shard: " +
	"give it the key that chose the shard, or none"

// IsOrderedEventOf returns SQL that tells whether a trigger's NEW event has a key, and may be a service's. Only one
// shard at a time may add a key's events, since each has a relay of its own. A neighbour's events have no slots.
func IsOrderedEventOf(service string) string {
	return fmt.Sprintf(`LENGTH(NEW.event_key) > 0 AND (LENGTH(NEW.id) <> %d OR RIGHT(NEW.id, %d) = '%s')`,
		shard.EventRandomLength+shard.EventTagLength, shard.EventTagLength, shard.EventTag(service))
}

// eventWait is well within a lease, so that the mover hears why it must wait.
const eventPoll, eventWait = 5 * time.Millisecond, time.Second

// AwaitEvents implements [shard.Outbox]. It waits for all that have a key, and so an order, whatever their slot.
// The relay deletes an event once the broker has it.
func (t SlotTx) AwaitEvents(ctx context.Context) error {
	err := t.Outside(func(db Querier) error {
		if tables, err := ReadRows(ctx, db, t.FindOutbox); len(tables) == 0 || err != nil {
			return err
		}
		for began, earlier := time.Now(), ""; ; {
			last, err := ReadRows(ctx, db, `SELECT seq, id FROM keelwright_outbox WHERE LENGTH(event_key) > 0`+earlier+` ORDER BY seq DESC LIMIT 1`)
			if len(last) == 0 || err != nil {
				return err
			}
			seq, err := strconv.ParseInt(string(last[0].Key), 10, 64)
			if err != nil {
				return err
			} else if time.Since(began) >= eventWait || sqlstore.Sleep(ctx, eventPoll) != nil {
				return keelwright.Decline("%v", shard.ErrUnpublished)
			}
			earlier = " AND seq <= " + strconv.FormatInt(seq, 10)
		}
	})
	if t.IsDenied(err) {
		return keelwright.Decline("it cannot tell whether its events have been published until its user has SELECT on keelwright_outbox")
	}
	return err
}
