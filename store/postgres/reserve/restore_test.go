package reserve_test

import (
	"errors"
	"testing"

	"github.com/keelwright/keelwright/store/internal/sqltest"
)

func TestNoVoteFollowsARestore(t *testing.T) {
	dialect.Apart(t).NoVoteFollowsARestore(t, sqltest.ByDeleting, sqltest.ByTruncating)
}

// The idle replica has never seen the commit that is lost, so its copy of the log is still right.
func TestAnIdleReplicaNoticesARestore(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	idle, err := openDeclared(ctx, db.DSN)
	sqltest.Check(t, err)
	defer idle.Close()
	busy := db.Store()
	book := func(store sqltest.Store, n uint32) {
		req := sqltest.Request(n, "k")
		_, err := store.Identity(ctx, 1)
		sqltest.Check(t, errors.Join(err, store.Prepare(ctx, req), store.Commit(ctx, req.Part)))
	}
	book(neverHangs{idle}, 1)
	db.Do(`VACUUM FULL keelwright_format`)
	if book(neverHangs{idle}, 2); idle.Failovers() > 0 {
		t.Fatal("maintenance has counted as a failover")
	}
	backup := db.Backup()
	book(busy.(sqltest.Store), 3)
	sqltest.Check(t, backup.Restore(sqltest.ByDeleting))
	if book(neverHangs{idle}, 4); idle.Failovers() == 0 {
		t.Error("the restore has not counted as a failover")
	}
}
