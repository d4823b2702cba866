package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

var (
	slots  = &reserve.Counter{Table: "vessels", Column: "free", Key: []string{"name"}}
	orders = &reserve.Rows{Table: "orders", Columns: []string{"text"}}
)

// A vessel is a service whose joined handler takes one of its slots for each order.
type vessel struct {
	service
	w       *world
	restart func()
	late    chan func() error // has what a goroutine could do that outlives the handler
}

func (w *world) startVessel(free int) *vessel {
	dsn, profile, v := w.newSchema(), w.cluster.ServiceProfile("vessel"), &vessel{w: w, late: make(chan func() error, 1)}
	v.db = must(sql.Open("pgx", dsn))
	must(v.db.Exec(fmt.Sprintf(`CREATE TABLE orders (n serial, text text);
		CREATE TABLE vessels (name text PRIMARY KEY, free int NOT NULL); INSERT INTO vessels VALUES ('aurora', %d)`, free)))
	var store *reserve.Store
	stop := func() { check(errors.Join(store.Close(), v.replica.Close())) } // in this order it releases nothing, as in a crash
	start := func() {
		store = must(reserve.Open(w.Context(), dsn, reserve.NoHandler, slots, orders))
		replica := must(keelwright.Start(w.Context(), profile, store))
		w.cluster.Await("vessel")
		v.replica, v.call = replica, w.dial(w.T, "vessel", w.listen(w.T, replica, func(ctx context.Context, order string) error {
			book := func() error {
				return reserve.Add(ctx, replica, func(hold *reserve.Hold) {
					hold.Take(slots, 1, "aurora")
					hold.Insert(orders, order)
				})
			}
			switch order {
			case "careless":
				_ = reserve.Add(ctx, replica, func(hold *reserve.Hold) { hold.Take(slots, 1) })
			case "lingering":
				v.late <- book
			}
			return book()
		}, func(string) {}))
	}
	start()
	v.restart = func() { stop(); start() }
	w.Cleanup(func() { stop(); check(v.db.Close()) })
	return v
}

// wantFree first waits until every outcome has been applied.
func (v *vessel) wantFree(want int) {
	v.w.Helper()
	var free, held int
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if check(v.db.QueryRow(`SELECT free, (SELECT count(*) FROM keelwright_held) FROM vessels`).Scan(&free, &held)); held == 0 {
			break
		}
	}
	if free != want || held != 0 {
		v.w.Fatalf("%d slots are free and %d parts are held, want %d and none", free, held, want)
	}
}

func TestAJoinedReservationCommitsWithTheOtherServicesOrNotAtAll(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		v, billing := w.startVessel(4), w.start("billing", 1, record)
		book := func(orders string, then func() error) error {
			return w.run(func(ctx context.Context) error {
				for order := range strings.FieldsSeq(orders) {
					_ = v.call(ctx, order)
				}
				return errors.Join(billing.call(ctx, orders), then())
			})
		}
		goOn := func() error { return nil }
		check(book("tea rice", goOn))
		w.wantError(book("salt", func() error { return errChangedMind }), errChangedMind, "")
		w.wantError(book("careless", goOn), keelwright.ErrAborted, "needs 1 values")
		w.wantError(book("one two three", goOn), keelwright.ErrAborted, "is sold out")
		w.wantError(v.call(outside, "plain"), errStatus, "needs a transaction")
		check(book("lingering", func() error {
			w.wantError((<-v.late)(), keelwright.ErrWorkEnded, "")
			return nil
		}))
		check(w.run(func(ctx context.Context) error { // the caller's own store
			return reserve.Add(ctx, v.replica, func(hold *reserve.Hold) { hold.Take(slots, 1, "aurora") })
		}))
		v.wantFree(0)
		w.want(&v.service, "tea rice lingering")
		w.want(billing, "desk:tea rice desk:lingering")
	})
}

func TestJoinedReservationsSellEachSlotOnceThroughFaults(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		const free, callers = 9, 16
		v, billing := w.startVessel(free), w.start("billing", 1, record)
		var restart, outage sync.Once
		var tries []error
		// The crash loses the first call, so the second must not commit alone.
		check(w.run(func(ctx context.Context) error {
			err := v.call(ctx, "before")
			restart.Do(v.restart)
			tries = append(tries, errors.Join(err, v.call(ctx, "after")))
			return tries[len(tries)-1]
		}))
		w.wantError(tries[0], keelwright.ErrElsewhere, "another replica")
		w.want(&v.service, "before after")

		var all sync.WaitGroup
		var sold atomic.Int64
		book := func() error {
			err := w.run(func(ctx context.Context) error {
				defer outage.Do(func() { w.cluster.StopAcceptor(0) })
				return errors.Join(v.call(ctx, "tea"), billing.call(ctx, "tea"))
			})
			if err == nil {
				sold.Add(1)
			} else if !errors.Is(err, keelwright.ErrAborted) && !errors.Is(err, keelwright.ErrRefused) {
				w.Error(err)
			}
			return err
		}
		for range callers {
			all.Go(func() {
				for !strings.Contains(fmt.Sprint(book()), "is sold out") && !w.Failed() && sold.Load() <= free {
				}
			})
		}
		all.Wait()
		v.wantFree(0)
		if booked, billed := countOrders(v.db), countOrders(billing.db); sold.Load() != free-2 || booked != free || billed != free-2 {
			w.Errorf("of %d slots, %d were sold, %d booked and %d billed", free-2, sold.Load(), booked-2, billed)
		}
	})
}
