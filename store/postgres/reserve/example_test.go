package reserve_test

import (
	"context"
	"encoding/json"
	"log"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// These are the service's own tables.
const harborTables = `
	CREATE TABLE vessels (name text PRIMARY KEY, free int NOT NULL);
	CREATE TABLE berths (port text, day date, vessel text NOT NULL, confirmed boolean NOT NULL, PRIMARY KEY (port, day));
	CREATE TABLE bookings (ref varchar(12) PRIMARY KEY, vessel text NOT NULL REFERENCES vessels, slots int CHECK (slots < 100));
	CREATE TABLE accounts (name text PRIMARY KEY, balance bigint NOT NULL, pending bigint NOT NULL DEFAULT 0)`

var (
	slots    = &reserve.Counter{Table: "vessels", Column: "free", Key: []string{"name"}}
	berths   = &reserve.Unique{Table: "berths", Key: []string{"port", "day"}, Columns: []string{"vessel"}, Confirmed: "confirmed"}
	bookings = &reserve.Rows{Table: "bookings", Columns: []string{"ref", "vessel", "slots"}}

	// The balance does not change until the commit, and until then the amount is shown as pending.
	charge = &reserve.Custom{
		Name:     "charge",
		Reserve:  `UPDATE accounts SET pending = pending + $2 WHERE name = $1 AND balance - pending >= $2`,
		Declined: "the account has too little credit",
		Confirm:  `UPDATE accounts SET pending = pending - $2, balance = balance - $2 WHERE name = $1`,
		Cancel:   `UPDATE accounts SET pending = pending - $2 WHERE name = $1`,
	}
)

type order struct {
	Ref, Vessel, Port, Day, Account string
	Slots                           int64
}

func book(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
	var o order
	if err := json.Unmarshal(req.Payload, &o); err != nil {
		return keelwright.Decline("cannot read the order: %v", err)
	}
	hold.Take(slots, o.Slots, o.Vessel)
	hold.Insert(bookings, o.Ref, o.Vessel, o.Slots)
	if o.Port != "" {
		hold.Claim(berths, o.Port, o.Day, o.Vessel)
	}
	if o.Account != "" {
		hold.Run(charge, o.Account, 100*o.Slots)
	}
	return nil
}

// A service that sells slots on vessels, with a berth if one is asked for, and charges for them.
func Example() {
	ctx := context.Background()
	store, err := reserve.Open(ctx, "postgres://vessel@db/harborline", book, slots, berths, bookings, charge)
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	if err := keelwright.Serve(ctx, "vessel.toml", store); err != nil {
		log.Print(err)
	}
}
