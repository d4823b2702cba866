package reserve_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/keelwrighttest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// One burst of bookings, each of whose commits costs the server some milliseconds. Nothing fails, and no more load comes.
func TestEveryOutcomeIsAppliedThoughEachIsSlow(t *testing.T) {
	t.Parallel()
	const bookings = 64
	for _, cost := range []time.Duration{20 * time.Millisecond, 40 * time.Millisecond} { // the first is a control
		t.Run(cost.String(), func(t *testing.T) {
			t.Parallel()
			h := newHarbor(t)
			h.Do(`CREATE TABLE invoices (ref text)`)
			invoice := &reserve.Custom{Name: "invoice", Confirm: fmt.Sprintf(`INSERT INTO invoices SELECT $1::text FROM pg_sleep(%f)`, cost.Seconds())}
			store := h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
				hold.Run(invoice, string(req.Payload))
				return nil
			}, invoice)
			// The other service votes for all of them at about the same time.
			other := emptyHarbor(t)
			gate := other.open(func(context.Context, *reserve.Hold, keelwright.Request) error {
				time.Sleep(300 * time.Millisecond)
				return nil
			})
			cluster := keelwrighttest.New(t)
			cluster.Serve(store, "billing")
			cluster.Serve(gate, "yard")
			client := cluster.Client()

			var told atomic.Int64
			var all sync.WaitGroup
			for n := range bookings {
				all.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					defer cancel()
					if _, err := client.Commit(ctx, keelwright.Op{Service: "billing", Payload: fmt.Append(nil, n)}, keelwright.Op{Service: "yard"}); err == nil {
						told.Add(1)
					}
				})
			}
			all.Wait()
			applied := func() int64 { return h.Number(`SELECT count(*) FROM invoices`) }
			if !within(20*time.Second, func() bool { return applied() >= told.Load() }) {
				t.Errorf("%d bookings were told committed, which is %v of work, and 20 s later %d are applied",
					told.Load(), time.Duration(told.Load())*cost, applied())
			}
		})
	}
}

// The same with no custom statement and no sleep: the abort of a claim deletes a row, and the server then
// reads all of a table that refers to it, because that foreign key has no index.
func TestAbortsAreAppliedThoughAForeignKeyHasNoIndex(t *testing.T) {
	const held = 40
	h := newHarbor(t)
	h.Do(`CREATE TABLE voyages (id int PRIMARY KEY)`, `INSERT INTO voyages VALUES (-1)`,
		`CREATE TABLE cargo AS SELECT -1 AS voyage FROM generate_series(1, 2000000)`, `ALTER TABLE cargo ADD FOREIGN KEY (voyage) REFERENCES voyages`)
	t.Cleanup(func() { h.Do(`DROP TABLE cargo`) })
	voyages := &reserve.Unique{Table: "voyages", Key: []string{"id"}}
	h.store = h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		hold.Claim(voyages, string(req.Payload))
		return nil
	}, voyages)
	for n := range held + 1 {
		h.ok(h.send(n, fmt.Sprint(n)))
	}
	began := time.Now()
	h.ok(h.abort(held))
	one := time.Since(began)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var all sync.WaitGroup
	for n := range held {
		all.Go(func() { // as a participant does
			for h.store.Abort(ctx, part(n)) != nil && ctx.Err() == nil {
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	all.Wait()
	if left := h.Number(`SELECT count(*) FROM keelwright_held`); left > 0 {
		t.Errorf("one abort takes %v, and after 20 s %d of %d are still held", one.Round(time.Millisecond), left, held)
	}
}

// On a larger table, one such delete takes more than a second by itself.
func TestAnAbortIsAppliedThoughItTakesOverASecond(t *testing.T) {
	t.Parallel()
	h := newHarbor(t)
	h.ok(h.prepare(1, order{Vessel: "aurora", Slots: 1, Port: "oslo", Day: "2030-01-02"}))
	h.Do(`CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(1.2); RETURN OLD; END $$`,
		`CREATE TRIGGER slow BEFORE DELETE ON berths FOR EACH ROW EXECUTE FUNCTION dawdle()`)
	var err error
	if !within(10*time.Second, func() bool { err = h.abort(1); return err == nil }) {
		t.Errorf("after 10 s the part is still held: %v", err)
	}
}

func TestAnOutcomeThatHangsLetsTheRestFinish(t *testing.T) {
	t.Parallel()
	const held = 50
	h, ctx := newHarbor(t), t.Context()
	h.Do(`CREATE TABLE stuck AS SELECT 'ref0' AS ref`, `CREATE FUNCTION hang() RETURNS trigger LANGUAGE plpgsql
		AS $$ BEGIN PERFORM pg_sleep(60) FROM stuck WHERE ref = NEW.ref; RETURN NEW; END $$`)
	for n := range held {
		h.ok(h.prepare(n, order{Vessel: "borealis", Slots: 1}))
	}
	h.Do(`CREATE TRIGGER hang AFTER INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION hang()`)

	var explained atomic.Bool
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for n := range held {
		all.Go(func() { // as a participant does
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				err := h.commit(n)
				if err == nil {
					return
				} else if n == 0 && strings.Contains(err.Error(), "took too long") {
					explained.Store(true)
				}
			}
		})
	}
	if !within(20*time.Second, func() bool { return h.Number(booked) == held-1 && explained.Load() }) {
		t.Fatalf("after 20 s, %d of the %d other parts have committed, and the one that hangs has said why: %v", h.Number(booked), held-1, explained.Load())
	}
	h.ok(h.prepare(held, aurora(1)), h.commit(held))

	h.Do(`DELETE FROM stuck`)
	if !within(20*time.Second, func() bool { return h.Number(booked) == held+1 }) {
		t.Error("20 s after the cause was removed, the part is still held")
	}
}

// The batches of a store run one at a time, so the others must not wait for an outcome's longest tries.
func TestAnOutcomeThatHangsKeepsNoOtherPartPastFiveSeconds(t *testing.T) {
	t.Parallel()
	h, ctx := newHarbor(t), t.Context()
	h.ok(h.prepare(0, order{Vessel: "aurora", Port: "oslo", Day: "2030-01-02"}))
	h.Do(`CREATE FUNCTION hang() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(60); RETURN OLD; END $$`,
		`CREATE TRIGGER hang AFTER DELETE ON berths FOR EACH ROW EXECUTE FUNCTION hang()`)
	h.keepTrying(func() error { return h.abort(0) })
	for n, began := 1, time.Now(); time.Since(began) < 2*time.Minute; n++ {
		inTime, cancel := context.WithTimeout(ctx, 5*time.Second)
		for h.store.Prepare(inTime, request(n, aurora(0))) != nil || h.store.Commit(inTime, part(n)) != nil {
			if inTime.Err() != nil {
				cancel()
				t.Fatalf("%v after one abort began to hang, another part took over 5 s", time.Since(began).Round(time.Second))
			}
		}
		cancel()
		time.Sleep(100 * time.Millisecond)
	}
}

// keepTrying repeats an outcome as a participant does, until it succeeds or the test ends.
func (h *harbor) keepTrying(outcome func() error) {
	var trying sync.WaitGroup
	h.t.Cleanup(trying.Wait)
	trying.Go(func() {
		for outcome() != nil && h.t.Context().Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestAnOutcomeIsAppliedOnceThoughItTakesLongerThanAnyTry(t *testing.T) {
	t.Parallel()
	h := newHarbor(t)
	h.ok(h.prepare(1, order{Vessel: "aurora", Slots: 1, Account: "acme"}))
	h.Do(`CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(10.5); RETURN NEW; END $$`,
		`CREATE TRIGGER slow AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION dawdle()`)
	h.keepTrying(func() error { return h.commit(1) })
	if !within(3*time.Minute, func() bool { return h.Number(booked) == 1 }) {
		t.Fatal("after three minutes the part is still held")
	}
	h.wantNumber(`SELECT balance FROM accounts`, 400)
}

// The abort hangs after it has locked the vessel's row.
func TestARehearsalGivesWayToAnOutcomeThatNeedsItsRow(t *testing.T) {
	t.Parallel()
	h := newHarbor(t)
	h.ok(h.prepare(1, aurora(1)), h.prepare(2, aurora(2)))
	h.Do(`CREATE FUNCTION hang() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(60); RETURN NEW; END $$`,
		`CREATE TRIGGER hang AFTER UPDATE ON vessels FOR EACH ROW WHEN (NEW.free = OLD.free + 1) EXECUTE FUNCTION hang()`)
	h.keepTrying(func() error { return h.abort(1) })
	if !within(time.Minute, func() bool {
		return h.Number(`SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE classid = 'keelwright_format'::regclass AND wait_event = 'PgSleep' AND mode = 'ShareLock'`) > 0
	}) {
		t.Fatal("the abort was never rehearsed")
	}
	if !within(5*time.Second, func() bool { return h.abort(2) == nil }) {
		t.Fatal("after 5 s the other part is still held")
	}
	h.wantNumber(freeOnAurora, 9)
}

// Each batch has new parts too, and those always run out of time.
func TestNewPartsThatHangDoNotStopOutcomes(t *testing.T) {
	h := newHarbor(t)
	h.ok(h.prepare(1, aurora(1)))
	h.Do(`CREATE FUNCTION hang() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(60); RETURN NEW; END $$`,
		`CREATE TRIGGER hang AFTER INSERT ON berths FOR EACH ROW EXECUTE FUNCTION hang()`)
	errs := h.together(h.preparing(2, order{Vessel: "aurora", Port: "oslo", Day: "2030-01-02"}), func() error { return h.commit(1) })
	h.want(errs[0], errFailed, "ran out of time")
	h.ok(errs[1])
}

// The commit is cut short after 1 s and after 3 s. Its rehearsal must not then wait out the rest of 12 s, which is for the other parts' sake.
func TestASlowOutcomeIsRehearsedWithoutDelay(t *testing.T) {
	t.Parallel()
	h := newHarbor(t)
	h.ok(h.prepare(1, order{Vessel: "aurora", Slots: 1, Account: "acme"}))
	h.Do(`CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(3.5); RETURN NEW; END $$`,
		`CREATE TRIGGER slow AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION dawdle()`)
	h.keepTrying(func() error { return h.commit(1) })
	if !within(23*time.Second, func() bool { return h.Number(booked) == 1 }) {
		t.Error("after 23 s the part is still held")
	}
}

// The slow commit needs 3.5 s, so P4 has time for it. But it is cut short twice, and then rehearsed.
func TestASlowOutcomeKeepsNoLockPastFiveSeconds(t *testing.T) {
	t.Parallel()
	commit := func(t *testing.T, cost time.Duration) {
		h := newHarbor(t)
		h.ok(h.prepare(1, order{Vessel: "aurora", Slots: 1, Account: "acme"}))
		h.Do(fmt.Sprintf(`CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(%f); RETURN NEW; END $$`, cost.Seconds()),
			`CREATE TRIGGER slow AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION dawdle()`)
		h.keepTrying(func() error { return h.commit(1) })
		if !within(5*time.Second, func() bool { return h.Number(booked) == 1 }) {
			t.Errorf("a commit that takes %v is still held after 5 s", cost)
		}
	}
	t.Run("control", func(t *testing.T) { commit(t, 200*time.Millisecond) })
	t.Run("slow", func(t *testing.T) {
		knownbug.Fails(t, "part-43")
		commit(t, 3500*time.Millisecond)
	})
}
