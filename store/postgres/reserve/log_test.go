package reserve_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

func (h *harbor) replica() *reserve.Store { return h.open(book, slots, berths, bookings, charge) }

// wantHeld checks a replica's list, and the view that the server works from.
func (h *harbor) wantHeld(store *reserve.Store, want ...keelwright.Part) {
	h.t.Helper()
	held, err := store.Held(h.t.Context())
	h.ok(err)
	if len(held) != len(want) || slices.ContainsFunc(want, func(p keelwright.Part) bool { return !slices.Contains(held, p) }) {
		h.t.Fatalf("Held() = %v, want %v", held, want)
	}
	h.wantNumber(`SELECT count(*) FROM keelwright_held`, int64(len(want)))
}

// later is a request in the epoch of the floor [sqltest.Above], and so is not forgotten.
func later(n int, o order) keelwright.Request {
	req := request(n, o)
	req.Tx[11]++
	return req
}

// vetoMany writes a row of the log for each of many parts, which are in a series of their own.
func (h *harbor) vetoMany(from, count int) {
	h.t.Helper()
	for n := range count {
		p := part(from + n)
		p.Tx[7]++
		_, err := h.store.Recover(h.t.Context(), p, keelwright.Register{})
		h.ok(err)
	}
}

func TestTheFenceIsPrunedAndVacuumed(t *testing.T) {
	h, ctx := newHarbor(t), t.Context()
	id := part(1).Tx
	h.Do(fmt.Sprintf(`INSERT INTO keelwright_log SELECT n, n, n, false, ARRAY[epoch], ARRAY[epoch || int8send(n) || int8send(n) || int8send(n)], '{}'
		FROM generate_series(2::bigint, 5001) AS n, decode('%x', 'hex') AS epoch`, id[:12]))
	next := later(2, aurora(1))
	h.ok(h.store.Prepare(ctx, next), h.store.Commit(ctx, next.Part), h.prepare(1, aurora(1)), h.store.Forget(ctx, sqltest.Above))
	sqltest.Eventually(t, "the log is vacuumed", func() bool {
		return h.Number(`SELECT pg_stat_get_vacuum_count('keelwright_log'::regclass)`) > 0
	})
	h.wantNumber(`SELECT count(*) FROM keelwright_fence`, 1)
	h.wantNumber(`SELECT count(*) FROM keelwright_reserved`, 1)
	h.store = h.replica()
	h.ok(h.store.Prepare(ctx, next), h.prepare(1, aurora(1)), h.commit(1), h.commit(1))
	h.wantNumber(booked, 2)
	h.wantNumber(freeOnAurora, 8)
}

// The horizon must not wait for a part that stays held, nor may the part or its register be lost when it passes.
func TestTheHorizonPassesOnlyWhatIsGone(t *testing.T) {
	h, ctx := newHarbor(t), t.Context()
	const horizon = `SELECT max(horizon) FROM keelwright_log`
	idle, register := h.replica(), keelwright.Register{Promised: "0b", Accepted: "0a"}
	h.ok(h.prepare(1, aurora(9)))
	_, err := h.store.Recover(ctx, part(1), register)
	h.ok(err)
	written := h.Number(`SELECT max(batch) FROM keelwright_reserved`)
	for n := 0; h.Number(horizon) <= written; n += 50 {
		if h.vetoMany(n, 50); n > 1000 {
			t.Fatal("the horizon has not moved")
		}
	}
	h.ok(h.store.Forget(ctx, sqltest.Above))
	sqltest.Eventually(t, "the first reservation is pruned", func() bool { return h.Number(`SELECT min(batch) FROM keelwright_reserved`) > written })

	for n, store := range []*reserve.Store{h.store, idle, h.replica()} {
		h.wantHeld(store, part(1))
		if record, err := store.Recover(ctx, part(1), keelwright.Register{}); err != nil || record.Register != register {
			t.Errorf("Recover() = %v, %v, want the register %v", record, err, register)
		}
		h.want(store.Prepare(ctx, later(2+n, aurora(2))), conflict, "held by others")
	}
	h.ok(idle.Abort(ctx, part(1)), h.abort(1))
	h.wantNumber(freeOnAurora, 10)
	h.wantHeld(h.store)
}

func TestACommitIsConfirmedOnceItsRowIsPruned(t *testing.T) {
	h, ctx := newHarbor(t), t.Context()
	h.ok(h.prepare(1, aurora(1)), h.prepare(2, aurora(2)), h.commit(1), h.abort(2), h.store.Forget(ctx, sqltest.Above))
	sqltest.Eventually(t, "the fence is pruned", func() bool { return h.Number(`SELECT count(*) FROM keelwright_fence`) == 0 })
	h.want(h.store.Confirm(ctx, part(2)), keelwright.ErrForgotten, "")
	sqltest.WantReceiptToExpire(t, h.store, part(1))
}

// The row that ended the part is pruned before the second replica has read it. The last row that it read may be pruned too.
func TestAReplicaThatMissedARowDoesNotFinishAPartAgain(t *testing.T) {
	for _, lastRowKept := range []bool{true, false} {
		h, ctx := newHarbor(t), t.Context()
		h.ok(h.prepare(1, aurora(1)), h.prepare(2, aurora(2)))
		if !lastRowKept {
			h.ok(h.prepare(3, aurora(1)), h.abort(3))
		}
		committer, aborter := h.replica(), h.replica()
		h.ok(h.commit(1), h.abort(2), h.store.Forget(ctx, sqltest.Above))
		sqltest.Eventually(t, "the fence is pruned", func() bool { return h.Number(`SELECT count(*) FROM keelwright_fence`) == 0 })
		h.Do(`UPDATE keelwright_log SET forgets = false`) // so that the gap alone has to stop the batch

		h.ok(committer.Commit(ctx, part(1)), aborter.Abort(ctx, part(2)))
		h.want(committer.Prepare(ctx, request(1, aurora(1))), keelwright.ErrForgotten, "")
		h.wantNumber(booked, 1)
		h.wantNumber(freeOnAurora, 9)
		h.wantHeld(aborter)
	}
}

func TestAFloorHoldsAtEveryReplicaAtOnce(t *testing.T) {
	h := newHarbor(t)
	h.ok(h.replica().Forget(t.Context(), sqltest.Above))
	h.want(h.prepare(1, aurora(1)), keelwright.ErrForgotten, "")
}

// As after a failover to an asynchronous standby, the log loses a row, and another replica may write a new one in its place.
func TestAReplicaNoticesThatTheLogHasGoneBack(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		h := newHarbor(t)
		h.ok(h.prepare(1, aurora(1)))
		h.Do(`DELETE FROM keelwright_log WHERE batch > 1`, `DELETE FROM keelwright_reserved`, adjusting+`UPDATE vessels SET free = 10`)
		var held []keelwright.Part
		if replaced {
			h.ok(h.replica().Prepare(t.Context(), request(2, aurora(1))))
			held = append(held, part(2))
		}
		h.want(h.commit(1), keelwright.ErrLost, "")
		h.wantHeld(h.store, held...)
		h.wantNumber(booked, 0)
	}
}

// Three replicas make calls for the same few parts, each with a copy of the log that the others keep making stale.
func TestReplicasAgreeOnEachPart(t *testing.T) {
	h, ctx, seed := newHarbor(t), t.Context(), rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	replicas := []*reserve.Store{h.store, h.replica(), h.replica()}
	states := map[int]keelwright.PartState{}
	for i := range 400 {
		store, n := replicas[random.IntN(len(replicas))], i/8+random.IntN(3)
		var got, want error
		switch state, call := states[n], random.IntN(8); {
		case call < 4:
			if got = store.Prepare(ctx, request(n, order{Vessel: "borealis", Slots: 1})); state == 0 {
				states[n] = keelwright.PartHeld
			} else if state == keelwright.PartVetoed {
				want = keelwright.ErrVetoed
			}
		case call < 6:
			if got = store.Commit(ctx, part(n)); state == keelwright.PartHeld {
				states[n] = keelwright.PartCommitted
			} else if state != keelwright.PartCommitted {
				want = keelwright.ErrLost
			}
		case call < 7:
			if got = store.Abort(ctx, part(n)); state == keelwright.PartHeld {
				states[n] = keelwright.PartVetoed
			}
		default:
			if state == 0 {
				states[n] = keelwright.PartVetoed
			}
			register := keelwright.Register{Promised: fmt.Sprintf("%04x", i)}
			record, err := store.Recover(ctx, part(n), register)
			if got = err; record.State != states[n] || state == keelwright.PartHeld && record.Register != register {
				t.Fatalf("seed %d, call %d: Recover() = %v, %v, want the state %v", seed, i, record, err, states[n])
			}
		}
		if !errors.Is(got, want) {
			t.Fatalf("seed %d, call %d: got %v, want %v", seed, i, got, want)
		}
	}
	var held []keelwright.Part
	var committed int64
	for n, state := range states {
		if state == keelwright.PartHeld {
			held = append(held, part(n))
		} else if state == keelwright.PartCommitted {
			committed++
		}
	}
	for _, store := range append(replicas, h.replica()) {
		h.wantHeld(store, held...)
	}
	h.wantNumber(booked, committed)
	h.wantNumber(`SELECT free FROM vessels WHERE name = 'borealis'`, 1000-committed-int64(len(held)))
}

func TestAnOlderLayoutIsRefused(t *testing.T) {
	h := newHarbor(t)
	h.Do(`UPDATE keelwright_format SET version = 103`)
	_, err := reserve.Open(t.Context(), h.DSN, book, slots)
	h.want(err, errFailed, "have format 103")
}

// The server underestimates by a few bytes a row that has small arrays from PL/pgSQL variables. With the highest
// toast_tuple_target, it left a row of just over a page in one piece, and then refused it.
func TestARowOfAnySizeFitsItsTable(t *testing.T) {
	newHarbor(t).Do(`DO $$ DECLARE small bytea[] := '{a}'; BEGIN FOR n IN 6500..8300 LOOP
		INSERT INTO keelwright_log VALUES (n, 1, 1, false, small, ARRAY[decode(repeat('00', n), 'hex')], small);
		INSERT INTO keelwright_reserved VALUES (n, small, small, ARRAY[to_jsonb(repeat('x', n))]);
	END LOOP; END $$`)
}

// A replica reads the log in pages, and has a second for each.
func TestARestartedReplicaFindsItsPartsHoweverLargeTheyAre(t *testing.T) {
	const held, size = 4000, 60 << 10
	h := newHarbor(t)
	h.Do(`CREATE TABLE manifests (body text)`)
	h.neverShorten("manifests")
	t.Cleanup(func() { h.Do(`TRUNCATE keelwright_reserved`) })
	manifests := &reserve.Rows{Table: "manifests", Columns: []string{"body"}}
	keep := func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		hold.Insert(manifests, string(req.Payload))
		return nil
	}
	h.store = h.open(keep, manifests)
	var preparing errgroup.Group
	preparing.SetLimit(64)
	body := strings.Repeat("x", size)
	for n := range held {
		preparing.Go(func() error { return h.send(n, body) })
	}
	h.ok(preparing.Wait(), h.store.Close())

	restarted := h.open(keep, manifests)
	var err error
	if !within(20*time.Second, func() bool { _, err = restarted.Held(t.Context()); return err == nil }) {
		t.Errorf("for 20 s the restarted store could not list its %d parts: %v", held, err)
	}
}
