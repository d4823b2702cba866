package sqltest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
)

// A claim is the furthest that any replica has said that a part got.
type claim struct {
	req                      keelwright.Request
	voted, committed, vetoed atomic.Bool
}

// AFailoverUnderLoadKeepsEveryClaim has two replicas race through the same parts while the standby is cut
// off, the waits for it are cancelled, and the primary crashes. The standby must bear out all they said.
func (d *Dialect) AFailoverUnderLoadKeepsEveryClaim(t *testing.T) {
	const workers, enough = 8, 200
	pair := d.AsService().Pair(t)
	db := pair.Database(t)
	replicas := []Store{db.replica(), db.replica()}
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	var serial, commits atomic.Uint32
	var claims [workers][]*claim
	for w := range workers {
		load.Go(func() {
			for ctx.Err() == nil {
				n := serial.Add(1)
				c := &claim{req: withRoster(Request(n, fmt.Sprint(n)), 40+int(n%3)*40)}
				claims[w] = append(claims[w], c)
				var both sync.WaitGroup
				for i, replica := range replicas {
					both.Go(func() { c.pursue(ctx, replica, i == 0 && n%4 == 0) })
				}
				if both.Wait(); c.committed.Load() {
					commits.Add(1)
				} else if !c.vetoed.Load() {
					time.Sleep(20 * time.Millisecond) // a dead server fails calls at once, and each part is checked later
				}
			}
		})
	}
	for _, last := range []bool{false, true} {
		from := commits.Load()
		Eventually(t, "parts commit", func() bool { return commits.Load() > from+enough })
		Check(t, pair.Cut())
		for range 20 {
			Eventually(t, "a statement waits for the standby", func() bool { return db.Interrupt() > 0 })
		}
		if !last {
			Check(t, pair.Heal())
		}
	}
	Check(t, pair.FailOver())
	stop()
	load.Wait()

	db = pair.Promoted(db)
	store, ctx := db.replica(), t.Context()
	var applied int64
	for _, list := range claims {
		for _, c := range list {
			got, err := store.Recover(ctx, c.req.Part, none)
			Check(t, err)
			if c.committed.Load() && got.State != keelwright.PartCommitted || c.voted.Load() && got.State == keelwright.PartVetoed ||
				c.vetoed.Load() && got.State != keelwright.PartVetoed || got.State == keelwright.PartHeld && len(got.Roster) != len(c.req.Roster) {
				t.Errorf("%v was voted for: %t, committed: %t, vetoed: %t, and the standby has %+v",
					c.req.Tx, c.voted.Load(), c.committed.Load(), c.vetoed.Load(), got)
			}
			if got.State == keelwright.PartCommitted {
				applied++
			}
		}
	}
	db.WantTotal(applied)
}

// pursue prepares the part or tries to veto it, and commits it if it is held. It notes what the store said.
func (c *claim) pursue(ctx context.Context, store Store, veto bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var got keelwright.Record
	if veto {
		got, _ = store.Recover(ctx, c.req.Part, none)
	} else if err := store.Prepare(ctx, c.req); err == nil {
		got.State = keelwright.PartHeld
	} else if errors.Is(err, keelwright.ErrVetoed) {
		got.State = keelwright.PartVetoed
	}
	switch {
	case store.Sync(ctx) != nil:
	case got.State == keelwright.PartVetoed:
		c.vetoed.Store(true)
	case got.State != 0:
		c.voted.Store(true)
		if store.Commit(ctx, c.req.Part) == nil && store.Sync(ctx) == nil {
			c.committed.Store(true)
		}
	}
}
