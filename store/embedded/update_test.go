package embedded_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// Update commits at once, so an abort would leave its change behind.
func TestUpdateRefusesTheContextOfATransaction(t *testing.T) {
	var db *embedded.DB
	update := func(ctx context.Context) error {
		return db.Update(ctx, "vessel", func(tx *embedded.Tx) error { return tx.Add("aurora", 1) })
	}
	refuse := func(ctx context.Context) error {
		if err := update(ctx); !errors.Is(err, keelwright.ErrInvalid) {
			t.Errorf("Update returned %v, want ErrInvalid", err)
		}
		return keelwright.Decline("no")
	}
	db, err := embedded.Open(t.TempDir(), func(ctx context.Context, _ *embedded.Tx, _ keelwright.Request) error { return refuse(ctx) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	cluster := keelwrighttest.New(t)
	cluster.Serve(db, "vessel")
	client := cluster.Client()

	// Each of these aborts.
	_, _ = client.Commit(t.Context(), keelwright.Op{Service: "vessel"})
	_, _ = client.Run(t.Context(), func(ctx context.Context) error {
		_, _ = keelwright.Step(ctx, "vessel", nil)
		return refuse(ctx)
	})

	if err := update(t.Context()); err != nil {
		t.Fatalf("outside any transaction: %v", err)
	}
	if n, err := db.Count("vessel", "aurora"); n != 1 || err != nil {
		t.Errorf("the count is %d, %v, want only the update from outside", n, err)
	}
}

// The service has another store, which is the control.
func TestARefusedStoreTakesNoUpdate(t *testing.T) {
	cluster, ctx := keelwrighttest.New(t), t.Context()
	var stores [2]*embedded.DB
	for i := range stores {
		db, err := embedded.Open(t.TempDir(), nil)
		if err != nil {
			t.Fatal(err)
		}
		stores[i] = db
		t.Cleanup(func() { db.Close() })
	}
	right, wrong := stores[0], stores[1]
	add := func(tx *embedded.Tx) error { return tx.Add("aurora", 1) }
	cluster.Serve(right, "vessel")
	if err := right.Update(ctx, "vessel", add); err != nil {
		t.Fatal(err)
	}
	if err := keelwright.Serve(ctx, cluster.ServiceProfile("vessel"), wrong); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Fatalf("Serve = %v", err)
	}
	if err := wrong.Update(ctx, "vessel", add); !errors.Is(err, keelwright.ErrWrongStore) {
		t.Errorf("Update = %v, want ErrWrongStore", err)
	}
	if n, err := wrong.Count("vessel", "aurora"); n != 0 || err != nil {
		t.Errorf("the count is %d, %v", n, err)
	}
}

// The wrong store is started in an outage. The control is the right one, which was admitted before that.
func TestAStoreThatIsServedIsNotReadBeforeTheVerdict(t *testing.T) {
	cluster := keelwrighttest.New(t)
	serve := func() *embedded.DB {
		db, err := embedded.Open(t.TempDir(), nil)
		if err != nil {
			t.Fatal(err)
		}
		service, err := keelwright.Start(t.Context(), cluster.ServiceProfile("vessel"), db)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = service.Close(), db.Close() })
		return db
	}
	right := serve()
	if err := right.Update(t.Context(), "vessel", func(tx *embedded.Tx) error { return tx.Add("aurora", 1) }); err != nil {
		t.Fatal(err)
	}
	for i := range 3 {
		cluster.StopAcceptor(i)
	}
	wrong, answers := serve(), make(chan error, 2)
	go func() {
		_, err := wrong.Count("vessel", "aurora")
		answers <- err
	}()
	go func() {
		var err error
		for _, err = range wrong.Keys("vessel") {
		}
		answers <- err
	}()
	if n, err := right.Count("vessel", "aurora"); n != 1 || err != nil {
		t.Errorf("the right store gave %d, %v", n, err)
	}
	if time.Sleep(500 * time.Millisecond); len(answers) > 0 {
		t.Fatalf("the wrong store was read in the outage, with the error %v", <-answers)
	}
	for i := range 3 {
		cluster.StartAcceptor(i)
	}
	for range 2 {
		if err := <-answers; !errors.Is(err, keelwright.ErrWrongStore) {
			t.Errorf("a read of the wrong store returned %v", err)
		}
	}
}
