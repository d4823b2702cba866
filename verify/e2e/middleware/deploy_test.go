package middleware_test

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/postgres"
)

// adopt-3. The balancer stops using the first replica between a try's two calls.
func TestATryWhoseReplicaLeavesItsBalancerIsMadeAgain(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		yard := w.start("yard", 2, record)
		leaving, staying := w.dial(w.T, "yard", yard.addresses[0]), w.dial(w.T, "yard", yard.addresses[1])
		first := leaving
		check(w.run(func(ctx context.Context) error {
			err := first(ctx, "box")
			first = staying
			return errors.Join(err, staying(ctx, "last"))
		}))
		w.want(yard, "desk:box desk:last")
	})
}

func TestACallThatCouldNotConnectIsTriedAgain(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		yard, closed := w.start("yard", 1, record), listen()
		check(closed.Close())
		nobody := w.dial(w.T, "yard", closed.Addr().String())
		next := nobody
		check(w.run(func(ctx context.Context) error {
			call := next
			next = yard.call
			return call(ctx, "box")
		}))
		w.want(yard, "desk:box")

		err := w.run(func(ctx context.Context) error { return nobody(ctx, "box") })
		aborted, ok := err.(*keelwright.AbortedError)
		if !ok || aborted.Cause != keelwright.CauseUnreachable || aborted.Service != "yard" || aborted.Unanswered != "" {
			w.Fatalf("if nobody ever listens, the error is %#v", err)
		}
	})
}

func TestAReplicaThatDrainsFinishesItsOpenWork(t *testing.T) {
	w := newWorld(t, httpProtocol)
	yard, tries := w.start("yard", 1, record), 0
	check(yard.replica.Ready())
	stopped := make(chan error, 1)
	_, err := w.client.Run(t.Context(), func(ctx context.Context) error {
		if tries++; tries > 1 {
			return errors.New("the first try was lost")
		}
		check(yard.call(ctx, "box"))
		go func() { stopped <- errors.Join(yard.replica.Drain(context.Background()), yard.replica.Close()) }()
		for yard.replica.Ready() == nil {
			time.Sleep(time.Millisecond)
		}
		brief, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		defer cancel()
		if err := yard.replica.Drain(brief); err != context.DeadlineExceeded {
			t.Errorf("with work open, Drain returned %v", err)
		}
		return yard.call(ctx, "last")
	})
	check(errors.Join(err, <-stopped))
	w.want(yard, "desk:box desk:last")
}

func TestAServiceIsReadyOnceItsStoreIsCheckedAndStaysSoInAnOutage(t *testing.T) {
	w := newWorld(t, httpProtocol)
	db, running := w.open("yard")
	profile := w.cluster.ServiceProfile("billing")
	for i := range keelwrighttest.Acceptors {
		w.cluster.StopAcceptor(i)
	}
	pool, starting, err := postgres.OpenDB(t.Context(), w.newSchema(), keelwright.WithProfile(must(os.ReadFile(profile))))
	check(err)
	defer pool.Close()
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(50 * time.Millisecond) {
		check(running.Ready())
		w.wantError(starting.Ready(), nil, "")
	}
	for i := range keelwrighttest.Acceptors {
		w.cluster.StartAcceptor(i)
	}
	for began := time.Now(); starting.Ready() != nil; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal(starting.Ready())
		}
	}
	check(db.Close())
	w.wantError(running.Ready(), nil, "has stopped")
}
