package shards

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/internal/shard"
)

func TestAMoveLeavesAnotherServiceInTheSameStoreWorking(t *testing.T) {
	t.Parallel()
	story := func(t *testing.T, moves bool) {
		b := newBank(t, onServer(localdb.Postgres)).split(2)
		b.cluster.Serve(b.branches[0].open(), "quotes")
		if moves {
			b.moveOnce()
		}
		c := b.cluster.Dial(b.cluster.ClientProfile("desk", "quotes"))
		if _, err := patiently(func() (keelwright.ID, error) {
			return c.Commit(b.ctx(), keelwright.Op{Service: "quotes", Payload: []byte(customerIn(false))})
		}); err != nil {
			t.Error(err)
		}
	}
	t.Run("before the first", func(t *testing.T) { story(t, false) })
	t.Run("after it", func(t *testing.T) { story(t, true) })
}

func TestAFirstMoveThatWaitsForADumpHoldsUpNoOtherWork(t *testing.T) {
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB} {
		t.Run(string(kind), func(t *testing.T) {
			if kind == localdb.MariaDB {
				knownbug.Fails(t, "open-33")
			}
			b := newBank(t, onServer(kind)).split(2)
			c, dump := b.dial("desk"), must(b.branches[0].(sqlBranch).db.Begin())
			defer dump.Rollback()
			check(dump.QueryRow(`SELECT COUNT(*) FROM keelwright_fence`).Scan(new(int)))
			shut := make(chan error, 1)
			go func() { shut <- b.stores[0].(shard.Store).ShutOutReplicas(b.Context()) }()
			time.Sleep(time.Second) // a slow machine can only make the test miss it
			if _, err := c.Commit(b.ctx(), op(customerIn(false)+"/meanwhile")); err != nil {
				t.Error(err)
			}
			if err := <-shut; !errors.Is(err, keelwright.ErrConflict) {
				t.Errorf("the change did not wait for the dump: %v", err)
			}
		})
	}
}

// An open transaction with a fence row stands for a slow handler, in a slot that is not moving. PostgreSQL is the control.
func TestAMoveDoesNotWaitForASlowPartOfAnotherSlot(t *testing.T) {
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB} {
		t.Run(string(kind), func(t *testing.T) {
			if kind == localdb.MariaDB {
				knownbug.Fails(t, "open-34")
			}
			b := newBank(t, onServer(kind)).split(2)
			b.moveOnce()
			slow := must(b.branches[0].(sqlBranch).db.Begin())
			defer slow.Rollback()
			must(slow.Exec(`INSERT INTO keelwright_fence (part, vetoed) VALUES ('` + strings.Repeat("x", 40) + `', FALSE)`))
			ctx, stop := context.WithCancel(b.ctx())
			defer stop()
			m, last := b.mover(), ""
			m.Report = func(format string, args ...any) {
				if last = fmt.Sprintf(format, args...); strings.HasPrefix(last, "moved") {
					stop()
				} else if kind == localdb.MariaDB && strings.Contains(last, "has not ended") {
					time.AfterFunc(3*time.Second, stop)
				}
			}
			if err := m.Spread(ctx, 2); !strings.HasPrefix(last, "moved") {
				t.Errorf("nothing moved: %s: %v", last, err)
			}
		})
	}
}
