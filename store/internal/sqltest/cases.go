package sqltest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	kept "github.com/keelwright/keelwright/internal/steps"
	"github.com/keelwright/keelwright/store/internal/sqlstore"
	"github.com/keelwright/keelwright/store/storetest"
)

// Run runs the public suite and the cases here.
func (d *Dialect) Run(t *testing.T) {
	storetest.RunShared(t, func(t *testing.T) storetest.Shared { return d.AsService().Database(t).Store() })
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) { c.run(t.Context(), t, d.Database(t)) })
	}
}

var req = Request(1, "k")

// commit repeats after an error, as a participant does.
func commit(t *testing.T, store keelwright.Store) {
	t.Helper()
	Eventually(t, "the commit succeeds", func() bool { return store.Commit(t.Context(), req.Part) == nil })
}

// stall starts a prepare, and returns when that has passed the floor and is not yet held.
func (db *Database) stall(proxy *localdb.Proxy, prepare func()) (resume func()) {
	if db.dialect.Stall != nil {
		return db.dialect.Stall(db, prepare)
	}
	caught := proxy.Catch(db.dialect.Prepare)
	prepare()
	return (<-caught).Deliver
}

var cases = []struct {
	name string
	run  func(ctx context.Context, t *testing.T, db *Database)
}{
	{"a proposal below another replica's promise is ignored", func(ctx context.Context, t *testing.T, db *Database) {
		one, other := db.Store(), db.Store()
		Check(t, one.Prepare(ctx, req))
		promise, proposal := keelwright.Register{Promised: "03"}, keelwright.Register{Promised: "03", Accepted: "032"}
		_, err := one.Recover(ctx, req.Part, promise)
		Check(t, err)
		for _, x := range []struct{ raise, want keelwright.Register }{{keelwright.Register{Promised: "02", Accepted: "021"}, promise}, {proposal, proposal}} {
			if got, err := other.Recover(ctx, req.Part, x.raise); err != nil || got.Register != x.want {
				t.Fatalf("raising the register by %v gave %v, %v", x.raise, got.Register, err)
			}
		}
	}},
	{"a prepare that lands after its sender died and a successor looked is found", func(ctx context.Context, t *testing.T, db *Database) {
		dying, proxy := db.Proxied()
		proxy.LoseCancels()
		caught := proxy.Catch(db.dialect.Prepare)
		vote := Go(func() error { return dying.Prepare(ctx, req) })
		statement := <-caught
		statement.HangUp()
		if <-vote == nil {
			t.Fatal("it voted prepared without an answer")
		}
		Check(t, dying.Close())

		successor := db.Store()
		if Holds(t, successor, req.Part) {
			t.Fatal("the part is held before the server was asked")
		}
		Check(t, successor.Abort(ctx, req.Part))
		statement.Deliver()
		Eventually(t, "the part is listed", func() bool { return Holds(t, successor, req.Part) })
		Eventually(t, "the abort succeeds", func() bool { return successor.Abort(ctx, req.Part) == nil })
		Check(t, successor.Prepare(ctx, Request(2, "k")))
		db.WantTotal(0)
	}},
	{"a prepare whose answer is lost is not undone, since a replica may have voted", func(ctx context.Context, t *testing.T, db *Database) {
		unlucky, proxy := db.Proxied()
		caught := proxy.Catch(db.dialect.Prepare)
		vote := Go(func() error { return unlucky.Prepare(ctx, req) })
		statement, replica := <-caught, db.Store()
		statement.Mute()
		statement.Deliver()
		Eventually(t, "the part is listed", func() bool { return Holds(t, replica, req.Part) })
		Check(t, replica.Prepare(ctx, req))
		statement.HangUp()
		if <-vote == nil {
			t.Fatal("it voted prepared without an answer")
		}
		commit(t, unlucky)
		db.WantTotal(1)
	}},
	{"a commit that is still on its way is applied once", func(ctx context.Context, t *testing.T, db *Database) {
		store, proxy := db.Proxied()
		Check(t, store.Prepare(ctx, req))
		caught := proxy.Catch(db.dialect.Commit)
		result := Go(func() error { return store.Commit(ctx, req.Part) })
		statement := <-caught
		statement.HangUp()
		if <-result == nil {
			db.WantTotal(1)
		}
		statement.Deliver()
		commit(t, store)
		Check(t, store.Prepare(ctx, req))
		commit(t, store)
		db.WantTotal(1)
	}},
	{"a repeat is fenced although the part is forgotten just before its insert", func(ctx context.Context, t *testing.T, db *Database) {
		store := db.Store()
		Check(t, store.Prepare(ctx, req))
		commit(t, store)
		late, proxy := db.Proxied()
		caught := proxy.Catch("INSERT INTO keelwright_fence")
		vote := Go(func() error { return late.Prepare(ctx, req) })
		statement := <-caught
		Check(t, store.Forget(ctx, Above))
		statement.Deliver()
		if err := <-vote; !errors.Is(err, keelwright.ErrForgotten) {
			t.Fatalf("the repeat returned %v", err)
		}
	}},
	{"the server frees what a frozen replica locked and did not prepare", func(ctx context.Context, t *testing.T, db *Database) {
		frozen, proxy := db.Proxied()
		caught := proxy.Catch(db.dialect.Prepare)
		vote := Go(func() error { return frozen.Prepare(ctx, req) })
		statement, replica := <-caught, db.Store()
		Eventually(t, "the lock is free", func() bool { return replica.Prepare(ctx, Request(2, "k")) == nil })
		statement.Deliver()
		if <-vote == nil {
			t.Fatal("it voted prepared for a transaction that the server had ended")
		}
	}},
	{"a handler that hangs in a statement is evicted, and a part that may be held is not", func(ctx context.Context, t *testing.T, db *Database) {
		sleep, sleepers := `SELECT SLEEP(60)`, `SELECT COUNT(*) FROM information_schema.processlist WHERE SUBSTRING_INDEX(info, ' FOR ', -1) = '%s'`
		if db.dialect.Kind == localdb.Postgres {
			sleep, sleepers = `SELECT pg_sleep(60)`, `SELECT COUNT(*) FROM pg_stat_activity WHERE query = '%s'`
		}
		hung, err := db.dialect.Open(ctx, db.DSN)
		Check(t, err)
		defer hung.Close()
		vote := Go(func() error { return hung.Prepare(context.WithValue(ctx, hangKey{}, sleep), Request(2, "k")) })
		Eventually(t, "the handler hangs", func() bool { return db.Number(fmt.Sprintf(sleepers, sleep)) == 1 })
		Eventually(t, "it is evicted", func() bool { return hung.Evict(Request(2, "k").Part) || len(vote) > 0 })
		if err := <-vote; !errors.Is(err, sqlstore.ErrEvicted) {
			t.Fatalf("the evicted prepare returned %v", err)
		}
		Eventually(t, "the lock is free", func() bool { return hung.Prepare(ctx, Request(3, "k")) == nil })
		Check(t, hung.Abort(ctx, Request(3, "k").Part))

		proxied, proxy := db.Proxied()
		store, caught := proxied.(Store), proxy.Catch(db.dialect.Prepare)
		vote = Go(func() error { return store.Prepare(ctx, req) })
		statement := <-caught
		early := store.Evict(req.Part)
		statement.Deliver()
		Check(t, <-vote)
		if early || store.Evict(req.Part) {
			t.Error("a part was evicted after its handler had returned")
		}
		commit(t, store)
		db.WantTotal(1)
	}},
	{"the fence is pruned, however long", func(ctx context.Context, t *testing.T, db *Database) {
		store := db.Store()
		literal := func(n uint32) string { return db.bytes(sqlstore.Key(Request(n, "").Part)) }
		var rows []string
		for n := range uint32(2*sqlstore.PruneBatch + 1) {
			rows = append(rows, "("+literal(n+2)+")")
		}
		db.Do("INSERT INTO keelwright_fence (part) VALUES " + strings.Join(rows, ","))
		Check(t, store.Prepare(ctx, req))
		Check(t, store.Forget(ctx, Above))
		commit(t, store)
		if n := db.Number("SELECT COUNT(*) FROM keelwright_fence"); n != 1 {
			t.Fatalf("the fence has %d rows, want only that of the part that was held", n)
		}
		for n := uint32(0); n <= 2*sqlstore.PruneBatch; n += sqlstore.PruneBatch / 4 {
			Check(t, store.Confirm(ctx, Request(n+2, "").Part))
		}
	}},
	{"a register is kept for a prepare that passed the floor before it rose", func(ctx context.Context, t *testing.T, db *Database) {
		for i, size := range []int{8, keelwright.MaxRosterBytes} {
			store, req := db.replica(), withRoster(Request(1, "k"), size)
			req.Tx[7] += byte(i) // another series
			Check(t, store.Prepare(ctx, req))
			_, err := store.Recover(ctx, req.Part, ballot)
			Check(t, errors.Join(err, store.Abort(ctx, req.Part)))

			late, proxy := db.Proxied()
			var vote <-chan error
			resume := db.stall(proxy, func() { vote = Go(func() error { return late.Prepare(ctx, req) }) })
			above := []keelwright.Epoch{{Series: req.Tx.Epoch().Series, Number: 6}}
			Check(t, store.Forget(ctx, above))
			if got, err := store.Recover(ctx, req.Part, none); !errors.Is(err, keelwright.ErrConflict) {
				t.Fatalf("while the part may yet be held, Recover = %v, %v", got.State, err)
			}
			resume()
			Check(t, <-vote)
			if got, err := store.Recover(ctx, req.Part, none); err != nil || got.Register != ballot || len(got.Roster) != size {
				t.Fatalf("Recover = %+v, a roster of %d bytes, and %v", got.Register, len(got.Roster), err)
			}
			Check(t, errors.Join(late.Abort(ctx, req.Part), store.Forget(ctx, above)))
		}
	}},
	{"vetoes, rosters and registers are pruned", func(ctx context.Context, t *testing.T, db *Database) {
		store := db.replica()
		for n, finish := range []func(context.Context, keelwright.Part) error{store.Commit, store.Abort} {
			req := withRoster(Request(uint32(n), "k"), keelwright.MaxRosterBytes)
			Check(t, store.Prepare(ctx, req))
			_, err := store.Recover(ctx, req.Part, ballot)
			Check(t, errors.Join(err, finish(ctx, req.Part)))
		}
		_, err := store.Recover(ctx, Request(2, "k").Part, none)
		Check(t, errors.Join(err, store.Forget(ctx, Above)))
		if n := db.Number("SELECT COUNT(*) FROM keelwright_fence") + db.Number("SELECT COUNT(*) FROM keelwright_register"); n != 0 {
			t.Fatalf("%d rows are left", n)
		}
	}},
	{"receipts are kept for the retention, and no longer", func(ctx context.Context, t *testing.T, db *Database) {
		store := db.replica()
		Check(t, errors.Join(store.Prepare(ctx, req), store.Commit(ctx, req.Part), store.Forget(ctx, Above)))
		WantReceiptToExpire(t, store.(keelwright.WorkStore), req.Part)
	}},
	{"stores on one server keep apart", func(ctx context.Context, t *testing.T, db *Database) {
		ours, other := db.Store(), db.dialect.Database(t)
		theirs := other.Store()
		Check(t, ours.Prepare(ctx, req))
		if Holds(t, theirs, req.Part) {
			t.Fatal("one store lists the other's part")
		}
		Check(t, theirs.Prepare(ctx, req))
		Check(t, theirs.Abort(ctx, req.Part))
		commit(t, ours)
		db.WantTotal(1)
		other.WantTotal(0)
	}},
	{"any service name is carried whole", func(ctx context.Context, t *testing.T, db *Database) {
		store, odd := db.Store(), req
		odd.Service = `A.b_c-d:'\` + strings.Repeat("x", 54)
		Check(t, store.Prepare(ctx, odd))
		if !Holds(t, store, odd.Part) {
			t.Fatal("the part is not listed")
		}
		Check(t, store.Commit(ctx, odd.Part))
		db.WantTotal(1)
	}},
	{"replicas may start together on an empty database", func(ctx context.Context, t *testing.T, db *Database) {
		var replicas errgroup.Group
		for range 8 {
			replicas.Go(func() error {
				store, err := db.dialect.Open(ctx, db.DSN)
				if err != nil {
					return err
				}
				return store.Close()
			})
		}
		Check(t, replicas.Wait())
	}},
	{"tables with shorter ids are refused, and keep their held parts", func(ctx context.Context, t *testing.T, db *Database) {
		old, req := db.Store(), Request(1, "k")
		db.Do(`UPDATE keelwright_format SET version = 3`)
		Check(t, old.Prepare(ctx, req))
		if _, err := db.dialect.Open(ctx, db.DSN); err == nil || !strings.Contains(err.Error(), "format 3") {
			t.Errorf("Open = %v, want it to name the format", err)
		}
		Check(t, old.Commit(ctx, req.Part))
		db.WantTotal(1)
	}},
	{"tables of an unknown format are refused, and left as they are", func(ctx context.Context, t *testing.T, db *Database) {
		Check(t, db.Store().Close())
		db.Do(`UPDATE keelwright_format SET version = 99`, `DROP TABLE keelwright_floor`)
		if _, err := db.dialect.Open(ctx, db.DSN); err == nil || !strings.Contains(err.Error(), "format 99") {
			t.Fatalf("Open = %v, want it to name the format", err)
		}
		if _, err := db.Exec(`SELECT * FROM keelwright_floor`); err == nil {
			t.Fatal("Open made a table")
		}
	}},
	{"a lost table is not made again, which would let a commit be applied twice", func(ctx context.Context, t *testing.T, db *Database) {
		store := db.Store()
		Check(t, store.Prepare(ctx, req))
		commit(t, store)
		Check(t, errors.Join(store.Forget(ctx, Above), store.Close()))
		db.Do(`DROP TABLE keelwright_floor`)
		if store = db.Store(); store.Prepare(ctx, req) == nil {
			Check(t, store.Abort(ctx, req.Part))
			t.Fatal("it voted prepared without its floors")
		}
	}},
	{"a set-up that was cut short is completed", func(ctx context.Context, t *testing.T, db *Database) {
		Check(t, db.Store().Close())
		db.Do(`DROP TABLE keelwright_format, keelwright_floor`)
		store := db.Store()
		Check(t, store.Prepare(ctx, req))
		commit(t, store)
	}},
	{"a store outlives its server", func(ctx context.Context, t *testing.T, db *Database) {
		store := db.Store()
		Check(t, store.Prepare(ctx, req))
		db.server.Kill()
		if _, err := store.Held(ctx); err == nil || store.Commit(ctx, req.Part) == nil {
			t.Error("a call succeeded while the server was down")
		}
		Check(t, db.server.Start())
		commit(t, store)
		db.WantTotal(1)
	}},
}

// bytes returns a binary literal.
func (db *Database) bytes(b []byte) string {
	if db.dialect.Kind == localdb.Postgres {
		return fmt.Sprintf(`'\x%x'`, b)
	}
	return fmt.Sprintf(`X'%x'`, b)
}

// WrongSetUp checks that Open refuses a server with the given settings, and names each fix.
func (d *Dialect) WrongSetUp(t *testing.T, settings []string, fixes ...string) {
	server, err := localdb.New(d.Kind, settings...)
	Check(t, err)
	defer func() { server.CloseOrKeep(t.Failed()) }()
	Check(t, server.Create("wrong"))
	_, err = d.Open(t.Context(), server.DSN("wrong"))
	for _, fix := range fixes {
		if err == nil || !strings.Contains(err.Error(), fix) {
			t.Errorf("Open = %v, want it to say %q", err, fix)
		}
	}
}

// Escrow checks the recipe for hot rows. The store's handler takes a slot on the vessel that the
// payload names.
func (db *Database) Escrow(store keelwright.Store) {
	t, ctx := db.t, db.t.Context()
	db.Do(`CREATE TABLE slots (vessel VARCHAR(64), lane INT, free INT NOT NULL, PRIMARY KEY (vessel, lane))`,
		`INSERT INTO slots VALUES ('aurora', 0, 2), ('aurora', 1, 1)`)
	book := func(n uint32, want error) {
		t.Helper()
		if err := store.Prepare(ctx, Request(n, "aurora")); !errors.Is(err, want) {
			t.Fatalf("booking %d: got %v, want %v", n, err, want)
		}
	}
	book(1, nil)
	book(2, nil) // while the first is held
	book(3, keelwright.ErrConflict)
	Check(t, errors.Join(store.Commit(ctx, Request(1, "").Part), store.Commit(ctx, Request(2, "").Part)))
	book(4, nil)
	book(5, keelwright.ErrConflict) // the last slot may yet come back
	Check(t, store.Abort(ctx, Request(4, "").Part))
	book(6, nil)
	Check(t, store.Commit(ctx, Request(6, "").Part))
	book(7, keelwright.ErrDeclined)
}

// WantReceiptToExpire is for a commit whose row has left the fence. A key must outlast it.
func WantReceiptToExpire(t *testing.T, store keelwright.WorkStore, part keelwright.Part) {
	t.Helper()
	for range 3 {
		Check(t, errors.Join(store.ExpireClaims(kept.Retentions{Cluster: time.Hour, Keys: time.Hour}.Attach(t.Context())), store.Confirm(t.Context(), part)))
	}
	work, keyed := beginWork(t, store, 1, "desk"), Request(1, "")
	keyed.Tx[0]++ // a series that has no floor
	_, _, err := work.Claim(t.Context(), keelwright.ClaimKey{1}, nil)
	Check(t, errors.Join(err, work.Prepare(t.Context(), keyed), store.Commit(t.Context(), keyed.Part)))
	for range 3 {
		Check(t, store.ExpireClaims(kept.Retentions{Keys: time.Hour}.Attach(t.Context())))
	}
	if err := store.Confirm(t.Context(), part); !errors.Is(err, keelwright.ErrForgotten) {
		t.Fatalf("after the retention, Confirm = %v", err)
	}
	work = beginWork(t, store, 2, "desk")
	defer work.Discard()
	if _, taken, err := work.Claim(t.Context(), keelwright.ClaimKey{1}, nil); !taken {
		t.Fatalf("the key went with the receipt: %v", err)
	}
}
