package shards

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// docs/guides/deploying.md, for a service with shards. Nobody repeats a deposit.
func TestEachShardsReplicaIsReplacedWithNoFailedDeposit(t *testing.T) {
	b := newBank(t, onServer(localdb.Postgres)).split(2)
	check(b.mover().Spread(b.ctx(), 2))
	c := b.dial("desk")
	b.deposit(c, customerIn(false)+"/first")
	b.deposit(c, customerIn(true)+"/first")
	deposits := []string{customerIn(false) + "/first", customerIn(true) + "/first"}
	var made atomic.Int64
	var stopping atomic.Bool
	var customer sync.WaitGroup
	stop := func() {
		stopping.Store(true)
		customer.Wait()
	}
	defer stop()
	customer.Go(func() {
		for n := 0; !stopping.Load(); n++ {
			deposit := fmt.Sprint(customerIn(n%2 == 1), "/", n)
			if _, err := c.Exec(b.ctx(), []keelwright.Op{op(deposit)}, keelwright.Key(service, deposit), keelwright.ReadYourWrites()); err != nil {
				t.Errorf("%s: %v", deposit, err)
			}
			deposits = append(deposits, deposit)
			made.Add(1)
		}
	})
	for n, old := range b.served {
		var opts []keelwright.Option
		if n == 0 {
			opts = append(opts, keelwright.WithShards(1))
		}
		next := b.start(n, b.branches[n].open(), opts...)
		b.eventually("the new replica is ready", func() bool { return next.Ready() == nil })
		check(old.Drain(b.ctx()))
		check(old.Close())
		before := made.Load()
		b.eventually("more deposits are made", func() bool { return made.Load() >= before+20 })
	}
	stop()
	b.audit(deposits...)
}
