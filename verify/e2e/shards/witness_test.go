package shards

import (
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// A SQL store keeps one claim for good, to show that the table is whole. Its name lies in a slot that the third shard is
// given, and a claim that moves will expire. As a control, a key that has moved does.
func TestAShardIsServedOnceTheKeysThatItWasGivenHaveExpired(t *testing.T) {
	inEachDatabase(t, func(t *testing.T, kind localdb.Kind) {
		b := newBank(t, onServer(kind)).split(3)
		desk, deposit := b.dial("desk"), keyAt(430, "old")
		b.deposit(desk, deposit)
		check(b.mover().Spread(b.ctx(), 3))

		store, db := b.stores[2].(keelwright.WorkStore), b.branches[2].(sqlBranch).db
		b.eventually("the moved key expires", func() bool {
			must(db.Exec(`UPDATE keelwright_clock SET micros = micros + 1000000000000`))
			var left int
			check(db.QueryRow(`SELECT COUNT(*) FROM keelwright_claim WHERE value = 'client/desk'`).Scan(&left))
			for range 2 { // the first reads the clock
				check(store.ExpireClaims(b.ctx(), time.Hour))
			}
			return left == 0
		})
		if _, err := store.Identity(b.ctx(), 1); err != nil {
			t.Fatal(err)
		} else if b.deposit(desk, deposit).Repeated {
			t.Error("the key has not expired")
		}
	})
}
