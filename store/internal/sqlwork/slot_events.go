package sqlwork

import (
	"context"
	"strconv"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
)

// eventWait is well within a lease, so that the mover hears why it must wait.
const eventPoll, eventWait = 5 * time.Millisecond, time.Second

// AwaitEvents implements [shard.Outbox]. An event does not say whose slot it is, so this waits for all that have a key, and so an order.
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
