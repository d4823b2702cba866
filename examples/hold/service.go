// Package hold keeps a slot for minutes while a customer pays, and then confirms it or lets it expire, at every service
// or at none. README.md explains it.
package hold

import (
	"context"
	"encoding/json"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// Schema is each service's.
const Schema = `
CREATE TABLE stock (item text PRIMARY KEY, free int NOT NULL);
CREATE TABLE holds (ref text PRIMARY KEY, item text NOT NULL, until timestamptz NOT NULL, state text NOT NULL DEFAULT 'held');
CREATE INDEX ON holds (until) WHERE state = 'held'`

// An order is the payload of all three transactions.
type order struct {
	Do, Ref, Item string
	Until         time.Time
}

var (
	stock = &reserve.Counter{Table: "stock", Column: "free", Key: []string{"item"}}
	holds = &reserve.Rows{Table: "holds", Columns: []string{"ref", "item", "until"}}

	confirm = &reserve.Custom{
		Name:     "confirm",
		Reserve:  `UPDATE holds SET state = 'confirming' WHERE ref = $1 AND state = 'held' AND until > clock_timestamp()`,
		Declined: "the hold has expired",
		Confirm:  `UPDATE holds SET state = 'confirmed' WHERE ref = $1`,
		Cancel:   `UPDATE holds SET state = 'held' WHERE ref = $1`,
	}
	expire = &reserve.Custom{
		Name:     "expire",
		Reserve:  `UPDATE holds SET state = 'expiring' WHERE ref = $1 AND state = 'held' AND until <= clock_timestamp()`,
		Declined: "the hold is not due",
		Confirm: `WITH h AS (UPDATE holds SET state = 'expired' WHERE ref = $1 RETURNING item)
			UPDATE stock SET free = free + 1 FROM h WHERE stock.item = h.item`,
		Cancel: `UPDATE holds SET state = 'held' WHERE ref = $1`,
	}
)

// Open returns the store of a service that has things to hold.
func Open(ctx context.Context, database string) (*reserve.Store, error) {
	return reserve.Open(ctx, database, handle, stock, holds, confirm, expire)
}

func handle(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
	var o order
	if err := json.Unmarshal(req.Payload, &o); err != nil {
		return keelwright.Decline("cannot read the order: %v", err)
	}
	hold.Lock(o.Ref) // so that one which meets an undecided rival is tried again, and not declined
	switch o.Do {
	case "hold":
		hold.Take(stock, 1, o.Item)
		hold.Insert(holds, o.Ref, o.Item, o.Until)
	case "confirm":
		hold.Run(confirm, o.Ref)
	case "expire":
		hold.Run(expire, o.Ref)
	default:
		return keelwright.Decline("cannot do %q", o.Do)
	}
	return nil
}
