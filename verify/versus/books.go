package main

import (
	"database/sql"
	"fmt"
	"maps"
	"slices"
)

// books are what one service's database holds.
type books struct {
	items map[int]int // by booking
	taken map[int]int // units, by item
}

func readBooks(db *sql.DB) (b books, err error) {
	if b.items, err = readPairs[int, int](db, `SELECT booking, item FROM bookings`); err == nil {
		b.taken, err = readPairs[int, int](db, fmt.Sprintf(`SELECT item, %d - free FROM stock WHERE free <> %[1]d`, stocked))
	}
	return b, err
}

// readPairs returns a query's second column by its first.
func readPairs[K comparable, V any](db *sql.DB, query string) (map[K]V, error) {
	rows, err := db.Query(query)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	pairs := map[K]V{}
	for rows.Next() {
		var key K
		var value V
		if err := rows.Scan(&key, &value); err != nil {
			return nil, err
		}
		pairs[key] = value
	}
	return pairs, rows.Err()
}

// audit checks that each stock row matches its bookings, that each booking is in all of its services or in none,
// and that this is what the client was told. What is wrong may pass as outcomes arrive.
func audit(all []books, plan []booking, answers []answer) error {
	found := map[int][]part{}
	for service, b := range all {
		sold := map[int]int{}
		for id, item := range b.items {
			found[id] = append(found[id], part{service, item})
			sold[item]++
		}
		if !maps.Equal(sold, b.taken) {
			return fmt.Errorf("the stock of %s does not match its bookings", serviceName(service))
		}
	}
	var partial, misled int
	for i, b := range plan {
		whole := slices.Equal(found[b.ID], slices.SortedFunc(slices.Values(b.Parts), func(a, b part) int { return a.Service - b.Service }))
		switch told := answers[i].Outcome; {
		case !whole && len(found[b.ID]) > 0:
			partial++
		case whole && told == failed, !whole && told == committed:
			misled++
		}
		delete(found, b.ID)
	}
	if partial+misled+len(found) > 0 {
		return fmt.Errorf("%d bookings are not whole, %d are not as the client was told, and %d were never made", partial, misled, len(found))
	}
	return nil
}
