package demo

import (
	"context"
	"errors"
	"fmt"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ops/provision"
)

// books are what one service's store says, read from its disk after its process has ended.
type books struct {
	applied []keelwright.ID
	taken   int64 // from its stock
	held    int   // parts still prepared, with their locks
}

func (s service) readBooks(ctx context.Context, folder provision.Folder) (b books, err error) {
	db, err := s.open(folder)
	if err != nil {
		return b, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	for entry, err := range db.Ledger(1) {
		if err != nil {
			return b, err
		}
		b.applied = append(b.applied, entry.Tx)
	}
	left, err := db.Count(s.name, s.stock)
	if err != nil {
		return b, err
	}
	held, err := db.Held(ctx)
	b.taken, b.held = openingStock-left, len(held)
	return b, err
}

// audit checks that a service applied exactly the bookings that the client was told had
// committed, each once, and holds nothing.
func (s service) audit(b books, committed map[keelwright.ID]int64) error {
	seen := make(map[keelwright.ID]bool)
	var due int64
	for _, id := range b.applied {
		containers, ok := committed[id]
		if !ok {
			return fmt.Errorf("%s applied %s, which the client was not told had committed", s.name, id)
		}
		if seen[id] {
			return fmt.Errorf("%s applied %s twice", s.name, id)
		}
		seen[id] = true
		due += containers * s.perContainer
	}
	switch {
	case len(seen) != len(committed):
		return fmt.Errorf("%s applied only %d of %d committed bookings", s.name, len(seen), len(committed))
	case b.taken != due:
		return fmt.Errorf("%s took %d %s, but the bookings come to %d", s.name, b.taken, s.stock, due)
	case b.held > 0:
		return fmt.Errorf("%s still holds locks for %d bookings", s.name, b.held)
	}
	return nil
}
