package reserve_test

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/store/internal/sqltest"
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

// A server's time zone and order of dates can change while a part is held, and replicas can differ in them.
func TestAnOutcomeReadsATimeAsItsReservationDid(t *testing.T) {
	for _, c := range []struct{ kind, committed, aborted, setting string }{
		{"timestamptz", "2030-01-02 09:00Z", "2030-01-02 10:00", "timezone = 'Europe/Oslo'"},
		{"tstzrange", "[2030-01-02 09:00Z,2030-01-03 09:00Z)", "[2030-01-02 09:00Z,2030-01-03 10:00)", "timezone = 'Europe/Oslo'"},
		{"date", "2030-02-01", "01/02/2030", "datestyle = 'ISO, DMY'"},
		{"date", "2030-02-01", "01, 02, 2030", "datestyle = 'ISO, DMY'"},
		{"date", "2002-01-03", "02-Jan-03", "datestyle = 'ISO, YMD'"},
		{"daterange", "[2002-01-01,2002-01-03)", "[2002-01-01,02-Jan-03)", "datestyle = 'ISO, YMD'"},
	} {
		t.Run(c.kind, func(t *testing.T) {
			h := newHarbor(t)
			h.configure("timezone = 'UTC'")
			h.configure("datestyle = 'ISO, MDY'")
			h.Do(fmt.Sprintf(`CREATE TABLE visits (at %s PRIMARY KEY)`, c.kind))
			visits := &reserve.Unique{Table: "visits", Key: []string{"at"}}
			claim := func(hold *reserve.Hold, at string) { hold.Claim(visits, at) }
			h.serve(claim, visits)
			h.ok(h.send(1, c.committed), h.commit(1))
			if h.send(2, c.aborted) == nil {
				h.configure(c.setting)
				h.serve(claim, visits)
				h.ok(h.abort(2))
			}
			h.wantNumber(fmt.Sprintf(`SELECT count(*) FROM visits WHERE at = '%s'`, c.committed), 1)
			h.wantNumber(`SELECT count(*) FROM visits`, 1)
		})
	}
}

// Each text gets a vote, and means what it would in a plain statement just then, to every step and every replica.
func TestAValueIsReadOnlyOnce(t *testing.T) {
	schemas := emptyHarbor(t)
	schemas.Do(`CREATE SCHEMA north CREATE TABLE quays ()`, `CREATE SCHEMA south CREATE TABLE quays ()`)
	t.Cleanup(func() { schemas.Do(`DROP SCHEMA north, south CASCADE`) })
	const dayFirst, german = "datestyle = 'SQL, DMY'", "lc_monetary = 'de_DE.utf8'"
	for _, c := range []struct{ kind, text, before, after string }{
		{kind: "timestamp", text: "10:00 01,02,2030", after: dayFirst},
		{kind: "timestamptz", text: "2030-01-02 10:00", after: "timezone = 'Asia/Kolkata'"},
		{kind: "timestamptz", text: "2030-01-02 10:00 IST", before: "timezone_abbreviations = 'India'", after: "timezone_abbreviations = 'Default'"},
		{kind: "timestamptz", text: "2030-01-02 10:00", before: dayFirst + "; timezone = 'Asia/Kolkata'", after: "timezone = 'UTC'"},
		{kind: "timetz", text: "10:00", after: "timezone = 'Asia/Kolkata'"},
		{kind: "date[]", text: "{2030-01-01,01/02/2030,NULL}", after: dayFirst + "; array_nulls = off"},
		{kind: "datemultirange", text: "{[2002-01-01,01/02/2030)}", after: dayFirst},
		{kind: "stay", text: `("now, or \"never\"",01/02/2030,"{2030-01-02 10:00}")`, after: dayFirst + "; timezone = 'Asia/Kolkata'"},
		{kind: "stay", text: "(,,)", after: dayFirst},
		{kind: "day", text: "01/02/2030", after: dayFirst},
		{kind: "day[]", text: "{01/02/2030}", after: dayFirst},
		{kind: "interval", text: "-1 2:00:00", after: "intervalstyle = sql_standard"},
		{kind: "interval", text: "-1 2:00:00", before: "intervalstyle = sql_standard", after: "intervalstyle = postgres"},
		{kind: "money", text: "1,234.50", after: german},
		{kind: "money", text: "1,23", before: german, after: "lc_monetary = C"},
		{kind: "float8[]", text: "{0.12345678901234567}", before: "extra_float_digits = -5", after: "extra_float_digits = 1"},
		{kind: "regclass", text: "quays", before: "search_path = north", after: "search_path = south"},
	} {
		t.Run(c.kind, func(t *testing.T) {
			h := emptyHarbor(t)
			if _, err := h.Exec("SET " + german); err != nil && c.kind == "money" {
				notrun.SkipIf(t, errors.New("the server has no German locale"))
			}
			h.Do(`CREATE DOMAIN day AS date; CREATE TYPE stay AS (note text, day day, calls timestamptz[])`,
				fmt.Sprintf(`CREATE TABLE meant (v %[1]s); CREATE TABLE notes (v %[1]s); CREATE TABLE claims (n int, v %[1]s, ok boolean, PRIMARY KEY (n, v))`, c.kind))
			claims := &reserve.Unique{Table: "claims", Key: []string{"n", "v"}, Confirmed: "ok"}
			notes := &reserve.Rows{Table: "notes", Columns: []string{"v"}}
			note := &reserve.Custom{Name: "note", Confirm: `INSERT INTO notes VALUES ($1)`}
			meant := &reserve.Custom{Name: "meant", Reserve: fmt.Sprintf(`INSERT INTO meant VALUES ($1::text::%s)`, c.kind)}
			serve := func(settings string) {
				for setting := range strings.SplitSeq(settings, "; ") {
					h.configure(setting)
				}
				h.serve(func(hold *reserve.Hold, n string) {
					hold.Claim(claims, n, c.text)
					hold.Insert(notes, c.text)
					if hold.Run(note, c.text); n == "1" {
						hold.Run(meant, c.text)
					}
				}, claims, notes, note, meant)
			}
			serve("timezone = 'UTC'; datestyle = 'ISO, MDY'; " + cmp.Or(c.before, "intervalstyle = postgres"))
			h.ok(h.send(1, "1"), h.send(2, "2"))
			serve(c.after)
			h.ok(h.commit(1), h.abort(2))
			h.wantNumber(`SELECT count(*) FROM claims`, 1)
			h.wantNumber(`SELECT count(*) FROM claims JOIN meant USING (v) WHERE ok`, 1)
			h.wantNumber(`SELECT count(*) FROM notes JOIN meant USING (v)`, 2)
		})
	}
}

// The replica that reserved a part finishes it from its own memory, and any other from the log.
func TestNowIsTheTimeOfTheReservation(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE visits (at timestamptz PRIMARY KEY, day date)`, `CREATE TABLE notes (at timestamptz)`)
	visits := &reserve.Unique{Table: "visits", Key: []string{"at"}, Columns: []string{"day"}}
	notes := &reserve.Rows{Table: "notes", Columns: []string{"at"}}
	visit := func(hold *reserve.Hold, _ string) {
		hold.Claim(visits, "now", "today")
		hold.Insert(notes, "now")
	}
	h.serve(visit, visits, notes)
	h.ok(h.send(1, ""), h.send(2, ""), h.send(3, ""), h.send(4, ""), h.commit(1), h.abort(2))
	h.serve(visit, visits, notes)
	h.ok(h.commit(3), h.abort(4))
	h.wantNumber(`SELECT count(*) FROM visits`, 2)
	h.wantNumber(`SELECT count(*) FROM visits JOIN notes USING (at)`, 2)
}

// Here the statements themselves turn text into a date, and a date into a time.
func TestACustomIsFinishedWithTheSettingsThatItWasReservedWith(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE visits (at timestamptz)`)
	visit := &reserve.Custom{Name: "visit", Reserve: `INSERT INTO visits VALUES ($1::text::date)`, Cancel: `DELETE FROM visits WHERE at = $1::text::date`}
	serve := func(zone, style string) {
		h.configure("timezone = '" + zone + "'")
		h.configure("datestyle = " + style)
		h.serve(func(hold *reserve.Hold, day string) { hold.Run(visit, day) }, visit)
	}
	serve("UTC", "MDY")
	h.ok(h.send(1, "01/02/2030"))
	serve("Europe/Oslo", "DMY")
	h.ok(h.send(2, "03/04/2030"))
	h.ok(h.together(func() error { return h.abort(1) }, func() error { return h.abort(2) }, func() error { return h.send(3, "01/02/2030") })...)
	h.wantNumber(`SELECT count(*) FROM visits`, 1)
	h.wantNumber(`SELECT count(*) FROM visits WHERE at = '2030-01-31 23:00Z'`, 1)
}

// The two replicas share the store's schema, and each has another after it.
func TestACustomIsFinishedInTheTablesThatItWasReservedIn(t *testing.T) {
	h := emptyHarbor(t)
	east, west := h.Name()+"_east", h.Name()+"_west"
	for _, schema := range []string{east, west} {
		h.Do(fmt.Sprintf(`CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.accounts AS SELECT 'acme' AS name, 500 AS balance, 0 AS pending`, schema))
	}
	serve := func(schema string) {
		h.configure("search_path = " + schema)
		h.serve(func(hold *reserve.Hold, _ string) { hold.Run(charge, "acme", 100) }, charge)
	}
	serve(east)
	h.ok(h.send(1, ""), h.send(2, ""))
	serve(west)
	h.ok(h.commit(1))
	h.wantNumber(`SELECT balance FROM `+west+`.accounts`, 500)
	h.wantNumber(`SELECT balance FROM `+east+`.accounts`, 400)

	// A table that has moved is still found.
	h.Do(fmt.Sprintf(`DROP TABLE %[2]s.accounts; ALTER TABLE %[1]s.accounts SET SCHEMA %[2]s`, east, west))
	h.ok(h.commit(2))
	h.wantNumber(`SELECT balance FROM `+west+`.accounts`, 300)
}

func TestTimesThatMeanTheSameEverywhereGetAVote(t *testing.T) {
	h := newHarbor(t)
	at := time.Date(2030, 1, 2, 10, 0, 0, 500_000, time.FixedZone("", 5*3600+1800))
	n := 0
	for kind, values := range map[string][]any{
		"timestamptz":   {at, at.AddDate(-3000, 0, 0), "2030-01-02T10:00:00.5+05:30", "2030-01-02 10:00 -0800", "2030-01-02 10:00 UTC", "2030-01-02 10:00 America/Port-au-Prince", "infinity"},
		"timestamptz[]": {[]time.Time{at, at}, "{}"},
		"tstzrange":     {pgtype.Range[time.Time]{Lower: at, LowerType: pgtype.Inclusive, UpperType: pgtype.Unbounded, Valid: true}, "empty"},
		"timetz":        {"10:00:00.5-02"},
		"timestamp":     {at, "2030-01-02 10:00:00.25", "2030/01/02 10:00", "Jan 2 10:00 2030"},
		"date":          {at, "2030-1-2", "2030/01/02", "2 Jan 2030", "Jan 2, 2030", "20300102"},
		"daterange":     {"[2030-01-02,2030-01-05)"},
		"time[]":        {"{10:00,11:30}"},
	} {
		table := fmt.Sprint("times", n)
		h.Do(fmt.Sprintf(`CREATE TABLE %s (at %s)`, table, kind))
		rows := &reserve.Rows{Table: table, Columns: []string{"at"}}
		var value any
		h.serve(func(hold *reserve.Hold, _ string) { hold.Insert(rows, value) }, rows)
		for _, value = range values {
			n++
			h.ok(h.send(n, ""), h.commit(n))
		}
	}
}

// A release begins to claim rows, while a replica of the one before it still runs.
func TestNoPartRestsOnARowThatAnotherReleaseHasClaimed(t *testing.T) {
	voyages := &reserve.Unique{Table: "voyages", Key: []string{"id"}, Columns: []string{"free"}}
	free := &reserve.Counter{Table: "voyages", Column: "free", Key: []string{"id"}}
	calls := &reserve.Unique{Table: "calls", Key: []string{"voyage"}}
	cargo := &reserve.Rows{Table: "cargo", Columns: []string{"voyage"}}
	for name, use := range map[string]func(*reserve.Hold, string){
		"Take":   func(hold *reserve.Hold, _ string) { hold.Take(free, 4, 1) },
		"Claim":  func(hold *reserve.Hold, _ string) { hold.Claim(calls, 1) },
		"Insert": func(hold *reserve.Hold, _ string) { hold.Insert(cargo, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbor(t)
			h.Do(`CREATE TABLE voyages (id int PRIMARY KEY, free int)`,
				`CREATE TABLE calls (voyage int PRIMARY KEY REFERENCES voyages ON DELETE CASCADE)`, `CREATE TABLE cargo (voyage int REFERENCES voyages)`)
			h.serve(use, free, calls, cargo)
			older := h.store
			h.serve(func(hold *reserve.Hold, _ string) { hold.Claim(voyages, 1, 10) }, voyages, free, calls, cargo)
			newer := h.store
			h.ok(h.send(1, ""))

			h.store = older
			h.want(h.send(2, ""), conflict, "has claimed") // this batch brings the news
			h.want(h.send(2, ""), conflict, "has claimed")
			h.ok(newer.Commit(t.Context(), part(1)))
			_, err := older.Held(t.Context())
			h.ok(err, h.send(2, ""), h.commit(2))
		})
	}
}

func TestAForeignKeyThatIsAddedWhileTheStoreRunsDoesNotLeadToAHeldRow(t *testing.T) {
	voyages := &reserve.Unique{Table: "voyages", Key: []string{"line", "id"}}
	calls := &reserve.Unique{Table: "calls", Key: []string{"voyage", "line"}}
	cargo := &reserve.Rows{Table: "cargo", Columns: []string{"voyage", "line"}}
	for table, refer := range map[string]func(*reserve.Hold, string){
		"calls": func(hold *reserve.Hold, id string) { hold.Claim(calls, id, "north") },
		"cargo": func(hold *reserve.Hold, id string) { hold.Insert(cargo, id, "north") },
	} {
		t.Run(table, func(t *testing.T) {
			h := newHarbor(t)
			h.Do(`CREATE TABLE voyages (id bigint, line text, PRIMARY KEY (id, line))`,
				`CREATE TABLE calls (line text, voyage int, PRIMARY KEY (voyage, line))`, `CREATE TABLE cargo (line text, voyage int)`)
			h.serve(func(hold *reserve.Hold, payload string) {
				claimed, referred, _ := strings.Cut(payload, " ")
				if hold.Claim(voyages, "north", claimed); referred != "" {
					refer(hold, referred)
				}
			}, voyages, calls, cargo)
			h.Do(`ALTER TABLE ` + table + ` ADD FOREIGN KEY (voyage, line) REFERENCES voyages ON DELETE CASCADE`)
			h.ok(h.send(1, "1"), h.send(3, "3 3")) // a part may refer to its own row
			h.want(h.send(2, "2 1"), conflict, "held by another")
			h.ok(h.commit(1), h.send(2, "2 1"), h.commit(2), h.commit(3))
			h.wantNumber(`SELECT count(*) FROM `+table, 2)
		})
	}
}

// actAsClerk has the stores that are opened later use a role with the usual privileges, but for one.
func (h *harbor) actAsClerk(lacking string, declared ...reserve.Option) {
	h.ok(reserve.Migrate(h.t.Context(), h.DSN, declared...))
	var schema string
	h.ok(h.QueryRow(`SELECT current_schema()`).Scan(&schema))
	h.Do(fmt.Sprintf(`CREATE ROLE clerk_%[1]s LOGIN; GRANT USAGE ON SCHEMA %[1]s TO clerk_%[1]s;
		GRANT ALL ON ALL TABLES IN SCHEMA %[1]s TO clerk_%[1]s; REVOKE %[2]s FROM clerk_%[1]s`, schema, lacking))
	h.DSN += "&user=clerk_" + schema
}

// The table has no index, constraint or trigger.
func TestARowOfAPlainTableIsTriedToo(t *testing.T) {
	notes := &reserve.Rows{Table: "notes", Columns: []string{"body"}}
	for why, c := range map[string]struct{ lacking, change string }{
		"permission denied": {lacking: "INSERT ON notes"},
		"not-null":          {change: `ALTER TABLE notes ADD author text NOT NULL`},
		"app.author":        {change: `ALTER TABLE notes ADD author text; ALTER TABLE notes ALTER author SET DEFAULT current_setting('app.author')`},
	} {
		t.Run(why, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(`CREATE TABLE notes (body text)`)
			h.actAsClerk(cmp.Or(c.lacking, "DELETE ON notes"), notes)
			h.serve(func(hold *reserve.Hold, body string) { hold.Insert(notes, body) }, notes)
			h.Do(c.change + ";")
			h.want(h.send(1, "fragile"), errFailed, why)
		})
	}
}

func TestOpenRefusesACustomThatItsRoleCouldNotFinish(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE notes (body text)`)
	note := &reserve.Custom{Name: "note", Reserve: `INSERT INTO notes VALUES ($1)`, Cancel: `DELETE FROM notes WHERE body = $1`}
	h.actAsClerk("DELETE ON notes", note)
	_, err := reserve.Open(t.Context(), h.DSN, book, note)
	h.want(err, errFailed, "permission denied")
}

func TestAPartThatCouldNotAbortGetsNoVote(t *testing.T) {
	const calls = `CREATE TABLE calls (port text, day date, FOREIGN KEY (port, day) REFERENCES berths %s); GRANT ALL ON calls TO PUBLIC;`
	trigger := func(when, body string) string {
		return `CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + body + `; END $$; CREATE TRIGGER f ` + when + ` EXECUTE FUNCTION f()`
	}
	addCall := trigger("AFTER INSERT ON berths FOR EACH ROW", `INSERT INTO calls VALUES (NEW.port, NEW.day); RETURN NULL`)
	const growing = "BEFORE UPDATE ON vessels FOR EACH ROW WHEN (NEW.free > OLD.free)"
	for name, c := range map[string]struct{ lacking, change, why string }{
		"control: no row refers to the claim":     {change: fmt.Sprintf(calls, "ON DELETE CASCADE") + `SELECT 1`},
		"a trigger's row would go with the claim": {change: fmt.Sprintf(calls, "ON DELETE CASCADE") + addCall, why: "cascade"},
		"a trigger's row refers to the claim":     {change: fmt.Sprintf(calls, "") + addCall, why: "foreign key"},
		"the role may not delete":                 {lacking: "DELETE ON berths", why: "permission denied"},
		"a trigger forbids deletes":               {change: trigger("AFTER DELETE ON berths", `RAISE 'rows are for ever'`), why: "for ever"},
		"a trigger forbids giving back":           {change: trigger(growing, `RAISE 'stock only falls'`), why: "only falls"},
		"a trigger keeps the old value":           {change: trigger(growing, `RETURN OLD`), why: "giving back"},
		"a trigger swallows what is given back":   {change: trigger(growing, `RETURN NULL`), why: "giving back"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbor(t)
			h.actAsClerk(cmp.Or(c.lacking, "DELETE ON vessels"), slots, berths, bookings, charge)
			h.store = h.replica()
			h.Do(c.change + `; ALTER TABLE IF EXISTS calls OWNER TO clerk_` + h.Name()) // so that a batch can guard it
			vote := h.prepare(1, order{Vessel: "aurora", Slots: 1, Port: "oslo", Day: "2030-01-02", Account: "acme"})
			if c.why == "" {
				h.ok(vote, h.abort(1))
			} else if vote == nil || !strings.Contains(vote.Error(), c.why) {
				t.Errorf("the vote was %v, and an abort gives %v", vote, h.abort(1))
			}
			h.wantNumber(freeOnAurora, 10)
			h.wantNumber(`SELECT (SELECT count(*) FROM berths) + (SELECT pending FROM accounts)`, 0)
		})
	}
}

// In each case the second part's row refers to the first's, though its arguments do not show that.
func TestNoRowRestsOnAnotherPartsHoweverItRefersToIt(t *testing.T) {
	const plain, key = `CREATE TABLE voyages (code text PRIMARY KEY);`, `ALTER TABLE boxes ADD FOREIGN KEY (code) REFERENCES voyages;`
	const boxes = `CREATE TABLE boxes (n int PRIMARY KEY, code text DEFAULT 'V1');`
	for name, c := range map[string]struct {
		before, after string // Open
		claimed       string
		code          any
	}{
		"by a default":               {before: plain + boxes + key},
		"by a trigger":               {before: plain + boxes + key + upperCase, code: "v1"},
		"by a trigger that is newer": {before: plain + boxes + key, after: upperCase, code: "v1"},
		"by a key that is newer":     {before: plain + boxes, after: key, code: "V1"},
		"by one that ignores case":   {after: key, code: "v1", before: `CREATE COLLATION anycase (provider = icu, locale = 'und-u-ks-level2', deterministic = false);` + strings.ReplaceAll(plain+boxes, "text", "text COLLATE anycase")},
		"by one to a partition's whole": {after: key, code: "V1", claimed: "others",
			before: `CREATE TABLE voyages (code text PRIMARY KEY) PARTITION BY LIST (code); CREATE TABLE others PARTITION OF voyages DEFAULT;` + boxes},
	} {
		for _, kinds := range []string{"claim claim", "claim insert", "insert insert"} {
			t.Run(name+", "+kinds, func(t *testing.T) {
				h := emptyHarbor(t)
				h.Do(c.before)
				columns, values := []string{"n", "code"}, []any{1, c.code}
				if c.code == nil {
					columns, values = columns[:1], values[:1]
				}
				table := cmp.Or(c.claimed, "voyages")
				claimVoyage, insertVoyage := &reserve.Unique{Table: table, Key: []string{"code"}}, &reserve.Rows{Table: table, Columns: []string{"code"}}
				claimBox, insertBox := &reserve.Unique{Table: "boxes", Key: columns[:1], Columns: columns[1:]}, &reserve.Rows{Table: "boxes", Columns: columns}
				h.serve(func(hold *reserve.Hold, what string) {
					switch what {
					case "claim voyage":
						hold.Claim(claimVoyage, "V1")
					case "insert voyage":
						hold.Insert(insertVoyage, "V1")
					case "claim box":
						hold.Claim(claimBox, values...)
					default:
						hold.Insert(insertBox, values...)
					}
				}, claimVoyage, insertVoyage, claimBox, insertBox)
				h.Do(c.after + ";")
				first, second, _ := strings.Cut(kinds, " ")
				votes := h.together(func() error { return h.send(1, first+" voyage") }, func() error { return h.send(2, second+" box") })
				if h.ok(votes[0]); votes[1] == nil {
					t.Fatalf("the second part got a vote; the first's abort gives %v, and the second's commit %v", h.abort(1), h.commit(2))
				}
				h.ok(h.commit(1), h.send(2, second+" box"), h.commit(2))
				h.wantNumber(`SELECT count(*) FROM boxes`, 1)
			})
		}
	}
}

// No declaration names boxes. The abort of a voyage would delete its box, although the box's part had committed.
func TestNoRowThatAStatementOrATriggerWritesRestsOnAnotherPartsClaim(t *testing.T) {
	const addBox = `INSERT INTO boxes VALUES ($1)`
	voyages, orders := &reserve.Unique{Table: "voyages", Key: []string{"code"}}, &reserve.Rows{Table: "orders", Columns: []string{"code"}}
	for name, box := range map[string]*reserve.Custom{
		"Reserve":   {Name: "box", Reserve: addBox, Cancel: `DELETE FROM boxes WHERE code = $1`},
		"Confirm":   {Name: "box", Confirm: addBox},
		"a trigger": nil,
	} {
		for _, how := range []string{"later", "in one batch", "at another release"} {
			t.Run(name+", "+how, func(t *testing.T) {
				h := emptyHarbor(t)
				h.Do(`CREATE TABLE voyages (code text PRIMARY KEY); CREATE TABLE boxes (code text REFERENCES voyages ON DELETE CASCADE); CREATE TABLE orders (code text)`,
					`CREATE FUNCTION add_box() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO boxes VALUES (NEW.code); RETURN NEW; END $$`,
					`CREATE TRIGGER add_box AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION add_box()`)
				declared := []reserve.Option{voyages, orders}
				if box != nil {
					declared[1] = box
				}
				use := func(hold *reserve.Hold, payload string) {
					what, code, _ := strings.Cut(payload, " ")
					if what != "box" {
						hold.Claim(voyages, code)
					}
					if what != "voyage" && box != nil {
						hold.Run(box, code)
					} else if what != "voyage" {
						hold.Insert(orders, code)
					}
				}
				sending := func(n int, payload string) func() error { return func() error { return h.send(n, payload) } }
				h.serve(use, declared...)
				claimer := h.store
				h.ok(h.together(sending(3, "both V3"), sending(4, "both V4"))...) // a part may refer to its own row
				h.ok(h.commit(3), h.commit(4))

				var vote error
				if how == "in one batch" {
					votes := h.together(sending(1, "voyage V1"), sending(2, "box V1"))
					h.ok(votes[0])
					vote = votes[1]
				} else {
					h.ok(h.send(1, "voyage V1"))
					if how == "at another release" {
						h.serve(use, declared[1])
					}
					vote = h.send(2, "box V1")
				}
				h.want(vote, conflict, "just now")
				h.store = claimer
				h.ok(h.commit(1), h.send(2, "box V1"), h.commit(2))
				h.wantNumber(`SELECT count(*) FROM boxes`, 3)
			})
		}
	}
}

func TestAnotherReleasesClaimIsSeenThroughPartitionsAndNewerKeys(t *testing.T) {
	voyages := &reserve.Unique{Table: "others", Key: []string{"id"}, Columns: []string{"free"}}
	free := &reserve.Counter{Table: "voyages", Column: "free", Key: []string{"id"}}
	cargo := &reserve.Rows{Table: "cargo", Columns: []string{"voyage"}}
	for name, use := range map[string]func(*reserve.Hold, string){
		"Take":   func(hold *reserve.Hold, _ string) { hold.Take(free, 4, 1) },
		"Insert": func(hold *reserve.Hold, _ string) { hold.Insert(cargo, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			h := emptyHarbor(t)
			h.Do(`CREATE TABLE voyages (id int PRIMARY KEY, free int) PARTITION BY LIST (id)`, `CREATE TABLE others PARTITION OF voyages DEFAULT`, `CREATE TABLE cargo (voyage int)`)
			h.serve(use, free, cargo)
			older := h.store
			h.Do(`ALTER TABLE cargo ADD FOREIGN KEY (voyage) REFERENCES voyages`)
			h.serve(func(hold *reserve.Hold, _ string) { hold.Claim(voyages, 1, 10) }, voyages)
			h.ok(h.send(1, ""))
			h.store = older
			h.want(h.send(3, ""), conflict, heldNow)
			// The claim's guard has refused that. An earlier release's would not have.
			h.Do(`DO $$ BEGIN EXECUTE (SELECT 'DROP FUNCTION ' || string_agg(proname, ', ') || ' CASCADE' FROM pg_proc
				WHERE pronamespace = current_schema()::regnamespace AND prorettype = 'trigger'::regtype AND prosrc ~ 'claim others|_ref_check'); END $$`)
			h.want(h.send(2, ""), conflict, "has claimed")
		})
	}
}

func TestTwoHeldClaimsCanBothBeConfirmedUnderANewerIndex(t *testing.T) {
	h := newHarbor(t)
	h.Do(`CREATE UNIQUE INDEX one_each ON berths (vessel) WHERE confirmed`)
	berth := func(vessel, port string) order { return order{Vessel: vessel, Port: port, Day: "2030-01-02"} }
	h.ok(h.prepare(1, berth("aurora", "oslo")))
	h.want(h.prepare(2, berth("aurora", "bergen")), conflict, "held by another")
	h.ok(h.prepare(3, berth("borealis", "bergen")), h.commit(1), h.commit(3))
}

// The role may add boxes, and at first may not see them.
func TestNoRowThatAPolicyHidesRestsOnAnotherPartsClaim(t *testing.T) {
	h := emptyHarbor(t)
	h.Do(`CREATE TABLE voyages (code text PRIMARY KEY); CREATE TABLE boxes (code text REFERENCES voyages ON DELETE CASCADE);
		ALTER TABLE boxes ENABLE ROW LEVEL SECURITY; CREATE POLICY adding ON boxes FOR INSERT WITH CHECK (true); INSERT INTO voyages VALUES ('V0')`)
	voyages, box := &reserve.Unique{Table: "voyages", Key: []string{"code"}}, &reserve.Custom{Name: "box", Confirm: `INSERT INTO boxes VALUES ($1)`}
	h.actAsClerk("DELETE ON boxes", voyages, box)
	h.serve(func(hold *reserve.Hold, payload string) {
		if code, isBox := strings.CutPrefix(payload, "box "); isBox {
			hold.Run(box, code)
		} else {
			hold.Claim(voyages, code)
		}
	}, voyages, box)
	h.ok(h.send(1, "box V0"), h.send(2, "V1"))
	h.want(h.send(3, "box V1"), keelwright.ErrConflict, "row security")

	h.Do(`CREATE POLICY seeing ON boxes FOR SELECT USING (true)`)
	h.want(h.send(4, "box V1"), keelwright.ErrConflict, "needs a row of voyages")
	h.ok(h.send(5, "box V0"))
}

// Nothing of an Insert is in its table while the part is held, so only the guards keep the application from doing these.
func TestACommitIsAppliedWhateverTheApplicationHasDoneSinceTheVote(t *testing.T) {
	for name, statement := range map[string]string{
		"inserted the key":       `INSERT INTO bookings VALUES ('ref1', 'borealis', 1)`,
		"moved a row to the key": `UPDATE bookings SET ref = 'ref1'`,
		"deleted the parent":     adjusting + `DELETE FROM vessels WHERE name = 'aurora'`,
		"renamed the parent":     adjusting + `UPDATE vessels SET name = 'australis' WHERE name = 'aurora'`,
		"added a constraint":     `ALTER TABLE bookings ADD CHECK (slots > 1)`,
	} {
		t.Run(name, func(t *testing.T) {
			if name == "added a constraint" {
				knownbug.Fails(t, "sql-52")
			}
			h := newHarbor(t)
			h.serve(func(hold *reserve.Hold, _ string) { hold.Insert(bookings, "ref1", "aurora", 1) }, bookings) // a Take would itself keep the parent from an older snapshot
			h.Do(`INSERT INTO bookings VALUES ('other', 'borealis', 2)`)
			app, err := h.BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelRepeatableRead}) // its snapshot lacks the vote
			h.ok(err)
			defer app.Rollback()
			_, err = app.Exec(`SELECT`)
			h.ok(err, h.send(1, ""))
			_, _ = app.Exec(statement) // it is right to refuse it
			_ = app.Commit()
			h.ok(h.commit(1))

			h.Do(`DELETE FROM bookings WHERE ref = 'ref1'`)
			h.ok(h.send(2, ""), h.abort(2))
			h.Do(statement) // once nothing is held
		})
	}
}

func TestAPartAndTheApplicationNeverBothGetAKey(t *testing.T) {
	h := newHarbor(t)
	for n := range 100 {
		vote := sqltest.Go(func() error { return h.prepare(n, order{Vessel: "borealis", Slots: 1}) })
		_, err := h.Exec(fmt.Sprintf(`INSERT INTO bookings SELECT 'ref%d', 'aurora', 1 FROM pg_sleep(%d / 1e4)`, n, n))
		if <-vote == nil {
			h.want(err, errFailed, "held by a Keelwright transaction")
			h.ok(h.commit(n))
		}
	}
}

func TestTheGuardsLeaveTheApplicationItsOtherWrites(t *testing.T) {
	h := newHarbor(t)
	h.actAsClerk("ALL ON keelwright_locks", slots, berths, bookings, charge)
	h.ok(h.prepare(1, aurora(1)))
	h.Do(`SET LOCAL ROLE clerk_` + h.Name() + `; INSERT INTO bookings VALUES ('other', 'aurora', 1); UPDATE bookings SET slots = 2;
		` + adding(1) + `UPDATE vessels SET free = free + 1; DELETE FROM vessels WHERE name = 'borealis'`)
	h.ok(h.commit(1))
	h.Do(`ALTER TABLE bookings RENAME ref TO code`, `ALTER TABLE bookings ALTER code TYPE text`, `ALTER TABLE vessels ALTER name TYPE varchar(30)`,
		`INSERT INTO bookings VALUES ('later', 'aurora', 1)`)
}

// This is what the batch of a release from before the guards does to try a row.
func TestTheGuardsLetAnEarlierReleaseTryItsRows(t *testing.T) {
	h := newHarbor(t)
	h.ok(h.prepare(1, aurora(1)))
	h.Do(`BEGIN; SELECT pg_advisory_xact_lock('keelwright_held'::regclass::oid::int, 0); INSERT INTO bookings VALUES ('ref1', 'aurora', 1); ROLLBACK`)
}
