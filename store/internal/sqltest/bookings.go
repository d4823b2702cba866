package sqltest

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// BookingsStayWholeAcrossAFailover has clients book through a real cluster. One of the two services has two
// replicas, and its primary loses its standby and then crashes. The rows must agree with each other and
// with what the clients were told, and no lock may be left.
func (d *Dialect) BookingsStayWholeAcrossAFailover(t *testing.T) {
	const clients, enough = 8, 100
	d = d.AsService()
	pair := d.Pair(t)
	yard, billing := pair.Database(t), d.Database(t)
	stores := []keelwright.Store{billing.replica()}
	var proxies []*localdb.Proxy
	for range 2 {
		store, proxy := yard.Proxied()
		stores, proxies = append(stores, store), append(proxies, proxy)
	}
	cluster := keelwrighttest.New(t)
	for i, service := range []string{"billing", "yard", "yard"} {
		cluster.Serve(stores[i], service)
	}

	var load sync.WaitGroup
	var stopped atomic.Bool
	var serial, commits atomic.Uint32
	var told sync.Map // the result of each booking, by its key
	defer load.Wait()
	defer stopped.Store(true)
	client := cluster.Client()
	for range clients {
		load.Go(func() {
			for !stopped.Load() {
				key := fmt.Append(nil, serial.Add(1))
				_, err := client.Commit(t.Context(), keelwright.Op{Service: "billing", Payload: key}, keelwright.Op{Service: "yard", Payload: key})
				if told.Store(string(key), err); err == nil {
					commits.Add(1)
				}
			}
		})
	}
	awaitCommits := func(what string) {
		from := commits.Load()
		Eventually(t, what, func() bool { return commits.Load() > from+enough })
	}
	awaitCommits("bookings commit")
	Check(t, pair.Cut())
	for range 5 {
		Eventually(t, "a statement waits for the standby", func() bool { return yard.Interrupt() > 0 })
	}
	Check(t, pair.FailOver())
	for _, proxy := range proxies {
		proxy.Redirect(pair.Standby.Address)
	}
	awaitCommits("bookings commit after the failover")
	stopped.Store(true)
	load.Wait()

	for _, store := range stores {
		Eventually(t, "nothing is held", func() bool {
			held, err := store.Held(t.Context())
			return len(held) == 0 && err == nil
		})
	}
	yardRows, billingRows := pair.Promoted(yard).counts(), billing.counts()
	for key, result := range told.Range {
		a, b := yardRows[fmt.Sprint("yard/", key)], billingRows[fmt.Sprint("billing/", key)]
		err, _ := result.(error)
		if a != b || a > 1 || (a == 1) != (err == nil) && !errors.Is(err, keelwright.ErrUnknown) {
			t.Errorf("booking %s was applied %d and %d times, and its result was %v", key, a, b, err)
		}
	}
}

func (db *Database) counts() map[string]int64 {
	rows, err := db.Query(`SELECT k, n FROM counts`)
	Check(db.t, err)
	defer rows.Close()
	counts := map[string]int64{}
	for rows.Next() {
		var key string
		var n int64
		Check(db.t, rows.Scan(&key, &n))
		counts[key] = n
	}
	Check(db.t, rows.Err())
	return counts
}
