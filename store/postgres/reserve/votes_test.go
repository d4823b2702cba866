package reserve_test

import (
	"context"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// The tests in this file are for one rule: the store votes only for a part that it can finish.

// The rows of one batch are tried together, so one part's row can satisfy another part's foreign key.
func TestAPartThatGotAVoteCanCommitWhateverBecomesOfItsBatch(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE TABLE orders (id int PRIMARY KEY)`, `CREATE TABLE lines (order_id int NOT NULL REFERENCES orders)`)
	orders := &reserve.Rows{Table: "orders", Columns: []string{"id"}}
	lines := &reserve.Rows{Table: "lines", Columns: []string{"order_id"}}
	h.store = h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		if string(req.Payload) == "order" {
			hold.Insert(orders, 7)
		} else {
			hold.Insert(lines, 7)
		}
		return nil
	}, orders, lines)

	if h.send(9, "line") == nil {
		t.Fatal("by itself, a line with no order got a vote")
	}
	votes := h.together(func() error { return h.send(1, "order") }, func() error { return h.send(2, "line") })
	h.ok(votes[0], h.abort(1))
	if votes[1] == nil {
		if err := h.commit(2); err != nil {
			t.Errorf("the part voted prepared, and can never commit: %v", err)
		}
	}
}

// No statement reads the arguments before the vote.
func TestAValueOfTheWrongTypeVotesNoThoughThereIsNoReserve(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE TABLE reminders (day date)`)
	remind := &reserve.Custom{Name: "remind", Confirm: `INSERT INTO reminders VALUES ($1)`}
	h.store = h.open(func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
		hold.Run(remind, string(req.Payload))
		return nil
	}, remind)
	h.ok(h.send(1, "2030-02-28"), h.commit(1))
	if h.send(2, "2030-02-30") == nil {
		if err := h.commit(2); err != nil {
			t.Errorf("the part voted prepared, and can never commit: %v", err)
		}
	}
}

// A trigger that tidies a key makes the stored key differ from the one that the handler gave.
func TestOutcomesFindARowWhoseKeyIsNotStoredAsGiven(t *testing.T) {
	tidy := func(h *harbor) {
		h.Do(`CREATE TABLE boxes (code text PRIMARY KEY)`,
			`CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.code := upper(NEW.code); RETURN NEW; END $$`,
			`CREATE TRIGGER tidy BEFORE INSERT ON boxes FOR EACH ROW EXECUTE FUNCTION tidy()`)
	}
	// A store may refuse the declaration, or the part. It must not vote for what it cannot finish.
	open := func(h *harbor, use func(*reserve.Hold, string), declaration reserve.Option) bool {
		store, err := reserve.Open(h.t.Context(), h.DSN, func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
			use(hold, string(req.Payload))
			return nil
		}, declaration)
		if err == nil {
			h.store = store
			h.t.Cleanup(func() { _ = store.Close() })
		}
		return err == nil
	}
	claimAndAbort := func(h *harbor, key string) {
		boxes := &reserve.Unique{Table: "boxes", Key: []string{"code"}}
		if !open(h, func(hold *reserve.Hold, code string) { hold.Claim(boxes, code) }, boxes) {
			return
		}
		if h.send(1, key) == nil {
			h.ok(h.abort(1))
		}
		if n := h.Number(`SELECT count(*) FROM boxes`); n != 0 {
			h.t.Errorf("Abort returned nil, and the claimed row is still there")
		}
	}
	t.Run("control: the key is already tidy", func(t *testing.T) {
		h := newHarbor(t)
		tidy(h)
		claimAndAbort(h, "MSKU1")
	})
	t.Run("an abort removes a claim", func(t *testing.T) {
		h := newHarbor(t)
		tidy(h)
		claimAndAbort(h, "msku1")
	})
	t.Run("an abort removes a claim whose key was the text now", func(t *testing.T) {
		h := newHarbor(t)
		h.Do(`CREATE TABLE boxes (code timestamptz PRIMARY KEY)`)
		claimAndAbort(h, "now")
	})
	t.Run("two held inserts can both commit", func(t *testing.T) {
		h := newHarbor(t)
		tidy(h)
		boxes := &reserve.Rows{Table: "boxes", Columns: []string{"code"}}
		if !open(h, func(hold *reserve.Hold, code string) { hold.Insert(boxes, code) }, boxes) {
			return
		}
		if h.send(1, "MSKU1") == nil && h.send(2, "msku1") == nil {
			if err := errors.Join(h.commit(1), h.commit(2)); err != nil {
				t.Errorf("both parts voted prepared, and one can never commit: %v", err)
			}
		}
	})
}

const upperCase = `CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.code := upper(NEW.code); RETURN NEW; END $$;
	CREATE TRIGGER tidy BEFORE INSERT ON boxes FOR EACH ROW EXECUTE FUNCTION tidy()`

// The row is from before the trigger, and has the very key that the handler gives.
func TestAnAbortDoesNotDeleteAnotherRowInPlaceOfItsOwn(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE TABLE boxes (code text PRIMARY KEY)`, `INSERT INTO boxes VALUES ('msku1')`, upperCase)
	boxes := &reserve.Unique{Table: "boxes", Key: []string{"code"}}
	h.serve(func(hold *reserve.Hold, code string) { hold.Claim(boxes, code) }, boxes)
	if h.send(1, "msku1") == nil {
		h.ok(h.abort(1))
	}
	h.wantNumber(`SELECT count(*) FROM boxes WHERE code = 'msku1'`, 1)
}

// In each case two rows are equal in a unique index, though the values that a handler gives do not show it.
func TestTwoHeldRowsNeverCollide(t *testing.T) {
	plain := &reserve.Rows{Table: "boxes", Columns: []string{"code"}}
	placed := &reserve.Rows{Table: "boxes", Columns: []string{"code", "yard"}}
	claimed := &reserve.Unique{Table: "boxes", Key: []string{"code", "yard"}}
	type use func(*reserve.Hold, string)
	insert := func(hold *reserve.Hold, code string) { hold.Insert(plain, code) }
	const index = `CREATE UNIQUE INDEX ON boxes (code, yard)`
	for name, c := range map[string]struct {
		before, after string // Open
		declared      []reserve.Option
		first, second use
		restart       bool // between the two
	}{
		"the index is added while the store runs": {after: index, first: insert, second: insert},
		"and the store is then restarted":         {after: index, first: insert, second: insert, restart: true},
		"a trigger changes the first row's key": {before: index + ";" + upperCase, second: insert,
			first: func(hold *reserve.Hold, code string) { hold.Insert(plain, "a") }},
		"the trigger is added while the store runs": {before: index, after: upperCase, second: insert,
			first: func(hold *reserve.Hold, code string) { hold.Insert(plain, "a") }},
		"two declarations give different columns of the key": {before: index, declared: []reserve.Option{placed}, first: insert,
			second: func(hold *reserve.Hold, code string) { hold.Insert(placed, code, 1) }},
		"the second row is claimed": {before: index, declared: []reserve.Option{claimed}, first: insert,
			second: func(hold *reserve.Hold, code string) { hold.Claim(claimed, code, 1) }},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbor(t)
			h.Do(`CREATE TABLE boxes (code text, yard int DEFAULT 1)`, c.before+";")
			next := c.first
			open := func() {
				h.serve(func(hold *reserve.Hold, code string) { next(hold, code) }, append(c.declared, plain)...)
			}
			open()
			h.Do(c.after + ";")
			h.ok(h.send(1, "A"))
			if next = c.second; c.restart {
				open()
			}
			h.want(h.send(2, "A"), conflict, "held by another")
			h.ok(h.send(3, "B"), h.commit(1), h.commit(3))
			h.wantNumber(`SELECT count(*) FROM boxes`, 2)
			h.wantNumber(`SELECT count(*) FROM keelwright_locks`, 0)
		})
	}
}

func TestAConstraintThatIsAddedWhileTheStoreRunsIsTriedBeforeTheVote(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE TABLE notes (body text)`)
	notes := &reserve.Rows{Table: "notes", Columns: []string{"body"}}
	h.serve(func(hold *reserve.Hold, body string) { hold.Insert(notes, body) }, notes)
	h.Do(`ALTER TABLE notes ADD CONSTRAINT said CHECK (body <> '')`)
	h.want(h.send(1, ""), errFailed, "said")
	h.ok(h.send(1, "fragile"), h.commit(1))
}

func TestAClaimThatCouldNotBeDeletedGetsNoVote(t *testing.T) {
	berth := order{Vessel: "aurora", Slots: 1, Port: "oslo", Day: "2030-01-02"}
	for name, keep := range map[string]string{
		"a rule": `CREATE RULE keep AS ON DELETE TO berths DO INSTEAD NOTHING`,
		"a trigger": `CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
			CREATE TRIGGER keep BEFORE DELETE ON berths FOR EACH ROW EXECUTE FUNCTION keep()`,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbor(t)
			h.ok(h.prepare(1, berth))
			h.Do(keep)
			h.want(h.abort(1), errFailed, "keeps an abort from deleting") // it had its vote already, so it stays held
			h.store = h.replica()
			h.want(h.prepare(2, order{Vessel: "aurora", Port: "bergen", Day: berth.Day}), errFailed, "keeps an abort from deleting")
			h.wantHeld(h.store, part(1))
		})
	}
}

func TestAClaimThatCouldNotBeConfirmedGetsNoVote(t *testing.T) {
	h := newHarbor(t)
	h.Do(`ALTER TABLE berths ADD CONSTRAINT open CHECK (NOT confirmed OR port <> 'oslo')`)
	h.want(h.prepare(1, order{Vessel: "aurora", Port: "oslo", Day: "2030-01-02"}), errFailed, `"open"`)
	h.ok(h.prepare(1, order{Vessel: "aurora", Port: "bergen", Day: "2030-01-02"}))
	h.wantNumber(`SELECT count(*) FROM berths WHERE NOT confirmed`, 1)

	// Each of two rows could be confirmed by itself, and then the other could not.
	h.Do(`CREATE UNIQUE INDEX harmless ON berths (port, day) WHERE confirmed`)
	h.replica()
	h.Do(`CREATE UNIQUE INDEX one_each ON berths (vessel) WHERE confirmed`)
	h.want(reserve.Migrate(t.Context(), h.DSN, berths), errFailed, "one_each depends on confirmed")
}
