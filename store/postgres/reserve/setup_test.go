package reserve_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/store/internal/sqltest"
	"github.com/keelwright/keelwright/store/postgres"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

func TestAWrongDeclarationIsReportedWithTheFix(t *testing.T) {
	h, name := newHarbor(t), []string{"name"}
	for text, opt := range map[string]reserve.Option{
		`no table "ships"`:            &reserve.Counter{Table: "ships", Column: "free", Key: name},
		`has no column "slots"`:       &reserve.Counter{Table: "vessels", Column: "slots", Key: name},
		"integer or numeric":          &reserve.Counter{Table: "bookings", Column: "vessel", Key: []string{"ref"}},
		"run CREATE UNIQUE INDEX ON":  &reserve.Counter{Table: "bookings", Column: "slots", Key: []string{"vessel"}},
		"needs a Key":                 &reserve.Counter{Table: "vessels", Column: "free"},
		"must be boolean":             &reserve.Unique{Table: "vessels", Key: name, Confirmed: "free"},
		"NOT NULL and has no default": &reserve.Rows{Table: "bookings", Columns: []string{"ref"}},
		"named twice":                 &reserve.Rows{Table: "bookings", Columns: []string{"ref", "ref"}},
		`Confirm statement of "x"`:    &reserve.Custom{Name: "x", Confirm: "UPDATE nothing SET n = 1"},
		"two different declarations":  &reserve.Custom{Name: "charge", Reserve: "SELECT 1"},
		"is nil":                      (*reserve.Rows)(nil),
		"at least 1 ms":               reserve.WithLockTimeout(0),
	} {
		_, err := reserve.Open(t.Context(), h.DSN, book, charge, opt)
		h.want(err, errFailed, text)
	}
	h.want(h.open(book, slots).Prepare(t.Context(), request(1, aurora(1))), errFailed, "not given to Open")
	h.want(h.prepare(1, aurora(-1)), errFailed, "negative")
}

func TestTheServerNeedsFsyncAndNoPreparedTransactions(t *testing.T) {
	server, err := localdb.New(localdb.Postgres, "max_prepared_transactions=0", "fsync=off")
	sqltest.Check(t, err)
	defer func() { server.CloseOrKeep(t.Failed()) }()
	nothing := func(context.Context, *reserve.Hold, keelwright.Request) error { return nil }
	if _, err := reserve.Open(t.Context(), server.DSN(""), nothing); err == nil || !strings.Contains(err.Error(), "ALTER SYSTEM SET fsync = on") {
		t.Fatalf("with fsync off, Open = %v", err)
	}
	server.Kill()
	sqltest.Check(t, server.Start("fsync=on"))
	store, err := reserve.Open(t.Context(), server.DSN(""), nothing)
	sqltest.Check(t, err)
	sqltest.Check(t, errors.Join(store.Prepare(t.Context(), sqltest.Request(1, "")), store.Commit(t.Context(), part(1)), store.Close()))
}

func TestARoleThatCannotCreateUsesWhatWasMigrated(t *testing.T) {
	h := &harbor{Database: dialect.Database(t), t: t}
	role := "clerk_" + h.DSN[strings.LastIndex(h.DSN, "=")+1:]
	grant := func(what string) {
		h.Do(`DO $$ BEGIN EXECUTE format('GRANT ` + what + ` %I TO ` + role + `', current_schema()); END $$`)
	}
	h.Do(harborTables, `INSERT INTO vessels VALUES ('aurora', 10)`, `CREATE ROLE `+role+` LOGIN`)
	grant("USAGE ON SCHEMA")
	owner := h.DSN
	h.DSN += "&user=" + role
	_, err := reserve.Open(t.Context(), h.DSN, book, slots, bookings)
	h.want(err, errFailed, "call Migrate")

	var replicas errgroup.Group
	for range 4 {
		replicas.Go(func() error { return reserve.Migrate(t.Context(), owner, slots, bookings) })
	}
	h.ok(replicas.Wait())
	grant("SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA")
	h.store = h.open(book, slots, bookings)
	h.ok(h.prepare(1, aurora(1)), h.commit(1))
	h.wantNumber(booked, 1)
}

func TestALostTableIsNotMadeAgain(t *testing.T) {
	h := newHarbor(t)
	h.Do(`DROP TABLE keelwright_floor`)
	h.want(h.open(book, slots, bookings).Prepare(t.Context(), request(1, aurora(1))), errFailed, "keelwright_floor")
}

// Either would start with an empty fence, and would not find the other's held parts.
func TestTheTwoPostgresStoresRefuseEachOthersSchema(t *testing.T) {
	h := newHarbor(t)
	handler := func(context.Context, postgres.Tx, keelwright.Request) error { return nil }
	_, err := postgres.Open(t.Context(), h.DSN, handler)
	h.want(err, errFailed, "format")

	db := dialect.Database(t)
	general, err := postgres.Open(t.Context(), db.DSN, handler)
	h.ok(err)
	h.ok(general.Close())
	_, err = reserve.Open(t.Context(), db.DSN, book)
	h.want(err, errFailed, "package postgres")
}

// The batch is held up on its way, and arrives after its sender has given up and another replica has looked.
func TestABatchThatArrivesLateIsFenced(t *testing.T) {
	db, ctx := dialect.Database(t), t.Context()
	replica := db.Store()
	t.Setenv("PGAPPNAME", "late")
	late, proxy := db.Proxied()
	t.Setenv("PGAPPNAME", "")
	proxy.LoseCancels() // a batch that is cancelled never meets the fence
	delay := func(call func() error) *localdb.Statement {
		caught := proxy.Catch("keelwright_batch")
		result := sqltest.Go(call)
		statement := <-caught
		if statement.HangUp(); <-result == nil {
			t.Fatal("a call succeeded without an answer")
		}
		return statement
	}
	req := sqltest.Request(1, "k")
	first := delay(func() error { return late.Prepare(ctx, req) })
	second := delay(func() error { return late.Prepare(ctx, req) })
	sqltest.Check(t, replica.Abort(ctx, req.Part))
	first.Deliver()
	sqltest.Eventually(t, "the part is listed", func() bool { return sqltest.Holds(t, replica, req.Part) })

	commit := delay(func() error { return late.Commit(ctx, req.Part) })
	sqltest.Check(t, errors.Join(replica.Commit(ctx, req.Part), replica.Forget(ctx, sqltest.Above)))
	sqltest.Eventually(t, "the fence is pruned", func() bool { return db.Number(`SELECT count(*) FROM keelwright_fence`) == 0 })
	sessions := func() int64 {
		return db.Number(`SELECT count(*) FROM pg_stat_activity WHERE application_name = 'late'`)
	}
	second.Deliver()
	commit.Deliver()
	sqltest.Eventually(t, "the late sessions have ended", func() bool { return sessions() == 0 })
	if sqltest.Holds(t, replica, req.Part) {
		t.Error("the part was reserved again")
	}
	db.WantTotal(1)
}

func TestAnOwnerOutlastsItsResult(t *testing.T) { dialect.AnOwnerOutlastsItsResult(t) }

func TestAUsedTicketOutlastsACrash(t *testing.T) { dialect.AUsedTicketOutlastsACrash(t) }

func TestNoVoteRestsOnAServerThatHasStoppedFlushing(t *testing.T) {
	dialect.NoVoteRestsOnAServerThatHasStoppedFlushing(t)
}

func TestAPartIsFinishedWithinFiveSecondsOfAFailoverFromASilentServer(t *testing.T) {
	dialect.APartIsFinishedSoonAfterAFailoverFromASilentServer(t)
}

// The variables name the directories of those versions' programs. scripts/test installs both.
func TestTheStoreWorksOnPostgreSQL14(t *testing.T) { workOn(t, "KEELWRIGHT_TEST_POSTGRES_14") }
func TestTheStoreWorksOnPostgreSQL18(t *testing.T) { workOn(t, "KEELWRIGHT_TEST_POSTGRES_18") }

func workOn(t *testing.T, variable string) {
	programs := os.Getenv(variable)
	if programs == "" {
		notrun.SkipIf(t, fmt.Errorf("run scripts/test, or set %s to a directory with initdb and postgres", variable))
	}
	t.Setenv(localdb.PostgresPrograms, programs)
	server, err := localdb.New(localdb.Postgres, "statement_timeout=1h") // which must not replace the store's own limit
	sqltest.Check(t, err)
	defer func() { server.CloseOrKeep(t.Failed()) }()
	db, err := server.Open("")
	sqltest.Check(t, err)
	defer db.Close()
	_, err = db.Exec(harborTables + `; INSERT INTO vessels VALUES ('aurora', 10); INSERT INTO accounts VALUES ('acme', 500)`)
	sqltest.Check(t, err)
	h := &harbor{Database: &sqltest.Database{DSN: server.DSN("")}, t: t}
	h.store = h.replica()
	if err := h.prepare(1, order{Vessel: "aurora", Slots: 1, Port: "oslo", Day: "2030-01-02", Account: "acme"}); err != nil {
		t.Fatalf("Open accepted the server, and Prepare says: %v", err)
	}
	h.ok(h.commit(1))

	hang := &reserve.Custom{Name: "hang", Reserve: `SELECT pg_sleep(60)`}
	h.serve(func(hold *reserve.Hold, _ string) { hold.Run(hang) }, hang)
	h.want(h.send(2, ""), errFailed, "time limit")
}

// silentHost is a machine that has frozen or vanished: it refuses no connection, and never answers.
func silentHost(t *testing.T, dir string) {
	socket := filepath.Join(dir, ".s.PGSQL.5432")
	_ = os.Remove(socket)
	listener, err := net.Listen("unix", socket)
	sqltest.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
}

// A connection string may list all the hosts.
func TestTheStoreFindsThePrimaryWhenTheFirstHostIsSilent(t *testing.T) {
	for _, silent := range []bool{false, true} { // in the control the first host refuses connections
		t.Run(fmt.Sprint("silent=", silent), func(t *testing.T) {
			h := newHarbor(t)
			first, _ := h.Proxy()
			h.DSN = strings.Replace(h.DSN, "host=", "host="+first.Dir+",", 1) + "&application_name=moving"
			h.store = h.open(book, slots, berths, bookings, charge)
			h.ok(h.prepare(1, aurora(1)))

			h.ok(os.Remove(filepath.Join(first.Dir, ".s.PGSQL.5432")))
			if silent {
				silentHost(t, first.Dir)
			}
			h.Do(`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'moving'`)
			var err error
			if !within(20*time.Second, func() bool { err = h.commit(1); return err == nil }) {
				t.Errorf("the second host has been the primary for 20 s, and the part is still held: %v", strings.Join(strings.Fields(err.Error()), " "))
			}
		})
	}
}

// The steps are those of "Changing stores" in reservations.md. The old store has served for three days.
func TestAKeyCommitsOnceAfterAChangeOfStores(t *testing.T) {
	type store interface {
		keelwright.WorkStore
		Close() error
	}
	general := func(h *harbor) store {
		s, err := postgres.Open(h.t.Context(), h.DSN, postgres.NoHandler)
		h.ok(err)
		return s
	}
	reserving := func(h *harbor) store {
		s, err := reserve.Open(h.t.Context(), h.DSN, book)
		h.ok(err)
		return s
	}
	for name, open := range map[string][2]func(*harbor) store{"to this store": {general, reserving}, "from it": {reserving, general}} {
		t.Run(name, func(t *testing.T) {
			before, after, ctx := emptyHarbor(t), emptyHarbor(t), t.Context()
			commit := func(s store, n int, key byte) (taken bool) {
				work, err := s.Begin(ctx, "yard", keelwright.WorkInfo{Name: [16]byte{byte(n)}})
				after.ok(err)
				if _, taken, err = work.Claim(ctx, keelwright.ClaimKey{key}, nil); taken {
					work.Discard()
					return true
				}
				req := sqltest.Request(uint32(n), "")
				req.Tx[11] += byte(n) // an epoch of its own
				after.ok(err, work.Prepare(ctx, req), s.Commit(ctx, req.Part))
				return false
			}
			old := open[0](before)
			identity, err := old.Identity(ctx, 1)
			before.ok(err)
			before.Do(`UPDATE keelwright_clock SET micros = 3 * 24 * 3600e6`)
			commit(old, 0, 'a')
			before.ok(old.Forget(ctx, sqltest.Above))
			sqltest.Eventually(t, "the fence is empty", func() bool {
				_, err := old.Held(ctx)
				return err == nil && before.Number(`SELECT count(*) FROM keelwright_fence WHERE part < '\xffff'`) == 0
			})
			before.ok(old.Close(), open[1](after).Close())
			var schema string
			before.ok(before.QueryRow(`SELECT current_schema()`).Scan(&schema))
			page, err := os.ReadFile("../../../docs/guides/reservations.md")
			after.ok(err)
			recipe := regexp.MustCompile("(?s)### Changing stores.*?```sql\n(.*?)```").FindSubmatch(page)[1]
			after.Do(strings.ReplaceAll(string(recipe), "old_schema", schema))

			s := open[1](after)
			defer s.Close()
			if got, err := s.Identity(ctx, 2); got != identity || err != nil {
				t.Errorf("the identity is %d, and was %d: %v", got, identity, err)
			}
			after.ok(s.Confirm(ctx, part(0)))
			for n := 1; n <= 4; n++ {
				commit(s, n, byte(n))
				after.ok(s.ExpireClaims(ctx, time.Hour))
			}
			for n, key := range []byte{'a', 1, 2, 3, 4} {
				if !commit(s, 10+n, key) {
					t.Errorf("the key %q has committed twice within the retention", key)
				}
			}
		})
	}
}
