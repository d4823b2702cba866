package reserve_test

import (
	"context"
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

var snapshotAge = flag.Duration("snapshot", 0, "how long TestLocksAreReleasedInTimeBesideALongSnapshot keeps its snapshot")

// A timedStore notes the longest that a part has taken from its prepare until its outcome was applied.
type timedStore struct {
	*reserve.Store

	mu      sync.Mutex
	began   map[keelwright.Part]time.Time
	longest time.Duration
}

func (s *timedStore) StartPrepare(ctx context.Context, req keelwright.Request, done func(error)) {
	began := time.Now()
	s.Store.StartPrepare(ctx, req, func(err error) {
		s.mu.Lock()
		if _, again := s.began[req.Part]; !again {
			s.began[req.Part] = began
		}
		s.mu.Unlock()
		done(err)
	})
}

func (s *timedStore) StartCommit(ctx context.Context, part keelwright.Part, done func(error)) {
	s.Store.StartCommit(ctx, part, s.ending(part, done))
}

func (s *timedStore) StartAbort(ctx context.Context, part keelwright.Part, done func(error)) {
	s.Store.StartAbort(ctx, part, s.ending(part, done))
}

func (s *timedStore) ending(part keelwright.Part, done func(error)) func(error) {
	return func(err error) {
		s.mu.Lock()
		if began, ok := s.began[part]; ok && err == nil {
			s.longest = max(s.longest, time.Since(began))
			delete(s.began, part)
		}
		s.mu.Unlock()
		done(err)
	}
}

// While a snapshot is kept, as by pg_dump, each update of a hot row passes all its versions since then. The server
// soon cannot do the 5,000 bookings a second that are offered. It may refuse those, but P4 must hold for the rest.
func TestLocksAreReleasedInTimeBesideALongSnapshot(t *testing.T) {
	if *snapshotAge == 0 {
		t.Skip("it takes minutes: run it with -snapshot 2m")
	}
	bookBesideASnapshot(t, *snapshotAge, 0)
}

// Nothing bounds the versions that a snapshot keeps. To save hours, the hottest row is given them at the start.
func TestLocksAreReleasedInTimeThoughARowHasManyVersions(t *testing.T) {
	bookBesideASnapshot(t, 10*time.Second, 2_000_000)
}

func bookBesideASnapshot(t *testing.T, duration time.Duration, versions int) {
	const p4, perMillisecond, mostAtOnce, vessels = 5 * time.Second, 5, 4096, 1000
	h := newHarbor(t)
	h.Do(fmt.Sprintf(`INSERT INTO vessels SELECT n, 1e9 FROM generate_series(0, %d) AS n`, vessels))
	store, cluster := &timedStore{Store: h.store, began: map[keelwright.Part]time.Time{}}, keelwrighttest.New(t)
	cluster.Serve(store, "vessel")
	client := cluster.Client()
	h.keepSnapshot(t, versions)

	var bookings sync.WaitGroup
	var inProgress, told atomic.Int64
	skewed := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, vessels)
	began, report := time.Now(), time.Tick(30*time.Second)
	for n := 0; time.Since(began) < duration; n++ {
		select {
		case <-report:
			store.mu.Lock()
			t.Logf("after %.0f s: %d have committed, and the longest took %v", time.Since(began).Seconds(), told.Load(), store.longest)
			store.mu.Unlock()
		default:
			time.Sleep(time.Until(began.Add(time.Duration(n/perMillisecond) * time.Millisecond)))
		}
		if inProgress.Load() >= mostAtOnce {
			continue
		}
		inProgress.Add(1)
		op := keelwright.Op{Service: "vessel", Payload: request(n, order{Vessel: fmt.Sprint(skewed.Uint64()), Slots: 1}).Payload}
		bookings.Go(func() {
			defer inProgress.Add(-1)
			ctx, cancel := context.WithTimeout(t.Context(), 2*p4)
			defer cancel()
			if _, err := client.Commit(ctx, op); err == nil {
				told.Add(1)
			}
		})
	}
	bookings.Wait()
	if !within(p4, func() bool { held, err := store.Held(t.Context()); return err == nil && len(held) == 0 }) {
		t.Errorf("parts are still held %v after the last booking", p4)
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	if applied := h.Number(booked); store.longest > p4 || applied < told.Load() {
		t.Errorf("the longest part took %v, and %d of %d commits are applied", store.longest, applied, told.Load())
	}
	t.Logf("%d have committed, and the longest took %v", told.Load(), store.longest)
}

// keepSnapshot does as pg_dump would until the test ends, and gives vessel 0 some old versions.
func (h *harbor) keepSnapshot(t *testing.T, versions int) {
	dump, err := h.BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelRepeatableRead})
	h.ok(err)
	t.Cleanup(func() { _ = dump.Rollback() })
	_, err = dump.Exec(`SELECT`)
	h.ok(err)
	if versions > 0 { // deleted rows with its key cost a lookup the same, and are quick to make while there is no index
		h.Do(`ALTER TABLE vessels DROP CONSTRAINT vessels_pkey CASCADE`,
			fmt.Sprintf(`INSERT INTO vessels SELECT 0, -1 FROM generate_series(1, %d)`, versions), adjusting+`DELETE FROM vessels WHERE free < 0`,
			`UPDATE vessels SET free = free WHERE name = '0'`, `ALTER TABLE vessels ADD PRIMARY KEY (name)`, `ALTER TABLE bookings ADD FOREIGN KEY (vessel) REFERENCES vessels`)
	}
}

// The versions stand for those that a hot row gathers during a dump.
func TestAHotRowKeepsItsRateBesideADump(t *testing.T) {
	knownbug.MayFail(t, "record-6")
	h, cluster, n := newHarbor(t), keelwrighttest.New(t), 0
	h.Do(`INSERT INTO vessels SELECT n, 1e9 FROM generate_series(0, 1000) AS n`)
	cluster.Serve(h.store, "vessel")
	commitsInASecond := func(vessel string) (commits int) {
		for began := time.Now(); time.Since(began) < time.Second; n++ {
			op := keelwright.Op{Service: "vessel", Payload: request(n, order{Vessel: vessel, Slots: 1}).Payload}
			if _, err := cluster.Client().Commit(t.Context(), op); err == nil {
				commits++
			}
		}
		return commits
	}
	before := commitsInASecond("1000")
	if !within(5*time.Second, func() bool { held, err := h.store.Held(t.Context()); return err == nil && len(held) == 0 }) {
		t.Fatal("parts are still held")
	}
	h.keepSnapshot(t, 100_000)
	if after := commitsInASecond("0"); after < before/2 {
		t.Errorf("%d committed in a second before the snapshot, and %d beside it, of %d calls in all", before, after, n)
	}
}
