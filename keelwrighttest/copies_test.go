package keelwrighttest_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/word"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/embedded"
)

func TestACopyOfAStoreIsServedOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	cluster, dir, copyDir := keelwrighttest.New(t), t.TempDir(), t.TempDir()
	original, profile := openVesselIn(t, dir), cluster.ServiceProfile("vessel")
	stop := cluster.Serve(original, "vessel")
	if err := snapshot(copyDir, dir); err != nil {
		t.Fatal(err)
	}
	twin := openVesselIn(t, copyDir)
	for _, when := range []string{"beside its original", "again, once that has stopped"} {
		if err := keelwright.Serve(patiently(t), profile, twin); !errors.Is(err, keelwright.ErrWrongStore) || !strings.Contains(err.Error(), "KEELWRIGHT_STORE_GENERATION=1") {
			t.Fatalf("a copy was started %s, and Serve returned %v", when, err)
		}
		stop()
	}
	service, err := keelwright.Start(context.Background(), profile, twin, word.In(keelwright.Serve(patiently(t), profile, twin)))
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	cluster.Await("vessel")
	if _, err := cluster.Client().Exec(patiently(t), []keelwright.Op{{Service: "vessel"}}, keelwright.ReadYourWrites()); err != nil || slotsSold(t, twin) != 1 {
		t.Errorf("the chosen copy has sold %d slots, and Exec returned %v", slotsSold(t, twin), err)
	}
}

// A severed store is one replica's way to a database, which it can lose.
type severed struct {
	*embedded.DB
	lost     atomic.Bool
	hangs    bool
	prepares atomic.Int32
}

func (s *severed) reach(ctx context.Context) error {
	for s.hangs && s.lost.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if s.lost.Load() {
		return errors.New("no route to the database")
	}
	return nil
}

func (s *severed) Prepare(ctx context.Context, req keelwright.Request) error {
	s.prepares.Add(1)
	if err := s.reach(ctx); err != nil {
		return err
	}
	return s.DB.Prepare(ctx, req)
}

// Begin says that work is meant to pass Prepare by.
func (s *severed) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	return s.DB.Begin(ctx, service, info)
}

func (s *severed) Held(ctx context.Context) ([]keelwright.Part, error) {
	if err := s.reach(ctx); err != nil {
		return nil, err
	}
	return s.DB.Held(ctx)
}

func TestNewTransactionsAvoidAReplicaThatHasLostItsDatabase(t *testing.T) {
	t.Parallel()
	for name, hangs := range map[string]bool{"its calls fail": false, "its calls hang": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, db, ctx := keelwrighttest.New(t), openVessel(t), patiently(t)
			sick := &severed{DB: db, hangs: hangs}
			cluster.Serve(db, "vessel")
			cluster.Serve(sick, "vessel")
			// await commits until twenty in a row have avoided the sick replica, or until one has reached it.
			await := func(reached bool, what string) {
				for ctx.Err() == nil {
					before := sick.prepares.Load()
					for i := 0; i < 20 && sick.prepares.Load() == before; i++ {
						if _, err := cluster.Client().Commit(ctx, keelwright.Op{Service: "vessel"}); err != nil {
							i--
						}
						if ctx.Err() != nil {
							t.Fatal(what)
						}
					}
					if sick.prepares.Load() != before == reached {
						return
					}
				}
				t.Fatal(what)
			}
			await(true, "control: a healthy replica gets no work")
			sick.lost.Store(true)
			await(false, "new transactions still go to the replica that has lost its database")
			sick.lost.Store(false)
			await(true, "the replica has its database back, and gets no work")
		})
	}
}
