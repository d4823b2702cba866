package embedded

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelwright/keelwright"
)

// A queue is a store on a fake clock, in which part 10 holds the key.
type queue struct {
	*testing.T
	db      *DB
	results map[uint64]chan error
}

func withHolder(t *testing.T, hold func(*Tx) error, f func(q queue)) {
	db := open(t, vfs.NewMem(), scripted) // outside, so that Pebble keeps the real clock
	check(t, db.Update(t.Context(), "s", add(100)))
	// Pebble shares a read among those who want one block, which must not cross the bubble's edge.
	for built := false; !built; time.Sleep(time.Millisecond) {
		db.rowFilter.mu.Lock()
		built = db.rowFilter.complete
		db.rowFilter.mu.Unlock()
	}
	synctest.Test(t, func(t *testing.T) {
		check(t, prepare(t.Context(), db, 10, hold))
		f(queue{t, db, map[uint64]chan error{}})
	})
}

func (q queue) start(ctx context.Context, n uint64, f func(*Tx) error) {
	result := make(chan error, 1)
	q.results[n] = result
	go func() { result <- prepare(ctx, q.db, n, f) }()
	synctest.Wait()
}

func (q queue) wantResult(n uint64, want error) {
	q.Helper()
	synctest.Wait()
	select {
	case err := <-q.results[n]:
		wantErr(q.T, err, want)
	default:
		q.Fatalf("part %d is waiting, want %v", n, want)
	}
}

func (q queue) wantWaiting(n uint64) {
	q.Helper()
	synctest.Wait()
	if len(q.results[n]) > 0 {
		q.Fatalf("part %d got %v, want it waiting", n, <-q.results[n])
	}
}

func (q queue) commit(n uint64) { check(q, q.db.Commit(q.Context(), part(n))) }

func TestOnlyTheHigherWaits(t *testing.T) {
	withHolder(t, lock, func(q queue) {
		q.start(q.Context(), 9, lock)
		q.wantResult(9, keelwright.ErrConflict)
		q.start(q.Context(), 11, lock)
		q.wantWaiting(11)
		q.commit(10)
		q.wantResult(11, nil)
		q.start(q.Context(), 12, lock)
		q.wantWaiting(12)
		q.commit(11)
		q.wantResult(12, nil)
	})
}

func TestWaitsAreBounded(t *testing.T) {
	withHolder(t, lock, func(q queue) {
		q.start(q.Context(), 20, lock)
		q.start(q.Context(), 21, lock)
		q.wantResult(21, keelwright.ErrConflict)
		q.wantWaiting(20)
		time.Sleep(maxWait)
		q.wantResult(20, keelwright.ErrConflict)
		q.commit(10)
		check(q, prepare(q.Context(), q.db, 1, lock))
	})
}

func TestNobodyWaitsForAStuckHolder(t *testing.T) {
	withHolder(t, lock, func(q queue) {
		time.Sleep(stuckAfter + 1)
		q.start(q.Context(), 11, lock)
		q.wantResult(11, keelwright.ErrConflict)
	})
}

func TestEscrowDoesNotPassAWaitingLock(t *testing.T) {
	withHolder(t, take(1), func(q queue) {
		ctx, cancel := context.WithCancel(q.Context())
		q.start(ctx, 11, lock)
		q.start(q.Context(), 12, take(1))
		q.wantResult(12, keelwright.ErrConflict)
		q.wantWaiting(11)
		cancel()
		q.wantResult(11, context.Canceled)
		q.start(q.Context(), 12, take(1))
		q.wantResult(12, nil)
	})
}

func TestAnUpgradeWaitsAndSeesTheCommit(t *testing.T) {
	withHolder(t, take(1), func(q queue) {
		var count int64
		q.start(q.Context(), 11, both(take(2), func(tx *Tx) (err error) {
			count, err = tx.Count("k")
			return err
		}))
		q.wantWaiting(11)
		q.commit(10)
		q.wantResult(11, nil)
		if count != 97 {
			q.Fatalf("the count is %d, want 97", count)
		}
	})
}

func TestAKeyThatIsWantedTooOftenSaysSoUntilItIsNot(t *testing.T) {
	withHolder(t, lock, func(q queue) {
		for denials := 1; denials <= 3*contendedAt; denials++ {
			err := prepare(q.Context(), q.db, 9, lock)
			wantErr(q.T, err, keelwright.ErrConflict)
			if errors.Is(err, keelwright.ErrContended) != (denials > contendedAt) {
				q.Fatalf("denial %d: %v", denials, err)
			}
		}
		for n := range uint64(2 * contendedAt) {
			q.commit(10 + n)
			check(q, prepare(q.Context(), q.db, 11+n, lock))
		}
		if err := prepare(q.Context(), q.db, 9, lock); err == nil || errors.Is(err, keelwright.ErrContended) {
			q.Fatalf("after many grants: %v", err)
		}
	})
}

func TestASlowHolderDoesNotLeaveItsKeyContended(t *testing.T) {
	withHolder(t, lock, func(q queue) {
		for range 2 * contendedAt {
			wantErr(q.T, prepare(q.Context(), q.db, 9, lock), keelwright.ErrConflict)
		}
		time.Sleep(slowHold)
		q.commit(10)
		check(q, prepare(q.Context(), q.db, 11, lock))
		if err := prepare(q.Context(), q.db, 9, lock); err == nil || errors.Is(err, keelwright.ErrContended) {
			q.Fatalf("after its holder has gone: %v", err)
		}
	})
}

// afterOneHold leaves part 50 holding a key that is usually held for a given time.
func afterOneHold(t *testing.T, hold time.Duration, f func(q queue)) {
	withHolder(t, lock, func(q queue) {
		time.Sleep(hold)
		q.commit(10)
		check(q, prepare(q.Context(), q.db, 50, lock))
		f(q)
	})
}

func TestTwoOfAnyPriorityWaitInTurnForAKeyThatIsHeldBriefly(t *testing.T) {
	afterOneHold(t, 2*time.Millisecond, func(q queue) {
		q.start(q.Context(), 40, lock)
		q.start(q.Context(), 30, lock)
		q.start(q.Context(), 60, lock)
		q.wantResult(60, keelwright.ErrConflict)
		q.commit(50)
		q.wantResult(40, nil)
		q.wantWaiting(30)
		q.commit(40)
		q.wantResult(30, nil)
	})
}

// If the two were in a cycle of waits, that is what would break it.
func TestTheLowerGivesUpBeforeTheHigher(t *testing.T) {
	afterOneHold(t, 2*time.Millisecond, func(q queue) {
		q.start(q.Context(), 40, lock)
		q.start(q.Context(), 60, lock)
		time.Sleep(3 * time.Millisecond)
		q.wantResult(40, keelwright.ErrConflict)
		time.Sleep(maxBriefWait)
		q.wantWaiting(60)
		q.commit(50)
		q.wantResult(60, nil)
	})
}

func TestOnlyOneHigherWaitsForAKeyThatIsHeldForLong(t *testing.T) {
	afterOneHold(t, maxBriefWait+1, func(q queue) {
		q.start(q.Context(), 40, lock)
		q.wantResult(40, keelwright.ErrConflict)
		q.start(q.Context(), 60, lock)
		q.start(q.Context(), 70, lock)
		q.wantResult(70, keelwright.ErrConflict)
		q.commit(50)
		q.wantResult(60, nil)
	})
}

func TestEscrowGoesAheadWhenTheLockBeforeItGivesUp(t *testing.T) {
	afterOneHold(t, 2*time.Millisecond, func(q queue) {
		q.commit(50)
		check(q, prepare(q.Context(), q.db, 51, take(1)))
		ctx, cancel := context.WithCancel(q.Context())
		q.start(ctx, 60, lock)
		q.start(q.Context(), 61, take(1))
		q.wantWaiting(61)
		cancel()
		q.wantResult(60, context.Canceled)
		q.wantResult(61, nil)
	})
}
