package sqltest

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/ticket"
)

// Work tests what replicas that share a database add to [keelwright.WorkStore].
func (d *Dialect) Work(t *testing.T) {
	for name, test := range map[string]func(context.Context, *testing.T, *Database, keelwright.WorkStore, keelwright.WorkStore){
		"work is at one replica":           workIsAtOneReplica,
		"a ticket is used once":            aTicketIsUsedOnce,
		"another replica finishes it":      anotherReplicaFinishesWork,
		"claims expire, and none is early": claimsExpire,
		"one client cannot fill the pool":  oneClientCannotFillThePool,
	} {
		t.Run(name, func(t *testing.T) {
			db := d.Database(t)
			test(t.Context(), t, db, db.Store().(keelwright.WorkStore), db.Store().(keelwright.WorkStore))
		})
	}
}

func beginWork(t *testing.T, store keelwright.WorkStore, name byte, client string) keelwright.Work {
	t.Helper()
	work, err := store.Begin(t.Context(), "yard", keelwright.WorkInfo{Name: [16]byte{name}, Client: client})
	Check(t, err)
	return work
}

// AUsedTicketOutlastsACrash is for PostgreSQL, which is told to leave a commit in memory for as long as it may.
func (d *Dialect) AUsedTicketOutlastsACrash(t *testing.T) {
	db := d.Private(t)
	db.Restart("wal_writer_delay=10s", "synchronous_commit=off")
	for _, wantNew := range []bool{true, false} {
		store, err := d.Open(t.Context(), db.DSN)
		Check(t, err)
		for key := range byte(5) {
			if isNew, err := store.(ticket.Ledger).UseTicket(t.Context(), [32]byte{key}); isNew != wantNew || err != nil {
				t.Fatalf("UseTicket = %t, %v, want %t", isNew, err, wantNew)
			}
		}
		db.Restart()
		Check(t, store.Close())
	}
}

// AnOwnerOutlastsItsResult tests [api.RetentionOf].
func (d *Dialect) AnOwnerOutlastsItsResult(t *testing.T) {
	db, ctx := d.Database(t), t.Context()
	one := db.Store().(keelwright.WorkStore)
	work, err := one.Begin(ctx, "yard", keelwright.WorkInfo{Name: [16]byte{1}, KeyRetention: time.Millisecond})
	Check(t, err)
	req, result := Request(1, ""), keelwright.ClaimKey{1}
	_, _, ownerErr := work.Claim(ctx, api.OwnerKey(result), []byte("desk"))
	_, _, resultErr := work.Claim(ctx, result, []byte("bay 7"))
	Check(t, errors.Join(ownerErr, resultErr, work.Prepare(ctx, req), one.Commit(ctx, req.Part)))
	Eventually(t, "the result expires", func() bool {
		Check(t, one.ExpireClaims(ctx, time.Millisecond))
		return db.Number(`SELECT COUNT(*) FROM keelwright_claim WHERE value = 'bay 7'`) == 0
	})
	if db.Number(`SELECT COUNT(*) FROM keelwright_claim WHERE value = 'desk'`) != 1 {
		t.Error("its owner has gone with it, and so could have gone first")
	}
}

func aTicketIsUsedOnce(ctx context.Context, t *testing.T, _ *Database, one, other keelwright.WorkStore) {
	isNew := func(replica keelwright.WorkStore, key byte) bool {
		isNew, err := replica.(workSubject).workMethods.(ticket.Ledger).UseTicket(ctx, [32]byte{key, 0xff})
		Check(t, err)
		return isNew
	}
	if got := [...]bool{isNew(one, 1), isNew(other, 1), isNew(one, 1), isNew(other, 2)}; got != [...]bool{true, false, false, true} {
		t.Errorf("three uses of a ticket, and one of another, were new: %v", got)
	}
}

func workIsAtOneReplica(ctx context.Context, t *testing.T, _ *Database, one, other keelwright.WorkStore) {
	joined := keelwright.WorkInfo{Name: [16]byte{1}, Client: "desk", Joined: true}
	wantElsewhere := func() {
		t.Helper()
		if _, err := other.Begin(ctx, "yard", joined); !errors.Is(err, keelwright.ErrElsewhere) {
			t.Fatalf("Begin at another replica = %v", err)
		}
		step, err := other.Begin(ctx, "yard", keelwright.WorkInfo{Name: joined.Name, Client: joined.Client})
		if err == nil {
			err = step.Call(ctx, Request(2, "another row"))
			step.Discard()
		}
		if !errors.Is(err, keelwright.ErrElsewhere) {
			t.Fatalf("a step at another replica = %v", err)
		}
	}
	work, err := one.Begin(ctx, "yard", joined)
	Check(t, err)
	wantElsewhere()
	work.Discard()

	work, req := beginWork(t, one, 1, "desk"), Request(1, "k")
	Check(t, work.Call(ctx, req))
	wantElsewhere()
	beginWork(t, other, 1, "another client").Discard()
	Check(t, work.Prepare(ctx, req))
	wantElsewhere()
	Check(t, one.Commit(ctx, req.Part))
	beginWork(t, other, 1, "desk").Discard()
	beginWork(t, one, 1, "desk").Discard()
}

func anotherReplicaFinishesWork(ctx context.Context, t *testing.T, db *Database, one, _ keelwright.WorkStore) {
	kept, dropped := Request(1, "kept"), Request(2, "dropped")
	kept.Roster = make([]byte, keelwright.MaxRosterBytes)
	for i, req := range []keelwright.Request{kept, dropped} {
		work := beginWork(t, one, byte(i), "desk")
		Check(t, errors.Join(work.Call(ctx, req), work.Prepare(ctx, req)))
	}
	db.server.Kill()
	Check(t, db.server.Start())
	other := db.Store().(keelwright.WorkStore)
	Check(t, other.Forget(ctx, Above))
	record, err := other.Recover(ctx, kept.Part, ballot)
	if err != nil || record.State != keelwright.PartHeld || len(record.Roster) != len(kept.Roster) || !Holds(t, other, dropped.Part) {
		t.Fatalf("after a crash, Recover = %v, %v", record.State, err)
	}
	Check(t, errors.Join(other.Commit(ctx, kept.Part), other.Abort(ctx, dropped.Part)))
	db.WantTotal(1)
	if Holds(t, other, kept.Part) || Holds(t, other, dropped.Part) {
		t.Fatal("a finished part is still held")
	}
}

func claimsExpire(ctx context.Context, t *testing.T, db *Database, one, other keelwright.WorkStore) {
	const retention = 300 * time.Millisecond
	claim := func(n byte) keelwright.Part {
		// The third has a retention of its own.
		work, err := one.Begin(ctx, "yard", keelwright.WorkInfo{Name: [16]byte{n}, Client: "desk", KeyRetention: time.Duration(n/3) * retention})
		Check(t, err)
		req := Request(uint32(n), "")
		_, _, err = work.Claim(ctx, keelwright.ClaimKey{n}, nil)
		Check(t, errors.Join(err, work.Prepare(ctx, req)))
		return req.Part
	}
	// The clock has been left alone for longer than the retention, and that time must not count.
	Check(t, errors.Join(one.ExpireClaims(ctx, retention), other.ExpireClaims(ctx, retention)))
	first := claim(1)
	time.Sleep(retention)
	held := claim(2)
	committed := time.Now()
	Check(t, errors.Join(one.Commit(ctx, first), one.Commit(ctx, claim(3))))
	Eventually(t, "the claim expires", func() bool {
		Check(t, errors.Join(one.ExpireClaims(ctx, retention), other.ExpireClaims(ctx, retention)))
		return db.Number(`SELECT COUNT(*) FROM keelwright_claim`) == 0
	})
	if age := time.Since(committed); age < retention {
		t.Errorf("a claim expired after %v", age)
	}
	Check(t, one.Commit(ctx, held))
	if db.Number(`SELECT COUNT(*) FROM keelwright_claim`) != 1 {
		t.Error("the claim that was held is gone")
	}
}

// The flood has more callers than either store has connections. Each keeps whatever work it gets, and
// otherwise asks again, so there is a queue too.
func oneClientCannotFillThePool(ctx context.Context, t *testing.T, db *Database, store, _ keelwright.WorkStore) {
	var flood sync.WaitGroup
	var refused atomic.Bool
	flooding, stop := context.WithCancel(ctx)
	defer flood.Wait()
	defer stop()
	for i := range 200 {
		flood.Go(func() {
			for flooding.Err() == nil {
				info := keelwright.WorkInfo{Client: "flood", First: i%4 == 0}
				rand.Read(info.Name[:])
				work, err := store.Begin(flooding, "yard", info)
				if err != nil {
					refused.Store(true)
					continue
				}
				<-flooding.Done()
				work.Discard()
			}
		})
	}
	Eventually(t, "the flood is turned away", refused.Load)
	for n := range uint32(9) {
		req := Request(n, "k")
		if n%3 == 0 {
			brief, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			Check(t, store.Prepare(brief, req))
		} else {
			work, err := store.Begin(ctx, "yard", keelwright.WorkInfo{Name: [16]byte{byte(n)}, Client: "desk", First: n%3 == 1})
			Check(t, err)
			Check(t, errors.Join(work.Call(ctx, req), work.Prepare(ctx, req)))
		}
		Check(t, store.Commit(ctx, req.Part))
	}
	db.WantTotal(9)
}
