package sqltest

import (
	"context"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ticket"
)

// A ledger is a store that records tickets.
type ledger interface {
	keelwright.WorkStore
	ticket.Ledger
}

func (db *Database) ledger() ledger {
	store, err := db.dialect.Open(db.t.Context(), db.DSN)
	Check(db.t, err)
	db.t.Cleanup(func() { Check(db.t, store.Close()) })
	return store.(ledger)
}

// beginWith begins some work as a service does for a call with a ticket. It returns the context of that call's
// UseTicket.
func beginWith(t *testing.T, store ledger, name, key byte) (context.Context, keelwright.Work, error) {
	ctx := ticket.WithOffer(t.Context(), &ticket.Offer{Key: [32]byte{key}})
	work, err := store.Begin(ctx, "yard", keelwright.WorkInfo{Name: [16]byte{name}, Joined: true})
	if err == nil {
		t.Cleanup(work.Discard)
	}
	return ctx, work, err
}

func wantTicket(ctx context.Context, t *testing.T, store ledger, key byte, wantNew bool) {
	t.Helper()
	if isNew, err := store.UseTicket(ctx, [32]byte{key}); isNew != wantNew || err != nil {
		t.Fatalf("UseTicket = %t, %v, want %t", isNew, err, wantNew)
	}
}

// ATicketThatWentWithAnOpeningOutlastsItsWorkAndACrash is for PostgreSQL, which is told to leave a commit in memory.
func (d *Dialect) ATicketThatWentWithAnOpeningOutlastsItsWorkAndACrash(t *testing.T) {
	t.Parallel()
	db := d.Private(t)
	db.Restart("wal_writer_delay=10s", "synchronous_commit=off")
	for run, wantNew := range []bool{true, false} {
		store := db.ledger()
		ctx, _, err := beginWith(t, store, byte(run), 1)
		if Check(t, err); ticket.OfferIn(ctx).Recorded != wantNew {
			t.Errorf("the opening says that it has recorded the ticket: %t", !wantNew)
		}
		wantTicket(ctx, t, store, 1, wantNew)
		db.Restart()
	}
}

// ACallWhoseWorkIsElsewhereKeepsItsTicket is for a store that takes a [ticket.Offer].
func (d *Dialect) ACallWhoseWorkIsElsewhereKeepsItsTicket(t *testing.T) {
	t.Parallel()
	db := d.Private(t)
	replicas := []ledger{db.ledger(), db.ledger()}
	for name := range byte(100) { // two calls of one try come to two replicas at once
		var works [2]keelwright.Work
		var errs [2]error
		var done [2]<-chan error
		for i, store := range replicas {
			done[i] = Go(func() error {
				_, works[i], errs[i] = beginWith(t, store, name, 2*name+byte(i))
				return nil
			})
		}
		<-done[0]
		<-done[1]
		winner, loser := byte(0), byte(1)
		if errs[0] != nil {
			winner, loser = 1, 0
		}
		if errs[winner] != nil || !errors.Is(errs[loser], keelwright.ErrElsewhere) {
			t.Fatalf("the replicas answered %v", errs)
		}
		wantTicket(t.Context(), t, replicas[winner], 2*name+loser, true)
		wantTicket(t.Context(), t, replicas[loser], 2*name+winner, false)
		works[winner].Discard()
	}
}

// WorkOpensWithoutItsTicketWhileMaintenanceLocksTheClaims takes a statement that keeps out inserts.
func (d *Dialect) WorkOpensWithoutItsTicketWhileMaintenanceLocksTheClaims(t *testing.T, maintenance string) {
	t.Parallel()
	db := d.Private(t)
	store := db.ledger()
	locker, err := db.BeginTx(t.Context(), nil)
	Check(t, err)
	_, err = locker.Exec(maintenance)
	Check(t, err)
	ctx, _, err := beginWith(t, store, 1, 1)
	Check(t, errors.Join(err, locker.Commit()))
	wantTicket(ctx, t, store, 1, true)
	wantTicket(t.Context(), t, store, 1, false)
}
