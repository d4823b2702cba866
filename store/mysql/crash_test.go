package mysql_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/storetest"
)

// holdAny prepares the part of a number, under each kind of name in turn.
func holdAny(t *testing.T, store *mysql.Store, n uint32) (keelwright.Part, error) {
	ctx, req := t.Context(), sqltest.Request(n, fmt.Sprint(n))
	switch n % 3 {
	case 0:
		req.Roster = fmt.Append(nil, n, req.Service, "\x00")
		return req.Part, store.Prepare(ctx, req)
	case 1:
		return req.Part, store.Prepare(ctx, copied(req))
	}
	work, err := store.Begin(ctx, req.Service, keelwright.WorkInfo{Client: fmt.Sprint(n)})
	if err != nil {
		return req.Part, err
	}
	return req.Part, errors.Join(work.Call(ctx, req), work.Prepare(ctx, req))
}

// MySQL loses about half of its prepared transactions if their names differ in format.
func TestACrashLosesNoVoteWhateverNamesOtherTransactionsHave(t *testing.T) {
	aCrashLosesNoVote(t, dialect.Apart(t))
}

// The other tests run on MySQL 8.4, and on whichever MariaDB is installed.
func TestTheOldestAndTheNewestVersions(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"oldest", "newest"} {
		t.Run(version, func(t *testing.T) {
			dialect := dialect.OfVersion(t, version)
			storetest.RunWork(t, func(t *testing.T) storetest.Subject { return dialect.Database(t).Store() })
			dialect.JoinedSQLMeansWhatItDoesAlone(t, mysql.OpenDB)
			if isMySQL {
				aHeldPartKeepsMigrationsOut(t, dialect)
			}
			aCrashLosesNoVote(t, dialect)
		})
	}
}

func aCrashLosesNoVote(t *testing.T, dialect *sqltest.Dialect) {
	const parts = 60
	db, ctx := dialect.Database(t), t.Context()
	db.Do(`CREATE TABLE others (n INT PRIMARY KEY)`)
	store := open(t, db.DSN, count)
	formats := append([]uint32{0, 1, 131077, 1<<31 - 2, 1<<31 - 1}, either(nil, []uint32{0xcafebabe, 1<<32 - 1})...)
	for n := range uint32(parts) {
		_, err := holdAny(t, store, n)
		sqltest.Check(t, err)
		other, err := db.Conn(ctx)
		sqltest.Check(t, err)
		xid := fmt.Sprintf("'%-*d', '%*s', %d", 2+62*(n%2), n, 64*(n/2%2), "", formats[int(n)%len(formats)])
		if isMySQL && n == 1 {
			xid = "''"
		}
		script := fmt.Sprintf("XA START %s\nINSERT INTO others VALUES (%d)\nXA END %[1]s\nXA PREPARE %[1]s", xid, n)
		sqltest.Check(t, errors.Join(runLines(ctx, other, sqltest.Request(0, script)), other.Close()))
	}
	for crash := range 2 {
		db.Restart()
		if held, err := db.Store().Held(ctx); err != nil || len(held) != parts {
			t.Fatalf("after crash %d, %d of %d parts are held: %v", crash+1, len(held), parts, err)
		}
	}
}

// The server is killed while votes and outcomes are at every stage. The binary log is small, so that some crashes meet a new file.
func TestCrashesInMidCommitLoseNoVoteAndUndoNoOutcome(t *testing.T) {
	db, ctx := dialect.Apart(t, "log_bin=binlog", "sync_binlog=1", "max_binlog_size=65536").Database(t), t.Context()
	var next atomic.Uint32
	var commits atomic.Int64
	clerk := asUser(db, "clerk", requiredGrants(db)...)
	for _, dsn := range []string{db.DSN, clerk, db.DSN, clerk} {
		store := open(t, dsn, count)
		var unfinished sync.Map // whether to commit, by part
		var callers sync.WaitGroup
		finish := func(part keelwright.Part, commit bool) error {
			if commit {
				return store.Commit(ctx, part)
			}
			return store.Abort(ctx, part)
		}
		var stop atomic.Bool
		for range 8 {
			callers.Go(func() {
				for !stop.Load() {
					n := next.Add(1)
					part, err := holdAny(t, store, n)
					commit := err == nil && n%5 > 0
					if commit {
						commits.Add(1)
					}
					if err != nil || finish(part, commit) != nil {
						unfinished.Store(part, commit)
						return
					}
				}
			})
		}
		before := commits.Load()
		sqltest.Eventually(t, "parts commit", func() bool { return commits.Load() > before+50 })
		db.Restart()
		stop.Store(true)
		callers.Wait()
		for part, commit := range unfinished.Range {
			var err error
			sqltest.Eventually(t, "the outcome is answered", func() bool {
				err = finish(part.(keelwright.Part), commit.(bool))
				return err == nil || errors.Is(err, keelwright.ErrLost)
			})
			sqltest.Check(t, err)
		}
		if held, err := db.Store().Held(ctx); err != nil || len(held) > 0 {
			t.Fatalf("parts that were finished are held again: %v, %v", held, err)
		}
		db.WantTotal(commits.Load())
	}
}
