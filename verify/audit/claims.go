//go:build linux

package main

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// With the habit Claims, the reservation store sells one sailing in three with Take, one with Run and one with Claim.
var (
	berths = &reserve.Unique{Table: "berths", Key: []string{"sailing", "n"}}
	cabins = &reserve.Rows{Table: "cabins", Columns: []string{"n", "deck", "taker"}}
	sale   = &reserve.Custom{
		Name:     "sale",
		Reserve:  "UPDATE slots SET free = free - 1 WHERE sailing = $1 AND free > 0",
		Declined: "sold out",
		Confirm:  "INSERT INTO sales VALUES ($1)",
		Cancel:   "UPDATE slots SET free = free + 1 WHERE sailing = $1",
	}
	forClaims = []string{
		"CREATE TABLE berths (sailing int, n int, PRIMARY KEY (sailing, n))",
		"CREATE TABLE decks (n bigint PRIMARY KEY)",
		"CREATE TABLE cabins (n bigint PRIMARY KEY, deck bigint REFERENCES decks, taker text)",
	}
)

func sellSlot(hold *reserve.Hold, sailing int64, everyWay bool) {
	switch {
	case everyWay && sailing%3 == 1:
		hold.Run(sale, sailing)
	case everyWay && sailing%3 == 2:
		hold.Claim(berths, sailing, rand.N(slotsEach))
		hold.Insert(sales, sailing)
	default:
		hold.Take(slots, 1, sailing)
		hold.Insert(sales, sailing)
	}
}

// contend has a part insert a cabin, and about the time of its vote has the application take that key, or delete
// the cabin's deck. Either of the two may lose, but a part that has voted must still be able to commit.
func contend(ctx context.Context, hold *reserve.Hold, db *sql.DB) error {
	n := rand.Int64()
	if _, err := db.ExecContext(ctx, "INSERT INTO decks VALUES ($1)", n); err != nil {
		return err
	}
	hold.Insert(cabins, n, n, "a part")
	statement := []string{"INSERT INTO cabins VALUES ($1, $1, 'the application')", "DELETE FROM decks WHERE n = $1"}[rand.N(2)]
	time.AfterFunc(rand.N(20*time.Millisecond), func() { db.Exec(statement, n) })
	return nil
}

func (r *rig) countCabins(db *sql.DB) error {
	takers, err := column(context.Background(), db, "SELECT taker FROM cabins")
	for _, taker := range takers {
		r.record.add(event{Kind: reached, Text: fmt.Sprint("cabins taken by ", taker), Count: 1})
	}
	return err
}
