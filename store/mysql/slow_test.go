package mysql_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/internal/sqltest"
)

// Each call that has waited a second suspects maintenance, and looks for its part in another way. If each cost the server
// its own statements, one slow moment would bring enough load to keep the server slow.
func TestCallsThatWaitForASlowServerDoNotAddToItsLoad(t *testing.T) {
	db, ctx := dialect.Apart(t).Database(t), t.Context()
	store, proxy := db.Proxied()
	load := func() int64 { return db.Status("Com_xa_recover") + db.Status("Com_insert") }
	caught := proxy.Catch("SELECT part, vetoed, roster")
	before, began := load(), time.Now()
	var calls sync.WaitGroup
	for n := range uint32(100) {
		calls.Go(func() { _ = store.Abort(ctx, sqltest.Request(n, "").Part) })
		calls.Go(func() { _, _ = store.Recover(ctx, sqltest.Request(100+n, "").Part, keelwright.Register{}) })
	}
	inspection := <-caught
	time.Sleep(2500 * time.Millisecond) // a slow machine can only make the test miss some load
	added, took := load()-before, time.Since(began)
	inspection.Deliver()
	if calls.Wait(); added > int64(20*took.Seconds()) {
		t.Errorf("200 calls that waited for %v made %d listings and writes", took, added)
	}
}

// The server ends a transaction that is idle for so long, as it must in case the replica has frozen.
func TestATransactionThatWaitedTooLongForTheCatalogIsTriedAgain(t *testing.T) {
	db, ctx, req := dialect.Apart(t).Database(t), t.Context(), sqltest.Request(1, "k")
	store, proxy := db.Proxied()
	db.Do(`CREATE TABLE migrated (n INT PRIMARY KEY)`)
	caught := proxy.Catch("SHOW GRANTS")
	vote := sqltest.Go(func() error { return store.Prepare(ctx, req) })
	survey := <-caught
	time.Sleep(sqlstore.StallLimit)
	survey.Deliver()
	if err := <-vote; !errors.Is(err, keelwright.ErrConflict) || !strings.Contains(fmt.Sprint(err), "catalog") {
		t.Errorf("Prepare = %v", err)
	}
	sqltest.Eventually(t, "the next try commits", func() bool { return store.Prepare(ctx, req) == nil && store.Commit(ctx, req.Part) == nil })
	db.WantTotal(1)
}
