//go:build linux

package main

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"time"
)

var forSeats = []string{"CREATE TABLE seats (sailing int)", "CREATE INDEX by_sailing ON seats (sailing)"}

// locksFor has, for each driver, ways in which ordinary code locks a number and unlocks it. Each is right in a
// database of its own, so in a joined call it must either hold until the outcome or fail.
var locksFor = map[string][][2]string{
	"pgx": {
		{"SELECT pg_advisory_lock(%d)", "SELECT pg_advisory_unlock(%d)"},
		{"SELECT pg_advisory_xact_lock(%d)", ""},
	},
	"mysql": {
		{"SELECT GET_LOCK('%d', 1)", "SELECT RELEASE_LOCK('%d')"},
		{"INSERT INTO stock VALUES ('s%d', 1) ON DUPLICATE KEY UPDATE n = n + 1", ""},
	},
}

// sellSeat sells one of the current sailing's slots, if under its lock it finds one left.
func (a application) sellSeat(ctx context.Context) error {
	conn, err := a.db.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	ways := locksFor[a.driver]
	way := rand.N(len(ways))
	sailing := int(time.Now().Unix()%sailings)*len(ways) + way
	if unlock := ways[way][1]; unlock != "" {
		defer conn.ExecContext(ctx, fmt.Sprintf(unlock, sailing))
	}
	tx, err := conn.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	var sold int
	if _, err := tx.ExecContext(ctx, fmt.Sprintf(ways[way][0], sailing)); err != nil {
		return err
	} else if err := tx.QueryRowContext(ctx, fmt.Sprint("SELECT count(*) FROM seats WHERE sailing = ", sailing)).Scan(&sold); err != nil {
		return err
	}
	if sold < seatsEach {
		if _, err := tx.ExecContext(ctx, fmt.Sprintf("INSERT INTO seats VALUES (%d)", sailing)); err != nil {
			return err
		}
	}
	return tx.Commit()
}

const seatsEach = 2

// countSeats records each sailing's sales as if all but seatsEach of its slots had been sold beforehand.
func (r *rig) countSeats(service string, st sqlStore) error {
	db, err := sql.Open(st.driver, st.from)
	if err != nil {
		return err
	}
	defer db.Close()
	sailings, err := column(context.Background(), db, "SELECT sailing FROM seats")
	sold := map[string]int{}
	for _, sailing := range sailings {
		sold[sailing]++
	}
	for sailing, n := range sold {
		r.record.add(event{Kind: counted, Node: service, Text: sailing, Count: slotsEach - seatsEach + n, Left: seatsEach - n})
	}
	return err
}
