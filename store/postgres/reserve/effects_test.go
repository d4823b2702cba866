package reserve_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

const (
	freeOnAurora = `SELECT free FROM vessels WHERE name = 'aurora'`
	booked       = `SELECT count(*) FROM bookings`
)

var declined, conflict = keelwright.ErrDeclined, keelwright.ErrConflict

func aurora(slots int64) order { return order{Vessel: "aurora", Slots: slots} }

// A failed batch is undone before it is explained, and so are the rows that a part had made for itself.
func TestAPartIsNotDeclinedForARowThatItMakesOrFrees(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE voyages (name text PRIMARY KEY, free bigint NOT NULL)`, `INSERT INTO voyages VALUES ('full', 0), ('old', 0), ('older', 0)`)
	var (
		refill = &reserve.Custom{Name: "refill", Reserve: `UPDATE voyages SET free = free + 1 WHERE name = $1`, Cancel: `UPDATE voyages SET free = free - 1 WHERE name = $1`}
		remove = &reserve.Custom{Name: "remove", Reserve: `DELETE FROM voyages WHERE name = $1`, Cancel: `INSERT INTO voyages VALUES ($1, 0)`}
		voyage = &reserve.Unique{Table: "voyages", Key: []string{"name"}, Columns: []string{"free"}}
		places = &reserve.Counter{Table: "voyages", Column: "free", Key: []string{"name"}}
	)
	h.serve(func(hold *reserve.Hold, payload string) {
		switch do, name, _ := strings.Cut(payload, " "); do {
		case "open":
			hold.Claim(voyage, name, 1)
			hold.Take(places, 1, name)
		case "overbook":
			hold.Claim(voyage, name, 1)
			hold.Take(places, 2, name)
		case "refill":
			hold.Run(refill, name)
			hold.Take(places, 1, name)
		case "replace":
			hold.Run(remove, name)
			hold.Claim(voyage, name, 1)
		default:
			hold.Take(places, 1, name)
		}
	}, refill, remove, voyage, places)
	var calls []func() error
	for n, payload := range []string{"book full", "overbook small", "open full", "open new", "refill old", "replace older"} {
		calls = append(calls, func() error { return h.send(n+1, payload) })
	}
	errs := h.together(calls...)
	h.ok(errs[3:]...)
	h.want(errs[0], declined, "(full) is sold out")
	h.want(errs[1], declined, "(small) is sold out")
	h.want(errs[2], declined, "(full) is taken")
}

func TestATriggerOnOneCounterFailsNoGoodPart(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE packs (name text PRIMARY KEY, free bigint); CREATE TABLE seats (name text PRIMARY KEY, free bigint)`,
		`INSERT INTO packs VALUES ('a', 9), ('b', 9); INSERT INTO seats VALUES ('a', 0), ('b', 0), ('c', 9), ('full', 0)`,
		`CREATE FUNCTION unpack() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE seats SET free = free + OLD.free - NEW.free WHERE name = NEW.name; RETURN NULL; END'`,
		`CREATE TRIGGER unpack AFTER UPDATE ON packs FOR EACH ROW EXECUTE FUNCTION unpack()`)
	packs, seats := &reserve.Counter{Table: "packs", Column: "free", Key: []string{"name"}}, &reserve.Counter{Table: "seats", Column: "free", Key: []string{"name"}}
	h.serve(func(hold *reserve.Hold, payload string) {
		name, unpacks := strings.CutPrefix(payload, "unpack ")
		if unpacks {
			hold.Take(packs, 1, name)
		}
		hold.Take(seats, 1, name)
	}, packs, seats)
	sending := func(n int, payload string) func() error { return func() error { return h.send(n, payload) } }
	h.ok(h.send(1, "unpack a"))
	t.Run("that does not use it", func(t *testing.T) {
		sqltest.Check(t, errors.Join(h.together(func() error { return h.commit(1) }, sending(2, "c"))...))
	})
	t.Run("whose row it fills", func(t *testing.T) {
		errs := h.together(sending(3, "full"), sending(4, "unpack b"))
		if !errors.Is(errs[0], declined) || errs[1] != nil {
			t.Errorf("the votes are %v", errs)
		}
	})
}

// A vessel may have two berths. Three parts in one batch ask for one each, and each counts before it adds its own.
func TestALimitHoldsAmongThePartsOfABatch(t *testing.T) {
	var (
		check  = &reserve.Custom{Name: "check", Reserve: `SELECT check_limit()`}
		turns  = &reserve.Counter{Table: "turns", Column: "free", Key: []string{"id"}}
		claim  = &reserve.Unique{Table: "berths", Key: []string{"name"}}
		insert = &reserve.Custom{Name: "insert", Reserve: `INSERT INTO berths VALUES ($1)`}
		take   = &reserve.Counter{Table: "quays", Column: "free", Key: []string{"id"}}
	)
	for name, use := range map[string]func(*reserve.Hold, string){
		"a Custom, then a Claim":  func(hold *reserve.Hold, name string) { hold.Run(check); hold.Claim(claim, name) },
		"a Custom, then a Take":   func(hold *reserve.Hold, _ string) { hold.Run(check); hold.Take(take, 1, 1) },
		"a Custom, then another":  func(hold *reserve.Hold, name string) { hold.Run(check); hold.Run(insert, name) },
		"a trigger, then a Claim": func(hold *reserve.Hold, name string) { hold.Take(turns, 1, 1); hold.Claim(claim, name) },
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			const used = `SELECT (SELECT count(*) FROM berths) + (SELECT 9 - free FROM quays)`
			h.Do(`CREATE TABLE berths (name text PRIMARY KEY); CREATE TABLE quays (id int PRIMARY KEY, free int); CREATE TABLE turns (LIKE quays INCLUDING ALL)`,
				`INSERT INTO quays VALUES (1, 9); INSERT INTO turns VALUES (1, 9)`,
				`CREATE FUNCTION check_limit() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF (`+used+`) >= 2 THEN RAISE 'over the limit'; END IF; END $$`,
				`CREATE FUNCTION checked() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM check_limit(); RETURN NULL; END'`,
				`CREATE TRIGGER checked AFTER UPDATE ON turns FOR EACH ROW WHEN (NEW.free < OLD.free) EXECUTE FUNCTION checked()`)
			h.serve(use, check, turns, claim, insert, take)
			sending := func(n int) func() error { return func() error { return h.send(n, fmt.Sprint(n)) } }
			errs := h.together(sending(1), sending(2), sending(3))
			h.wantNumber(used, 2)
			h.want(errors.Join(errs...), declined, "over the limit")
		})
	}
}

// Each part numbers its seat by what its own take has left.
func TestCodeSeesNoTakeOfALaterPartInItsBatch(t *testing.T) {
	var (
		seats  = &reserve.Counter{Table: "seats", Column: "free", Key: []string{"id"}}
		number = &reserve.Custom{Name: "number", Reserve: `INSERT INTO numbers SELECT seats_left()`}
		ticket = &reserve.Unique{Table: "tickets", Key: []string{"name"}}
	)
	for name, then := range map[string]func(*reserve.Hold, string){
		"a Custom":  func(hold *reserve.Hold, _ string) { hold.Run(number) },
		"a trigger": func(hold *reserve.Hold, name string) { hold.Claim(ticket, name) },
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(`CREATE TABLE seats (id int PRIMARY KEY, free int); INSERT INTO seats VALUES (1, 9); CREATE TABLE numbers (n int); CREATE TABLE tickets (name text PRIMARY KEY)`,
				`CREATE FUNCTION seats_left() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT free FROM seats WHERE id = 1); END'`,
				`CREATE FUNCTION numbered() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO numbers SELECT seats_left(); RETURN NULL; END'`,
				`CREATE TRIGGER numbered AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION numbered()`)
			h.serve(func(hold *reserve.Hold, name string) { hold.Take(seats, 1, 1); then(hold, name) }, seats, ticket, number)
			sending := func(n int) func() error { return func() error { return h.send(n, fmt.Sprint(n)) } }
			h.ok(h.together(sending(1), sending(2), sending(3))...)
			h.wantNumber(`SELECT count(DISTINCT n) FROM numbers`, 3)
		})
	}
}

// A service has two declarations for one table while it changes from one to the other.
func TestWhatAnotherDeclarationHoldsIsAConflict(t *testing.T) {
	var (
		bare     = &reserve.Unique{Table: "voyages", Key: []string{"name"}}
		numbered = &reserve.Unique{Table: "voyages", Key: []string{"name"}, Columns: []string{"id"}}
		byName   = &reserve.Counter{Table: "voyages", Column: "free", Key: []string{"name"}}
		byID     = &reserve.Counter{Table: "voyages", Column: "free", Key: []string{"id"}}
	)
	use := func(hold *reserve.Hold, payload string) {
		switch do, name, _ := strings.Cut(payload, " "); do {
		case "bare":
			hold.Claim(bare, name)
		case "numbered":
			hold.Claim(numbered, name, 2)
		case "name":
			hold.Take(byName, 1, name)
		case "id":
			hold.Take(byID, 1, 1)
		}
	}
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE voyages (name text PRIMARY KEY, id int UNIQUE, free int)`, `INSERT INTO voyages VALUES ('old', 1, 1), ('full', 3, 0)`)
	h.serve(use, bare, numbered, byName, byID)
	both := h.store
	h.ok(h.send(1, "id"))
	h.want(h.send(2, "name old"), conflict, "held by others")
	h.want(h.send(2, "name full"), declined, "sold out")

	h.ok(h.send(3, "numbered new"))
	h.want(h.send(4, "bare new"), conflict, "held by another")
	h.want(h.send(4, "bare old"), declined, "is taken")

	h.serve(use, bare) // an earlier release
	h.want(h.send(4, "bare new"), conflict, "held by another")
	h.ok(both.Commit(t.Context(), part(3)))
	_ = h.send(4, "bare new") // it learns of the commit with this batch
	h.want(h.send(4, "bare new"), declined, "is taken")
}

func TestTakeTellsSoldOutFromHeld(t *testing.T) {
	h := newHarbor(t)
	h.ok(h.prepare(1, aurora(4)), h.prepare(2, aurora(5)), h.commit(1))
	h.wantNumber(freeOnAurora, 1)
	h.want(h.prepare(3, aurora(6)), conflict, "vessels.free (aurora) is held by others just now")
	h.want(h.prepare(3, aurora(7)), declined, "vessels.free (aurora) is sold out")
	h.want(h.prepare(3, order{Vessel: "nautilus", Slots: 1}), declined, "(nautilus) does not exist")
	h.ok(h.abort(2), h.abort(2), h.prepare(3, aurora(6)), h.commit(3))
	h.want(h.prepare(4, aurora(1)), declined, "sold out")
	h.wantNumber(freeOnAurora, 0)
	h.wantNumber(`SELECT sum(slots) FROM bookings`, 10)
}

func TestEachCounterKeepsItsOwnMinimum(t *testing.T) {
	h := newHarbor(t)
	overbooked := &reserve.Counter{Table: "vessels", Column: "free", Key: []string{"name"}, Min: -2}
	h.store = h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		counter := slots
		if req.Part == part(2) {
			counter = overbooked
		}
		hold.Take(counter, 3, "aurora")
		hold.Take(counter, 3, "aurora")
		return nil
	}, slots, overbooked)
	errs := h.together(h.preparing(1, order{}), h.preparing(3, order{}), h.preparing(2, order{}))
	h.want(errs[1], conflict, "held by others")
	h.ok(errs[0], errs[2])
	h.wantNumber(freeOnAurora, -2)
}

func TestClaimTellsTakenFromHeld(t *testing.T) {
	h := newHarbor(t)
	berth := order{Vessel: "aurora", Slots: 1, Port: `O'Ryan\ "Bay"`, Day: "2030-01-02"}
	errs := h.together(h.preparing(1, berth), h.preparing(2, berth))
	h.want(errs[1], conflict, `berths (O'Ryan\ "Bay", 2030-01-02) is held`)
	h.ok(errs[0])
	h.wantNumber(`SELECT count(*) FROM berths WHERE NOT confirmed`, 1)
	h.ok(h.abort(1), h.prepare(2, berth), h.commit(2))
	h.want(h.prepare(3, berth), declined, "is taken")
	h.wantNumber(`SELECT count(*) FROM berths WHERE confirmed`, 1)
	h.wantNumber(freeOnAurora, 9)
}

func TestARowThatCouldNotBeInsertedGetsNoVote(t *testing.T) {
	h := newHarbor(t)
	h.ok(h.prepare(1, order{Ref: "a", Vessel: "aurora"}))
	h.wantNumber(booked, 0)
	h.want(h.prepare(2, order{Ref: "a", Vessel: "borealis"}), conflict, "bookings is held")
	h.ok(h.commit(1))
	h.want(h.prepare(2, order{Ref: "a", Vessel: "borealis"}), errFailed, "bookings_pkey")
	h.want(h.prepare(2, order{Vessel: "borealis", Slots: 100}), errFailed, "bookings_slots_check")
	h.want(h.prepare(2, order{Ref: "thirteen long", Vessel: "borealis"}), errFailed, "too long")
	h.wantNumber(booked, 1)

	// A table with no constraints is checked without a trial.
	h.Do(`CREATE DOMAIN positive AS int CHECK (VALUE > 0)`, `CREATE TABLE notes (id serial, code varchar(3) NOT NULL, n positive, day date)`)
	notes := &reserve.Rows{Table: "notes", Columns: []string{"code", "n", "day"}}
	var row []any
	h.store = h.open(func(_ context.Context, hold *reserve.Hold, _ keelwright.Request) error {
		hold.Insert(notes, row...)
		return nil
	}, notes)
	for text, bad := range map[string][]any{
		"too long": {"four", 1, nil}, "positive_check": {"a", 0, nil}, "type date": {"a", 1, "soon"}, "must not be null": {nil, 1, nil},
		"zero byte": {"a\x00", 1, nil}, "UTF-8": {"\xff", 1, nil}, "needs 3 values": {"a"}, "out of range": {"a", 1 << 40, nil},
	} {
		row = bad
		h.want(h.prepare(3, order{}), errFailed, text)
	}
	row = []any{"", nil, time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)}
	h.ok(h.prepare(3, order{}), h.commit(3))
	h.wantNumber(`SELECT count(*) FROM notes WHERE code = '' AND n IS NULL AND day = '2030-01-02'`, 1)
}

func TestARefusalCostsOnlyItsOwnPart(t *testing.T) {
	h := newHarbor(t)
	h.Do(`INSERT INTO vessels VALUES ('locked', 5)`)
	outsider, err := h.BeginTx(t.Context(), nil)
	h.ok(err)
	defer outsider.Rollback()
	_, err = outsider.Exec(adjusting + `UPDATE vessels SET free = 6 WHERE name = 'locked'`)
	h.ok(err, h.prepare(20, aurora(1)), h.prepare(21, aurora(2)))

	errs := h.together(
		h.preparing(0, order{Vessel: "borealis", Slots: 3, Account: "acme"}),
		h.preparing(1, order{Vessel: "borealis", Slots: 3, Account: "acme", Port: "oslo", Day: "2030-01-02"}),
		h.preparing(2, order{Vessel: "borealis", Slots: 2, Account: "acme", Port: "oslo", Day: "2030-01-02"}),
		h.preparing(3, order{Vessel: "borealis", Slots: 1, Port: "oslo", Day: "the day after"}),
		h.preparing(4, order{Vessel: "locked", Slots: 1}),
		h.preparing(5, aurora(11)),
		h.preparing(6, aurora(9)),
		func() error { return h.commit(20) },
		func() error { return h.abort(21) })
	h.want(errs[1], declined, "too little credit")
	h.want(errs[3], errFailed, "type date")
	h.want(errs[4], conflict, "lock timeout")
	h.want(errs[5], declined, "sold out")
	h.ok(errs[0], errs[2], errs[6], errs[7], errs[8], h.commit(0), h.abort(2))
	h.wantNumber(freeOnAurora, 0)
	h.wantNumber(`SELECT free FROM vessels WHERE name = 'borealis'`, 997)
	h.wantNumber(`SELECT balance + 1000 * pending FROM accounts`, 200)
	h.wantNumber(`SELECT count(*) FROM berths`, 0)
	h.wantNumber(booked, 2)
}

func TestAnOutcomeThatFailsStaysHeldAndSparesTheRest(t *testing.T) {
	h := newHarbor(t)
	h.ok(h.prepare(1, order{Vessel: "aurora", Slots: 1, Account: "acme"}), h.prepare(2, aurora(1)))
	h.Do(`CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'the books are closed'; END $$`,
		`CREATE CONSTRAINT TRIGGER closed AFTER UPDATE ON accounts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION refuse()`)
	errs := h.together(func() error { return h.commit(1) }, func() error { return h.commit(2) })
	h.want(errs[0], errFailed, "the books are closed")
	h.ok(errs[1])
	h.wantNumber(booked, 1)

	// Nor may a replica finish a part without all of its declarations.
	h.Do(`DROP TRIGGER closed ON accounts`)
	h.want(h.open(book, slots, bookings).Commit(t.Context(), part(1)), errFailed, "custom charge")
	h.ok(h.commit(1))
	h.wantNumber(booked, 2)
	h.wantNumber(`SELECT balance FROM accounts`, 400)
}

func TestACustomStatementCannotHangOrEndTheBatch(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE PROCEDURE finish() LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$`)
	customs := map[keelwright.Part]*reserve.Custom{
		part(1): {Name: "hang", Reserve: `SELECT pg_sleep(60)`},
		part(2): {Name: "commit", Reserve: `COMMIT`},
		part(3): {Name: "call", Reserve: `CALL finish()`},
		part(4): {Name: "busy", Reserve: `DO $$ BEGIN RAISE lock_not_available; END $$`},
		part(5): {Name: "unwilling", Reserve: `DO $$ BEGIN RAISE 'no reefers today'; END $$`},
	}
	h.store = h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		if hold.Take(slots, 1, "aurora"); customs[req.Part] != nil {
			hold.Run(customs[req.Part])
		}
		return nil
	}, slots, customs[part(1)], customs[part(2)], customs[part(3)], customs[part(4)], customs[part(5)])
	errs := h.together(h.preparing(0, order{}), h.preparing(1, order{}), h.preparing(2, order{}), h.preparing(3, order{}),
		h.preparing(4, order{}), h.preparing(5, order{}))
	h.want(errs[1], errFailed, "limit")
	h.want(errs[2], errFailed, "transaction")
	h.want(errs[3], errFailed, "transaction")
	h.want(errs[4], conflict, "")
	h.want(errs[5], declined, "no reefers today")
	h.ok(errs[0])
	h.wantNumber(freeOnAurora, 9)
}

// Two replicas, whose sessions ask for a stricter isolation level, and a program that writes to the table itself,
// all sell the same slots. Whoever is told "sold out" must find it so in the end.
func TestItNeverOversells(t *testing.T) {
	h, ctx := newHarbor(t), t.Context()
	h.DSN += "&default_transaction_isolation=serializable"
	replicas := []*reserve.Store{h.store, h.open(book, slots, berths, bookings, charge)}
	var serial, sold atomic.Int64
	var sellers sync.WaitGroup
	for w := range 16 {
		sellers.Go(func() {
			for {
				n, amount := int(serial.Add(1)), 1+rand.Int64N(3)
				err := replicas[w%2].Prepare(ctx, request(n, order{Vessel: "borealis", Slots: amount}))
				finish, commits := replicas[n%2].Abort, n%3 > 0
				switch {
				case errors.Is(err, declined) && amount == 1:
					return
				case errors.Is(err, declined), errors.Is(err, conflict):
					continue
				case err != nil:
					t.Error(err)
					return
				case commits:
					finish = replicas[n%2].Commit
					sold.Add(amount)
				}
				for errors.Is(finish(ctx, part(n)), conflict) {
				}
			}
		})
	}
	var direct int64
	for range 30 {
		result, err := h.Exec(adding(-1) + `UPDATE vessels SET free = free - 1 WHERE name = 'borealis' AND free > 0`)
		h.ok(err)
		n, err := result.RowsAffected()
		h.ok(err)
		direct += n
	}
	sellers.Wait()
	if got := sold.Load() + direct; got != 1000 {
		t.Errorf("%d of 1000 slots were sold", got)
	}
	h.wantNumber(`SELECT free FROM vessels WHERE name = 'borealis'`, 0)
	h.wantNumber(`SELECT sum(slots) FROM bookings`, sold.Load())
	h.wantNumber(`SELECT (SELECT count(*) FROM keelwright_held) + (SELECT count(*) FROM keelwright_locks)`, 0)
}

// Here a batch of all the commits would take longer than its limit, however often it was tried. New parts keep coming too.
func TestASlowServerStillAppliesItsOutcomes(t *testing.T) {
	const held = 400
	h := newHarbor(t)
	h.neverShorten("bookings")
	var preparing errgroup.Group
	for n := range held {
		preparing.Go(func() error { return h.prepare(n, order{Vessel: "borealis"}) })
	}
	h.ok(preparing.Wait())
	h.Do(`CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.003); RETURN NEW; END $$`,
		`CREATE TRIGGER slow BEFORE INSERT ON bookings FOR EACH ROW EXECUTE FUNCTION dawdle()`)

	// Each call is made again as soon as it fails, and so is in the queue before the next batch is taken.
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var serial, committed atomic.Int64
	var commit func(n int)
	commit = func(n int) {
		h.store.StartCommit(ctx, part(n), func(err error) {
			if err == nil {
				committed.Add(1)
			} else if ctx.Err() == nil {
				commit(n)
			}
		})
	}
	var prepare func(error)
	prepare = func(error) {
		if ctx.Err() == nil {
			h.store.StartPrepare(ctx, request(held+int(serial.Add(1)), order{Vessel: "borealis"}), prepare)
		}
	}
	for n := range held {
		prepare(nil)
		commit(n)
	}
	sqltest.Eventually(t, "every part has committed", func() bool { return committed.Load() == held })
	h.wantNumber(booked, held)
}

// To such a column, two spellings are one key.
func TestAKeyIsComparedByItsColumnsCollation(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE COLLATION anycase (provider = icu, locale = 'und-u-ks-level2', deterministic = false)`,
		`CREATE TABLE ships (name text COLLATE anycase PRIMARY KEY, free int)`, `INSERT INTO ships VALUES ('aurora', 10)`,
		`CREATE TABLE tickets (ref varchar(9) COLLATE anycase PRIMARY KEY)`)
	free := &reserve.Counter{Table: "ships", Column: "free", Key: []string{"name"}}
	tickets := &reserve.Rows{Table: "tickets", Columns: []string{"ref"}}
	h.store = h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		var o order
		err := json.Unmarshal(req.Payload, &o)
		hold.Take(free, 1, o.Vessel)
		hold.Insert(tickets, o.Ref)
		return err
	}, free, tickets)

	h.ok(h.prepare(1, order{Vessel: "aurora"}), h.prepare(2, order{Vessel: "AURORA"}))
	h.ok(h.together(func() error { return h.abort(1) }, func() error { return h.abort(2) })...)
	if n := h.Number(`SELECT free FROM ships`); n != 10 {
		t.Errorf("after two aborts %d slots are free, want 10", n)
	}
	h.ok(h.prepare(3, order{Ref: "abc", Vessel: "aurora"}))
	h.want(h.prepare(4, order{Ref: "ABC", Vessel: "aurora"}), conflict, "tickets is held")
}

// Two parts could each pass their trial and get a vote, and then the second could never commit.
func TestRowsAreRefusedIfTwoHeldPartsCouldCollide(t *testing.T) {
	h := newHarbor(t)
	for i, rule := range []string{
		`CREATE UNIQUE INDEX ON %s (lower(name))`,
		`CREATE UNIQUE INDEX ON %s (name) WHERE active`,
		`CREATE UNIQUE INDEX ON %s (active)`,
		`CREATE UNIQUE INDEX ON %s (name) NULLS NOT DISTINCT`,
		`ALTER TABLE %s ADD EXCLUDE (name WITH =)`,
	} {
		if strings.Contains(rule, "NULLS") && h.Number(`SELECT current_setting('server_version_num')::int`) < 150000 {
			continue // there is no such index before version 15
		}
		table := fmt.Sprint("guests", i)
		h.Do(`CREATE TABLE `+table+` (id serial PRIMARY KEY, name text, active boolean DEFAULT true)`, fmt.Sprintf(rule, table))
		guests := &reserve.Rows{Table: table, Columns: []string{"name"}}
		store, err := reserve.Open(t.Context(), h.DSN, func(_ context.Context, hold *reserve.Hold, _ keelwright.Request) error {
			if strings.Contains(rule, "NULLS") {
				hold.Insert(guests, nil)
			} else {
				hold.Insert(guests, "ada")
			}
			return nil
		}, guests)
		if err != nil {
			h.want(err, errFailed, "declare it as a Unique")
			continue
		}
		h.store = store
		h.ok(h.prepare(2*i, order{}))
		if h.prepare(2*i+1, order{}) == nil {
			t.Errorf("after %q, both parts got a vote, and their commits gave %v and %v", rule, h.commit(2*i), h.commit(2*i+1))
		}
		h.ok(store.Close())
	}
}

// A claimed row is in its table before the outcome, and an abort takes it away again.
func TestNoPartRefersToARowThatAnotherHolds(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE TABLE voyages (id int PRIMARY KEY, code text UNIQUE)`, `CREATE TABLE cargo (voyage bigint REFERENCES voyages)`,
		`CREATE TABLE cabins (n int PRIMARY KEY, voyage text REFERENCES voyages (code) ON DELETE CASCADE)`)
	voyages := &reserve.Unique{Table: "voyages", Key: []string{"id"}, Columns: []string{"code"}}
	cargo := &reserve.Rows{Table: "cargo", Columns: []string{"voyage"}}
	cabins := &reserve.Unique{Table: "cabins", Key: []string{"n"}, Columns: []string{"voyage"}}
	cabin := 0
	h.store = h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		if bytes.Contains(req.Payload, []byte("voyage")) {
			hold.Claim(voyages, 1, "v1")
		}
		if bytes.Contains(req.Payload, []byte("cargo")) {
			hold.Insert(cargo, 1)
		}
		if bytes.Contains(req.Payload, []byte("cabin")) {
			cabin++
			hold.Claim(cabins, cabin, "v1")
		}
		return nil
	}, voyages, cargo, cabins)

	errs := h.together(h.preparing(1, order{Ref: "voyage, cargo and cabin"}), h.preparing(2, order{Ref: "cargo"}))
	h.ok(errs[0])
	for _, err := range []error{errs[1], h.prepare(3, order{Ref: "cargo"}), h.prepare(4, order{Ref: "cabin"})} {
		if !errors.Is(err, conflict) {
			t.Errorf("a part that refers to a held row got %v, want a conflict", err)
		}
	}
	h.ok(h.commit(1), h.prepare(5, order{Ref: "cargo and cabin"}), h.prepare(6, order{Ref: "cargo and cabin"}), h.commit(5), h.commit(6))
	h.wantNumber(`SELECT (SELECT count(*) FROM cargo) + (SELECT count(*) FROM cabins)`, 6)
}

// One part claims a voyage with its stock, and another takes from that row while the claim is held. The
// claim is aborted and made again, as Client.Commit does after a conflict in some other service.
func TestACommittedTakeIsNotLostWithARowThatAnotherPartHadClaimed(t *testing.T) {
	for _, outcome := range []string{"commits", "aborts"} {
		t.Run("the take "+outcome, func(t *testing.T) {
			h := newHarbor(t)
			h.Do(`CREATE TABLE voyages (code text PRIMARY KEY, free int NOT NULL)`)
			voyages := &reserve.Unique{Table: "voyages", Key: []string{"code"}, Columns: []string{"free"}}
			free := &reserve.Counter{Table: "voyages", Column: "free", Key: []string{"code"}}
			h.store = h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
				if string(req.Payload) == "open" {
					hold.Claim(voyages, "v1", 10)
				} else {
					hold.Take(free, 4, "v1")
				}
				return nil
			}, voyages, free)

			h.ok(h.send(1, "open"))
			if err := h.send(2, "book"); errors.Is(err, conflict) {
				return // as for a foreign key to a claimed row
			} else if err != nil {
				t.Fatal(err)
			}
			h.ok(h.abort(1), h.send(3, "open"), h.commit(3))
			sold := int64(0)
			if outcome == "commits" {
				h.ok(h.commit(2))
				sold = 4
			} else {
				h.ok(h.abort(2))
			}
			if left := h.Number(`SELECT free FROM voyages`); left+sold != 10 {
				t.Errorf("a voyage of 10 slots has sold %d and has %d free", sold, left)
			}
		})
	}
}

func TestATakeWaitsForAClaimInAPartitionOfItsTable(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE TABLE voyages (code text PRIMARY KEY, free int) PARTITION BY LIST (code)`, `CREATE TABLE others PARTITION OF voyages DEFAULT`)
	voyages := &reserve.Unique{Table: "others", Key: []string{"code"}, Columns: []string{"free"}}
	free := &reserve.Counter{Table: "voyages", Column: "free", Key: []string{"code"}}
	h.serve(func(hold *reserve.Hold, what string) {
		if what == "open" {
			hold.Claim(voyages, "v1", 10)
		}
		hold.Take(free, 4, "v1")
	}, voyages, free)
	h.ok(h.send(1, "open")) // a part may take from its own claim
	h.want(h.send(2, "book"), conflict, "held by another")
	h.ok(h.commit(1), h.send(2, "book"), h.commit(2))
	h.wantNumber(`SELECT free FROM voyages`, 2)
}

// A plain INSERT refuses a value that is too long for its column.
func TestAValueThatIsTooLongForItsDomainIsNotCut(t *testing.T) {
	custom := &reserve.Custom{Name: "call", Reserve: `INSERT INTO calls (port) VALUES ($1)`}
	later := &reserve.Custom{Name: "later", Confirm: custom.Reserve}
	rows := &reserve.Rows{Table: "calls", Columns: []string{"hub"}}
	for name, use := range map[string]func(*reserve.Hold, string){
		"Run":     func(hold *reserve.Hold, code string) { hold.Run(custom, code) },
		"Confirm": func(hold *reserve.Hold, code string) { hold.Run(later, code) },
		"Insert":  func(hold *reserve.Hold, code string) { hold.Insert(rows, code) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbor(t)
			h.Do(`CREATE DOMAIN locode AS varchar(5)`, `CREATE DOMAIN hub AS locode`, `CREATE TABLE calls (port locode, hub hub)`)
			h.store = h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
				use(hold, string(req.Payload))
				return nil
			}, custom, later, rows)
			h.ok(h.send(1, "NLRTM"), h.commit(1))
			if h.send(2, "NOOSL-2") == nil {
				t.Errorf("NOOSL-2 got a vote, Commit returned %v, and %d row says NOOSL", h.commit(2), h.Number(`SELECT count(*) FROM calls WHERE 'NOOSL' IN (port, hub)`))
			}
		})
	}
}

func TestAnOutcomeLeavesATableThatInheritsAlone(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE TABLE old_berths () INHERITS (berths)`, `INSERT INTO old_berths VALUES ('oslo', '2030-01-02', 'fram', false)`,
		`CREATE TABLE old_vessels () INHERITS (vessels)`)
	berth := order{Vessel: "aurora", Slots: 1, Port: "oslo", Day: "2030-01-02"}
	h.ok(h.prepare(1, berth))
	h.Do(`INSERT INTO old_vessels VALUES ('aurora', 0)`)
	h.ok(h.abort(1))
	h.wantNumber(`SELECT count(*) FROM old_berths`, 1)
	h.wantNumber(`SELECT free FROM old_vessels`, 0)
	h.ok(h.prepare(2, berth), h.commit(2))
	h.wantNumber(`SELECT count(*) FROM old_berths WHERE NOT confirmed`, 1)
}

// Each change is made for all the parts of a batch before the next.
func TestCurrvalGivesAPartItsOwnValue(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE TABLE orders (id serial, ref text)`, `CREATE TABLE lines (order_id int, ref text)`,
		`CREATE FUNCTION this_order() RETURNS bigint LANGUAGE sql AS $$ SELECT currval('orders_id_seq') $$`)
	orders := &reserve.Rows{Table: "orders", Columns: []string{"ref"}}
	line := &reserve.Custom{Name: "line", Confirm: `INSERT INTO lines VALUES (this_order(), $1)`}
	h.serve(func(hold *reserve.Hold, ref string) {
		hold.Insert(orders, ref)
		hold.Run(line, ref)
	}, orders, line)
	h.ok(h.send(1, "a"), h.send(2, "b"))
	h.ok(h.together(func() error { return h.commit(1) }, func() error { return h.commit(2) })...)
	h.wantNumber(`SELECT count(*) FROM orders o JOIN lines l ON l.order_id = o.id AND l.ref = o.ref`, 2)
}

// In a database of its own the trigger would wait for the row, and see no error.
func TestNoLockTimeoutIsSwallowed(t *testing.T) {
	noLockTimeoutIsSwallowed(t, "trigger", `CREATE TRIGGER counted AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_sale()`)
}

func TestNoLockTimeoutIsSwallowedInADefault(t *testing.T) {
	noLockTimeoutIsSwallowed(t, "int", `ALTER TABLE tickets ADD serial int DEFAULT count_sale()`)
}

func noLockTimeoutIsSwallowed(t *testing.T, returns, use string) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`, `INSERT INTO counts VALUES ('sold', 0)`,
		`CREATE FUNCTION count_sale() RETURNS `+returns+` LANGUAGE plpgsql AS $$ BEGIN
			UPDATE counts SET n = n + 1; RETURN NULL; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$`, use)
	defer h.Do(`DROP FUNCTION count_sale CASCADE`)
	h.serve(ticket, tickets)
	h.ok(h.send(1, "1"))
	holder, err := h.BeginTx(t.Context(), nil)
	h.ok(err)
	defer holder.Rollback()
	_, err = holder.Exec(`UPDATE counts SET n = 100`)
	h.ok(err)
	done := sqltest.Go(func() error { return h.commit(1) })
	sqltest.Eventually(t, "the commit has waited for 80 ms, or has ended", func() bool {
		return len(done) > 0 || h.Number(`SELECT count(*) FROM pg_locks WHERE waitstart < now() - interval '80 ms'`) > 0
	})
	h.ok(holder.Rollback())
	if <-done != nil { // on a slow machine it may have run out of time
		sqltest.Eventually(t, "the part commits", func() bool { return h.commit(1) == nil })
	}
	h.WantTotal(1)
}

// The trigger takes any error for a lack of stock.
func TestNoPartIsDeclinedForALockTimeoutThatWasSwallowed(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`, `INSERT INTO counts VALUES ('sold', 0)`,
		`CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE counts SET n = n + 1; RETURN NEW; EXCEPTION WHEN OTHERS THEN RAISE 'sold out'; END $$`,
		`CREATE TRIGGER counted BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_sale()`)
	defer h.Do(`DROP FUNCTION count_sale CASCADE`)
	h.serve(ticket, tickets)
	holder, err := h.BeginTx(t.Context(), nil)
	h.ok(err)
	defer holder.Rollback()
	_, err = holder.Exec(`UPDATE counts SET n = 100`)
	h.ok(err)
	if err := h.send(1, "1"); err == nil || errors.Is(err, declined) {
		t.Errorf("while the row was locked, the vote was %v", err)
	}
	h.ok(holder.Rollback())
	sqltest.Eventually(t, "the part is held", func() bool { return h.send(2, "2") == nil })
}

const (
	addPlainly = `CREATE OR REPLACE PROCEDURE add(%s) LANGUAGE sql AS 'UPDATE counts SET n = n + 1'`
	addQuietly = `CREATE OR REPLACE PROCEDURE add(int) LANGUAGE plpgsql AS 'BEGIN UPDATE counts SET n = n + 1; EXCEPTION WHEN OTHERS THEN END'`
)

func TestNoLockTimeoutIsSwallowedByCodeThatIsReplacedMeanwhile(t *testing.T) {
	swallowBetween(t, addQuietly, `SELECT`, fmt.Sprintf(addPlainly, "int"))
}

func TestNoLockTimeoutIsSwallowedByCodeThatIsMadeAndDroppedInOneStep(t *testing.T) {
	swallowBetween(t, fmt.Sprintf(addPlainly, "bigint"), addQuietly, `DROP PROCEDURE add(int)`)
}

// swallowBetween runs one migration before a commit, one just before its trigger calls add, and one just after.
func swallowBetween(t *testing.T, first, before, after string) {
	h := &harbor{Database: dialect.Private(t), t: t} // any other test's routine would count
	h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`, `INSERT INTO counts VALUES ('sold', 0)`, `CREATE SEQUENCE reached`, `CREATE TABLE allowed AS SELECT 0 AS n`)
	h.serve(ticket, tickets)
	h.ok(h.send(1, "1"))
	h.Do(first, `CREATE PROCEDURE pause() LANGUAGE plpgsql AS $$ DECLARE here int := nextval('reached'); BEGIN
			WHILE (SELECT n FROM allowed) < here LOOP PERFORM pg_sleep(0.001); END LOOP; END $$`,
		`CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN CALL pause(); LOCK counts IN ROW SHARE MODE; EXECUTE ''CALL add(1)''; CALL pause(); RETURN NULL; END'`,
		`CREATE TRIGGER counted AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_sale()`)
	holder, err := h.BeginTx(t.Context(), nil)
	h.ok(err)
	defer holder.Rollback()
	_, err = holder.Exec(`UPDATE counts SET n = 100`)
	h.ok(err)
	done := sqltest.Go(func() error { return h.commit(1) })
	for i, migration := range []string{before, after} {
		sqltest.Eventually(t, "the trigger has paused, or the commit has ended", func() bool {
			return len(done) > 0 || h.Number(`SELECT last_value * is_called::int FROM reached`) > int64(i)
		})
		h.Do(migration + `; UPDATE allowed SET n = n * 1000 + 1`)
	}
	h.ok(holder.Rollback())
	if <-done != nil { // on a slow machine it may have run out of time
		sqltest.Eventually(t, "the part commits", func() bool { return h.commit(1) == nil })
	}
	h.WantTotal(1)
}

// The server's clock is put back just after the trigger has caught the time-out.
func TestNoLockTimeoutIsSwallowedThoughTheClockGoesBack(t *testing.T) {
	swallow := func(t *testing.T, then string) {
		h := &harbor{Database: dialect.Private(t), t: t}
		h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`, `INSERT INTO counts VALUES ('sold', 0)`, `CREATE SEQUENCE caught`,
			`ALTER FUNCTION pg_catalog.clock_timestamp RENAME TO true_time`,
			`CREATE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz LANGUAGE sql AS
				$$ SELECT coalesce(nullif(current_setting('clock.shows', true), '')::timestamptz, true_time()) $$`)
		h.serve(ticket, tickets)
		h.ok(h.send(1, "1"))
		h.Do(`CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE began timestamptz := true_time(); BEGIN
				UPDATE counts SET n = n + 1; RETURN NULL;
			EXCEPTION WHEN OTHERS THEN PERFORM nextval('caught'), set_config('clock.shows', (`+then+`)::text, true); RETURN NULL; END $$`,
			`CREATE TRIGGER counted AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_sale()`)
		holder, err := h.BeginTx(t.Context(), nil)
		h.ok(err)
		defer holder.Rollback()
		_, err = holder.Exec(`UPDATE counts SET n = 100`)
		h.ok(err)
		done := sqltest.Go(func() error { return h.commit(1) })
		sqltest.Eventually(t, "the time-out is caught, or the commit has ended", func() bool {
			return len(done) > 0 || h.Number(`SELECT is_called::int FROM caught`) > 0
		})
		h.ok(holder.Rollback())
		if <-done != nil { // on a slow machine it may have run out of time
			sqltest.Eventually(t, "the part commits", func() bool { return h.commit(1) == nil })
		}
		h.WantTotal(1)
	}
	swallow(t, `began - interval '1 hour'`)
	t.Run("by less than the step has taken", func(t *testing.T) {
		swallow(t, `began`)
	})
}

func TestNoWriteIsLostToCodeThatCatchesTheTimeLimit(t *testing.T) {
	catchTheTimeLimit(t, `''`)
	t.Run("while the clock goes back", func(t *testing.T) { catchTheTimeLimit(t, `began - interval '1 hour'`) })
}

func TestNoWriteIsLostToCodeThatCatchesTheTimeLimitAsTheClockGoesBackALittle(t *testing.T) {
	catchTheTimeLimit(t, `began`)
}

// awaitWaiter returns the process of a batch that waits for a row with no lock time-out.
func (h *harbor) awaitWaiter() (pid int64) {
	h.t.Helper()
	sqltest.Eventually(h.t, "a batch waits for the row", func() bool {
		pid = h.Number(`SELECT coalesce(max(pid), 0) FROM pg_locks WHERE locktype = 'transactionid' AND waitstart < now() - interval '100 ms'`)
		return pid != 0
	})
	return pid
}

// awaitEnd returns once that wait has been cut short, whether or not the trigger has caught that.
func (h *harbor) awaitEnd(waiter int64) {
	h.t.Helper()
	if !within(10*time.Second, func() bool {
		return h.Number(fmt.Sprintf(`SELECT (SELECT is_called::int FROM caught) + (count(*) = 0)::int FROM pg_locks WHERE pid = %d AND NOT granted`, waiter)) > 0
	}) {
		h.t.Fatal("the batch's wait was never cut short")
	}
}

// catchTheTimeLimit keeps a row locked past the batch's time limit. If a trigger catches that, the clock then shows the given time, if any.
func catchTheTimeLimit(t *testing.T, then string) {
	h := &harbor{Database: dialect.Private(t), t: t}
	h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`, `INSERT INTO counts VALUES ('sold', 0)`, `CREATE SEQUENCE caught`,
		`ALTER FUNCTION pg_catalog.clock_timestamp RENAME TO true_time`,
		`CREATE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz LANGUAGE sql AS
				$$ SELECT coalesce(nullif(current_setting('clock.shows', true), '')::timestamptz, true_time()) $$`)
	h.serve(ticket, tickets)
	h.ok(h.send(1, "1"))
	h.Do(`CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE began timestamptz := true_time(); BEGIN
				UPDATE counts SET n = n + 1; RETURN NULL;
			EXCEPTION WHEN OTHERS THEN RETURN NULL;
			WHEN query_canceled THEN PERFORM nextval('caught'), set_config('clock.shows', (`+then+`)::text, true); RETURN NULL; END $$`,
		`CREATE TRIGGER counted AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_sale()`)
	holder, err := h.BeginTx(t.Context(), nil)
	h.ok(err)
	defer holder.Rollback()
	_, err = holder.Exec(`SET LOCAL idle_in_transaction_session_timeout = 0; UPDATE counts SET n = 100`)
	h.ok(err)
	h.keepTrying(func() error { return h.commit(1) })
	h.awaitEnd(h.awaitWaiter())
	h.ok(holder.Rollback())
	if !within(time.Minute, func() bool { return h.Number(`SELECT count(*) FROM keelwright_held`) == 0 }) {
		t.Fatal("the part is still held")
	}
	h.WantTotal(1)
}

// The driver cancels a statement whose context ends, or whose connection breaks.
func TestNoWriteIsLostToCodeThatCatchesACancelAsTheStoreCloses(t *testing.T) {
	h := &harbor{Database: dialect.Private(t), t: t}
	h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`, `INSERT INTO counts VALUES ('sold', 0)`, `CREATE SEQUENCE caught`)
	h.serve(ticket, tickets)
	h.ok(h.send(1, "1"))
	h.Do(`CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE counts SET n = n + 1; RETURN NULL;
			EXCEPTION WHEN OTHERS THEN RETURN NULL; WHEN query_canceled THEN PERFORM nextval('caught'); RETURN NULL; END $$`,
		`CREATE TRIGGER counted AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_sale()`)
	holder, err := h.BeginTx(t.Context(), nil)
	h.ok(err)
	defer holder.Rollback()
	_, err = holder.Exec(`SET LOCAL idle_in_transaction_session_timeout = 0; UPDATE counts SET n = 100`)
	h.ok(err)
	await := func(query string) {
		if !within(time.Minute, func() bool { return h.Number(query) > 0 }) {
			t.Fatalf("nothing came of %s", query)
		}
	}
	done := sqltest.Go(func() error { return h.commit(1) })
	waiter := h.awaitWaiter()
	h.ok(h.store.Close())
	<-done
	h.awaitEnd(waiter)
	h.ok(holder.Rollback())

	h.serve(ticket, tickets)
	h.keepTrying(func() error { return h.commit(1) })
	await(`SELECT (count(*) = 0)::int FROM keelwright_held`)
	h.WantTotal(1)
}

// The batch arrives late, so the store gives this one up while it can still commit.
func TestNoWriteIsLostToCodeThatCatchesACancelInABatchThatCameLate(t *testing.T) {
	h := &harbor{Database: dialect.Private(t), t: t}
	h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`, `INSERT INTO counts VALUES ('sold', 0)`, `CREATE SEQUENCE caught`)
	proxy, dsn := h.Proxy()
	h.DSN = dsn
	h.serve(ticket, tickets)
	h.ok(h.send(1, "1"))
	h.Do(`CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE counts SET n = n + 1; RETURN NULL;
			EXCEPTION WHEN OTHERS THEN RETURN NULL; WHEN query_canceled THEN PERFORM nextval('caught'); RETURN NULL; END $$`,
		`CREATE TRIGGER counted AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_sale()`)
	holder, err := h.BeginTx(t.Context(), nil)
	h.ok(err)
	defer holder.Rollback()
	_, err = holder.Exec(`SET LOCAL idle_in_transaction_session_timeout = 0; UPDATE counts SET n = 100`)
	h.ok(err)
	await := func(query string) {
		if !within(time.Minute, func() bool { return h.Number(query) > 0 }) {
			t.Fatalf("nothing came of %s", query)
		}
	}
	batches := proxy.Catch("keelwright_batch_")
	h.keepTrying(func() error { return h.commit(1) })
	late := <-batches
	time.Sleep(2500 * time.Millisecond)
	late.Deliver()
	h.awaitEnd(h.awaitWaiter())
	h.ok(holder.Rollback())
	await(`SELECT (count(*) = 0)::int FROM keelwright_held`)
	h.WantTotal(1)
}

// Nothing but the end of its session stops such code.
func TestCodeThatCatchesTheTimeLimitAndWaitsAgainStopsNoOtherPart(t *testing.T) {
	catchAndWaitAgain(t, func(*harbor, *localdb.Proxy) {})
	t.Run("though its replica is cut off", func(t *testing.T) {
		catchAndWaitAgain(t, func(h *harbor, proxy *localdb.Proxy) {
			proxy.Redirect(localdb.Address{Kind: localdb.Postgres, Dir: t.TempDir()})
			proxy.Silence()
			h.serve(ticket, tickets)
			h.keepTrying(func() error { return h.abort(3) })
		})
	})
	t.Run("though its replica is gone", func(t *testing.T) {
		catchAndWaitAgain(t, func(h *harbor, _ *localdb.Proxy) {
			h.ok(h.store.Close())
			h.serve(ticket, tickets)
		})
	})
}

// catchAndWaitAgain calls meanwhile once the batch waits for a row.
func catchAndWaitAgain(t *testing.T, meanwhile func(*harbor, *localdb.Proxy)) {
	h := &harbor{Database: dialect.Private(t), t: t}
	h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`, `INSERT INTO counts VALUES ('sold', 0)`, `CREATE SEQUENCE caught`)
	direct := h.DSN
	proxy, proxied := h.Proxy()
	defer proxy.HangUp()
	h.DSN = proxied
	h.serve(ticket, tickets)
	h.DSN = direct
	h.ok(h.send(1, "1"))
	h.Do(`CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE counts SET n = n + 1; RETURN NULL;
			EXCEPTION WHEN OTHERS THEN RETURN NULL; WHEN query_canceled THEN PERFORM nextval('caught'); UPDATE counts SET n = n + 1; RETURN NULL; END $$`,
		`CREATE TRIGGER counted AFTER INSERT ON tickets FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION count_sale()`)
	holder, err := h.BeginTx(t.Context(), nil)
	h.ok(err)
	defer holder.Rollback()
	_, err = holder.Exec(`SET LOCAL idle_in_transaction_session_timeout = 0; UPDATE counts SET n = 100`)
	h.ok(err)
	first := h.store
	h.keepTrying(func() error { return first.Commit(t.Context(), part(1)) })
	waiter := h.awaitWaiter()
	meanwhile(h, proxy)
	h.awaitEnd(waiter)
	if !within(5*time.Second, func() bool { return h.send(2, "2") == nil }) {
		t.Error("a part that does not need the row cannot be reserved")
	}
	h.ok(holder.Rollback())
	if !within(time.Minute, func() bool { return h.commit(1) == nil }) {
		t.Fatal("the part is still held")
	}
	h.WantTotal(1)
}

// Where nothing can catch a time-out, a connection that is in use runs each step once.
func TestAStepRunsOnceWhereNoCodeCatches(t *testing.T) {
	h := &harbor{Database: dialect.Private(t), t: t}
	h.Do(`CREATE TABLE tickets (id int PRIMARY KEY)`, `CREATE SEQUENCE runs`)
	h.serve(ticket, tickets)
	const parts = 30
	for n := range parts {
		h.ok(h.send(n, fmt.Sprint(n)))
	}
	h.Do(`CREATE FUNCTION count_run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('runs'); RETURN NULL; END $$`,
		`CREATE TRIGGER counted AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION count_run()`)
	for n := range parts {
		sqltest.Eventually(t, "the part commits", func() bool { return h.commit(n) == nil })
	}
	if runs := h.Number(`SELECT last_value FROM runs`); runs >= 2*parts {
		t.Errorf("the trigger ran %d times for %d parts", runs, parts)
	} else {
		t.Log(runs)
	}
}

// An order's trigger adds a line and then spends the budget. In a batch, the line's trigger would check the budget too soon.
func TestNoDeferredTriggerRunsBeforeItsTime(t *testing.T) {
	h := &harbor{Database: dialect.Apart(t).Database(t), t: t}
	const deferred = `CREATE CONSTRAINT TRIGGER afford AFTER INSERT ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION afford()`
	h.Do(`CREATE TABLE orders (n int); CREATE TABLE lines (n int); CREATE TABLE budget AS SELECT 0 AS n`,
		`CREATE FUNCTION spend() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO lines VALUES (1); UPDATE budget SET n = n - 1; RETURN NULL; END'`,
		`CREATE FUNCTION afford() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF (SELECT n FROM budget) < 0 THEN RAISE 'overspent'; END IF; RETURN NULL; END $$`,
		`CREATE TRIGGER spend AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION spend()`)
	const order = `INSERT INTO orders VALUES (1)`
	orders := &reserve.Rows{Table: "orders", Columns: []string{"n"}}
	customs := map[string]*reserve.Custom{
		"Reserve": {Name: "a", Reserve: order}, "Confirm": {Name: "b", Confirm: order}, "Cancel": {Name: "c", Cancel: order},
		"control": {Name: "d", Confirm: `INSERT INTO counts VALUES ('k', 1)`},
	}
	h.serve(func(hold *reserve.Hold, way string) {
		if way == "Insert" {
			hold.Insert(orders, 1)
		} else {
			hold.Run(customs[way])
		}
	}, orders, customs["Reserve"], customs["Confirm"], customs["Cancel"], customs["control"])
	h.ok(h.send(1, "Confirm"))
	h.Do(deferred)

	h.ok(h.send(2, "control"), h.commit(2))
	for n, way := range []string{"Reserve", "Confirm", "Cancel", "Insert"} {
		h.want(h.send(3+n, way), errFailed, "INITIALLY IMMEDIATE")
	}
	h.want(h.commit(1), errFailed, "INITIALLY IMMEDIATE") // the trigger is newer than its vote
	h.wantNumber(`SELECT n FROM budget`, 0)
	_, err := reserve.Open(t.Context(), h.DSN, book, &reserve.Rows{Table: "lines", Columns: []string{"n"}})
	h.want(err, errFailed, "INITIALLY IMMEDIATE")

	h.Do(`UPDATE budget SET n = 1; DROP TRIGGER afford ON lines;` + strings.Replace(deferred, "DEFERRED", "IMMEDIATE", 1))
	h.ok(h.commit(1))
}
