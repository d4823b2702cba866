package hold_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/examples/hold"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/keelwrighttest"
)

const places = 30

type harbor struct {
	*testing.T
	hold.Desk
	books   map[string]*sql.DB
	restart []func()
}

func (h *harbor) ok(err error) {
	if h.Helper(); err != nil {
		h.Fatal(err)
	}
}

func newHarbor(t *testing.T) *harbor {
	notrun.SkipIf(t, localdb.Installed(localdb.Postgres))
	h := &harbor{T: t, books: map[string]*sql.DB{}}
	server, err := localdb.New(localdb.Postgres)
	h.ok(err)
	t.Cleanup(func() { h.ok(server.Close()) })
	cluster := keelwrighttest.New(t)
	for _, service := range []string{"vessel", "yard"} {
		h.ok(server.Create(service))
		db, err := server.Open(service)
		h.ok(err)
		t.Cleanup(func() { db.Close() })
		_, err = db.Exec(hold.Schema + fmt.Sprintf(`; INSERT INTO stock VALUES ('main', %d), ('full', 0)`, places))
		h.ok(err)
		store, err := hold.Open(context.Background(), server.DSN(service))
		h.ok(err)
		t.Cleanup(func() { store.Close() })
		stop := cluster.Serve(store, service)
		h.books[service], h.restart = db, append(h.restart, func() {
			stop()
			cluster.Serve(store, service)
		})
	}
	h.Client = cluster.Client()
	return h
}

// wantBooks sweeps until both services have the same holds, and the stock that those leave.
func (h *harbor) wantBooks(confirmed, held int) {
	h.Helper()
	want := fmt.Sprintf("%d confirmed, %d held, %d free", confirmed, held, places-confirmed-held)
	var counts, states [2]string
	for deadline := time.Now().Add(time.Minute); counts != [2]string{want, want} || states[0] != states[1]; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.Fatalf("the services have %q, and should have %s: %q", counts, want, states)
		}
		_ = h.Sweep(h.Context(), h.books["vessel"]) // the next one tries again
		for i, service := range []string{"vessel", "yard"} {
			h.ok(h.books[service].QueryRow(`SELECT format('%s confirmed, %s held, %s free', count(*) FILTER (WHERE state = 'confirmed'),
				count(*) FILTER (WHERE state NOT IN ('confirmed', 'expired')), (SELECT free FROM stock WHERE item = 'main')),
				coalesce(string_agg(ref || ' ' || state, ', ' ORDER BY ref), '') FROM holds`).Scan(&counts[i], &states[i]))
		}
	}
}

func TestAHoldIsConfirmedOrExpiresEverywhere(t *testing.T) {
	h, ctx := newHarbor(t), t.Context()
	h.ok(h.Hold(ctx, "paid", "main", "main", 15*time.Minute))
	h.ok(h.Hold(ctx, "paid", "main", "main", 15*time.Minute))
	h.ok(h.Hold(ctx, "abandoned", "main", "main", keelwright.Lease+time.Second))
	if err := h.Hold(ctx, "paid", "main", "full", time.Minute); !errors.Is(err, keelwright.ErrKeyReused) {
		t.Errorf("another order with the same reference gave %v", err)
	}
	if err := h.Hold(ctx, "no room", "main", "full", time.Minute); !errors.Is(err, keelwright.ErrAborted) {
		t.Errorf("a hold in a full yard gave %v", err)
	}
	for _, restart := range h.restart {
		restart()
	}
	h.wantBooks(0, 1) // which is later than any transaction could last

	if err := h.Confirm(ctx, "abandoned"); err != hold.ErrExpired {
		t.Errorf("a late payment gave %v", err)
	}
	h.ok(h.Confirm(ctx, "paid"))
	h.ok(h.Confirm(ctx, "paid"))
	h.wantBooks(1, 0)

	// These pay just around their deadlines, while sweeps run.
	var customers sync.WaitGroup
	paid := make(chan struct{}, places)
	for n := range places - 1 {
		ref, began := fmt.Sprint("race-", n), time.Now()
		h.ok(h.Hold(ctx, ref, "main", "main", time.Second))
		customers.Go(func() {
			time.Sleep(time.Until(began.Add(900*time.Millisecond + time.Duration(n)*5*time.Millisecond)))
			customers.Go(func() { _ = h.Sweep(ctx, h.books["vessel"]) })
			err := h.Confirm(ctx, ref)
			for err != nil && err != hold.ErrExpired && ctx.Err() == nil {
				err = h.Confirm(ctx, ref)
			}
			if err == nil {
				paid <- struct{}{}
			}
		})
	}
	customers.Wait()
	h.wantBooks(1+len(paid), 0)
}
