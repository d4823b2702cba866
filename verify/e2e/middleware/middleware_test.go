package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
)

var errChangedMind = errors.New("the caller has changed its mind")

// The vessel calls billing, which calls the vessel back. Each handler sees the client's name.
func TestNestedCallsCommitOrAbortTogether(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		var vessel, billing *service
		vessel = w.start("vessel", 1, func(ctx context.Context, db *sql.DB, order string) error {
			if err := record(ctx, db, order); err != nil || order == "paid" {
				return err
			}
			return billing.call(ctx, order)
		})
		billing = w.start("billing", 1, func(ctx context.Context, db *sql.DB, order string) error {
			return errors.Join(record(ctx, db, order), vessel.call(ctx, "paid"))
		})
		w.wantError(w.run(func(ctx context.Context) error { return errors.Join(vessel.call(ctx, "tea"), errChangedMind) }), errChangedMind, "")
		check(w.run(func(ctx context.Context) error { return vessel.call(ctx, "wool") }))
		check(vessel.call(outside, "alone"))
		w.want(vessel, "desk:wool desk:paid :alone :paid")
		w.want(billing, "desk:wool :alone")
	})
}

func TestTheCallerDecidesWhatAHandlersErrorMeans(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		yard := w.start("yard", 1, func(ctx context.Context, db *sql.DB, order string) error {
			if order == "bay-1" {
				return errors.New("taken")
			}
			return record(ctx, db, order)
		})
		check(w.run(func(ctx context.Context) error {
			w.wantError(yard.call(ctx, "bay-1"), errStatus, "taken")
			return yard.call(ctx, "bay-2")
		}))
		w.want(yard, "desk:bay-2")
	})
}

func TestAConflictBelowIsTriedAgain(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		billing := w.start("billing", 1, record)
		vessel := w.start("vessel", 1, func(ctx context.Context, db *sql.DB, order string) error {
			return errors.Join(record(ctx, db, order), billing.call(ctx, order))
		})
		holder := must(billing.db.BeginTx(outside, nil))
		must(holder.Exec(`LOCK TABLE orders`))
		check(w.run(func(ctx context.Context) error {
			err := vessel.call(ctx, "tea")
			if err != nil {
				_ = holder.Rollback()
			}
			return err
		}))
		w.want(vessel, "desk:tea")
		w.want(billing, "desk:tea")
	})
}

func TestLaterCallsFindTheReplicaThatHasTheWork(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		var mu sync.Mutex
		used := map[*sql.DB]bool{}
		yard := w.start("yard", 3, func(ctx context.Context, db *sql.DB, order string) error {
			mu.Lock()
			used[db] = true
			mu.Unlock()
			if order == "ping" {
				return nil
			}
			return record(ctx, db, order)
		})
		for len(used) < 3 { // until the load balancer uses them all
			check(yard.call(outside, "ping"))
		}
		err := w.run(func(ctx context.Context) error {
			errs := make([]error, 4)
			var calls sync.WaitGroup
			for i := range 3 {
				calls.Go(func() { errs[i] = yard.call(ctx, "box") })
			}
			calls.Wait()
			errs[3] = yard.call(ctx, "last")
			return errors.Join(errs...)
		})
		if w.name == "stream" { // which cannot be sent again
			w.wantError(err, keelwright.ErrElsewhere, "load balancer")
			w.want(yard, "")
			return
		}
		check(err)
		w.want(yard, "desk:box desk:box desk:box desk:last")
	})
}

// The outsider has the very ticket of a call that is part of a live transaction.
func TestAnOutsiderCanNeitherJoinNorAbort(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		var intrusions atomic.Int64
		guarded := func(ctx context.Context, db *sql.DB, order string) error {
			if order == "stolen" {
				intrusions.Add(1)
			}
			return record(ctx, db, order)
		}
		yard, billing, tries := w.start("yard", 2, guarded), w.start("billing", 1, guarded), 0
		first, second := w.dial(w.T, "yard", yard.addresses[0]), yard.call
		if w.name == "stream" {
			second = first
		}
		check(w.run(func(ctx context.Context) error {
			tries++
			check(first(ctx, "first"))
			ticket := <-w.tickets
			for range 2 {
				w.wantError(w.forge(w.T, yard.addresses[0], ticket, "stolen"), nil, "made before")
				w.wantError(w.forge(w.T, yard.addresses[1], ticket, "stolen"), nil, "another replica")
			}
			w.wantError(w.forge(w.T, billing.addresses[0], ticket, "stolen"), nil, "it is for the service yard")
			w.wantError(w.forge(w.T, yard.addresses[0], ticket[:len(ticket)-8]+"AAAAAAAA", "stolen"), nil, "signature")
			w.wantError(w.forge(w.T, yard.addresses[0], "", "stolen"), nil, "malformed")
			return errors.Join(second(ctx, "second"), second(ctx, "third"), billing.call(ctx, "bill"))
		}))
		if tries != 1 || intrusions.Load() != 0 {
			w.Errorf("the transaction took %d tries, and the outsider reached a handler %d times", tries, intrusions.Load())
		}
		w.want(yard, "desk:first desk:second desk:third")
		w.want(billing, "desk:bill")
	})
}

func TestAClientJoinsOnlyTheServicesInItsCredential(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		billing := w.start("billing", 1, record)
		w.client = w.cluster.Dial(w.cluster.ClientProfile("clerk", "yard"))
		w.wantError(w.run(func(ctx context.Context) error { return billing.call(ctx, "tea") }), keelwright.ErrAborted, "may not address billing")
		w.want(billing, "")
	})
}

func TestACallWithNoReceiptAbortsEvenIfItsErrorIsIgnored(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		var hangUp context.CancelFunc
		yard := w.start("yard", 1, func(ctx context.Context, db *sql.DB, order string) error {
			err := record(ctx, db, order)
			if order == "lost" {
				hangUp()
				<-ctx.Done()
			} else if order == "panic" {
				panic(http.ErrAbortHandler)
			}
			return err
		})
		bare := w.dial(w.T, "bare", w.listen(w.T, nil, func(context.Context, string) error { return nil }, func(string) {}))
		failures := map[string]caller{"lost": yard.call, "bare": bare}
		if w.name == "http" { // in gRPC a panic ends the process
			failures["panic"] = yard.call
		}
		for order, call := range failures {
			want := keelwright.ErrAborted
			if order == "bare" {
				want = keelwright.ErrEscaped
			}
			w.wantError(w.run(func(ctx context.Context) error {
				check(yard.call(ctx, "tea"))
				ctx, hangUp = context.WithCancel(ctx)
				defer hangUp()
				_ = call(ctx, order)
				return nil
			}), want, "sent no receipt")
			w.want(yard, "")
		}
	})
}

// Such a call would be answered as usual, and its changes would be rolled back when the lease ran out.
func TestACallThatOutlivesItsTransactionFails(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		late := make(chan context.Context, 100)
		billing := w.start("billing", 1, record)
		vessel := w.start("vessel", 1, func(ctx context.Context, _ *sql.DB, _ string) error {
			keelwright.MayDoNothing(ctx)
			late <- context.WithoutCancel(ctx)
			return nil
		})
		check(w.run(func(ctx context.Context) error {
			late <- context.WithoutCancel(ctx)
			return vessel.call(ctx, "slot")
		}))
		close(late)
		for ctx := range late {
			if err := billing.call(ctx, "in the background"); !errors.Is(err, keelwright.ErrInvalid) {
				w.Errorf("a call with the context of a function or handler that had returned gave %v", err)
			}
		}
		w.want(billing, "")
	})
}

// security.md: "Somebody who has seen the header of a joined HTTP or gRPC call can neither join nor abort its transaction."
// The outsider sends a used ticket to a second replica, half of whose connections are in use.
func TestAUsedTicketAtABusyReplicaDoesNotAbortItsTransaction(t *testing.T) {
	for _, mode := range []string{"control", "replayed"} {
		t.Run(mode, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			yard := w.start("yard", 2, record)
			first, second := w.dial(t, "yard", yard.addresses[0]), w.dial(t, "yard", yard.addresses[1])
			var others sync.WaitGroup
			busy, done := make(chan struct{}), make(chan struct{})
			defer others.Wait()
			defer close(done)
			for range 16 { // of the 32 that OpenDB allows
				others.Go(func() {
					_ = w.run(func(ctx context.Context) error {
						check(second(ctx, "other"))
						busy <- struct{}{}
						<-done
						return errChangedMind
					})
				})
				<-busy
				<-w.tickets
			}
			err := w.run(func(ctx context.Context) error {
				check(first(ctx, "first"))
				if ticket := <-w.tickets; mode == "replayed" {
					others.Go(func() { _ = w.forge(t, yard.addresses[1], ticket, "stolen") })
					<-w.tickets
					time.Sleep(100 * time.Millisecond)
				}
				return yard.call(ctx, "second") // which goes to the second replica, and then to the first
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
