package postgres_test

import (
	"context"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/ticket"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
)

// beginWith begins some work as a service does for a call with a ticket. It returns the context of that call's UseTicket.
func beginWith(t *testing.T, store *postgres.Store, name, key byte) (context.Context, keelwright.Work, error) {
	ctx := ticket.WithOffer(t.Context(), &ticket.Offer{Key: [32]byte{key}})
	work, err := store.Begin(ctx, "yard", keelwright.WorkInfo{Name: [16]byte{name}, Joined: true})
	if err == nil {
		t.Cleanup(work.Discard)
	}
	return ctx, work, err
}

func wantTicket(ctx context.Context, t *testing.T, store *postgres.Store, key byte, wantNew bool) {
	t.Helper()
	if isNew, err := store.UseTicket(ctx, [32]byte{key}); isNew != wantNew || err != nil {
		t.Fatalf("UseTicket = %t, %v, want %t", isNew, err, wantNew)
	}
}

func TestATicketThatWentWithAnOpeningOutlastsItsWorkAndACrash(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	db.Restart("wal_writer_delay=10s", "synchronous_commit=off")
	for _, wantNew := range []bool{true, false} {
		store := open(t, db.DSN, postgres.NoHandler)
		ctx, _, err := beginWith(t, store, 1, 1)
		if sqltest.Check(t, err); ticket.OfferIn(ctx).Recorded != wantNew {
			t.Errorf("the opening says that it has recorded the ticket: %t", !wantNew)
		}
		wantTicket(ctx, t, store, 1, wantNew)
		db.Restart()
	}
}

func TestACallWhoseWorkIsElsewhereKeepsItsTicket(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	replicas := []*postgres.Store{open(t, db.DSN, postgres.NoHandler), open(t, db.DSN, postgres.NoHandler)}
	for name := range byte(100) { // two calls of one try come to two replicas at once
		var works [2]keelwright.Work
		var errs [2]error
		var done [2]<-chan error
		for i, store := range replicas {
			done[i] = sqltest.Go(func() error {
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

func TestWorkOpensWithoutItsTicketWhileMaintenanceLocksTheClaims(t *testing.T) {
	t.Parallel()
	db := dialect.Private(t)
	store := open(t, db.DSN, postgres.NoHandler)
	reindex, err := db.BeginTx(t.Context(), nil)
	sqltest.Check(t, err)
	_, err = reindex.Exec(`REINDEX TABLE keelwright_claim`)
	sqltest.Check(t, err)
	ctx, _, err := beginWith(t, store, 1, 1)
	sqltest.Check(t, errors.Join(err, reindex.Commit()))
	wantTicket(ctx, t, store, 1, true)
	wantTicket(t.Context(), t, store, 1, false)
}
