package shards

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/store/mysql"
)

// A hinderedCopier calls a function before it deletes.
type hinderedCopier struct {
	copier
	hinder func()
}

func (c hinderedCopier) DeleteSlots(ctx context.Context, tx mysql.Tx, first, last int) error {
	c.hinder()
	return c.copier.DeleteSlots(ctx, tx, first, last)
}

// In MariaDB a statement that meets a lock is repeated, and the server counts the rows of both attempts.
// If the lock outlasts the second attempt, that is a conflict, and the move goes on too.
func TestAMoveGoesOnThoughItsDeletionMeetsALockHalfway(t *testing.T) {
	newBranch, customer := onServer(localdb.MariaDB), customerAt(shard.Slots)
	var holder sync.WaitGroup
	defer holder.Wait()
	b := newBank(t, func(t *testing.T) branch {
		at := newBranch(t).(sqlBranch)
		at.extra = append(at.extra, mysql.WithSlotCopier(hinderedCopier{hinder: sync.OnceFunc(func() {
			tx := must(at.db.Begin())
			must(tx.Exec(`DO (SELECT n FROM deposits WHERE name = '` + customer + `/2' FOR UPDATE)`))
			holder.Go(func() {
				time.Sleep(30 * time.Millisecond)
				check(tx.Rollback())
			})
		})}))
		return at
	}).split(2)
	c := b.dial("desk")
	b.deposit(c, customer+"/1")
	b.deposit(c, customer+"/2")
	if err := b.mover().Spread(b.ctx(), 2); err != nil {
		t.Fatal(err)
	}
	b.audit(customer+"/1", customer+"/2")
}
