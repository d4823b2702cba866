package apitest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

// An aging store has no receipts once it is old, as after the cluster's retention. A real one takes minutes to drop them.
type aging struct {
	*embedded.DB
	old *atomic.Bool
}

func (a *aging) Confirm(ctx context.Context, part keelwright.Part) error {
	if a.old.Load() {
		return keelwright.ErrForgotten
	}
	return a.DB.Confirm(ctx, part)
}

func TestARetryIsAnsweredAfterTheAcceptorsHaveForgottenTheOutcome(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	dir := t.TempDir()
	c := must(localcluster.Start(ctx, localcluster.Config{Binary: must(localcluster.Build(dir)), Dir: dir + "/cluster", Services: []string{"yard", "vessel"}, Retention: time.Second}))
	defer c.Stop()
	var old atomic.Bool
	for _, name := range []string{"yard", "vessel"} {
		db := must(embedded.Open(dir+"/"+name, counter))
		defer db.Close()
		defer must(keelwright.Start(ctx, c.Service(name), &aging{db, &old})).Close()
		check(c.Await(ctx, name))
	}
	client := must(keelwright.Dial(ctx, c.Client()))
	defer client.Close()

	ops := []keelwright.Op{{Service: "yard", Payload: []byte("slot")}}
	first := must(client.Exec(ctx, ops, keelwright.Key("yard", "order-1")))
	run := func() (keelwright.Result, error) {
		return client.Run(ctx, func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, "vessel", []byte("slot"))
			return err
		}, keelwright.Key("yard", "order-2"), keelwright.ReadYourWrites())
	}
	ran := must(run())
	for must(client.Lookup(ctx, first.ID)) != keelwright.Expired {
		time.Sleep(200 * time.Millisecond)
	}
	old.Store(true)
	if again, err := client.Exec(ctx, ops, keelwright.Key("yard", "order-1")); err != nil || !again.Repeated || again.ID != first.ID || string(again.Values["yard"]) != "1" {
		t.Errorf("Exec = %+v, %v, want a repeat of %+v", again, err, first)
	}
	if again, err := run(); err != nil || !again.Repeated || again.ID != ran.ID {
		t.Errorf("Run = %+v, %v, want a repeat of %+v", again, err, ran)
	}
	if fetched, err := client.Await(ctx, first.ID, "yard"); err != nil || string(fetched.Values["yard"]) != "1" {
		t.Errorf("Await = %+v, %v, want %+v", fetched, err, first)
	}
}

func TestALateRetryIsAnsweredThoughAStoreKeepsNoResults(t *testing.T) {
	t.Parallel()
	story := func(t *testing.T, late bool) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		yard, vessel := must(embedded.Open(t.TempDir(), counter)), must(embedded.Open(t.TempDir(), func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }))
		t.Cleanup(func() { _, _ = yard.Close(), vessel.Close() })
		cluster, old := keelwrighttest.New(t), new(atomic.Bool)
		cluster.Serve(yard, "yard")
		cluster.Serve(struct{ keelwright.Store }{&aging{vessel, old}}, "vessel")
		for range 2 {
			if _, err := cluster.Client().Exec(ctx, []keelwright.Op{{Service: "vessel"}}, keelwright.Key("yard", "order-1"), keelwright.ReadYourWrites()); err != nil {
				t.Fatal(err)
			}
			old.Store(late)
		}
	}
	t.Run("control", func(t *testing.T) { story(t, false) })
	t.Run("after the retention", func(t *testing.T) {
		knownbug.Fails(t, "open-14")
		story(t, true)
	})
}
