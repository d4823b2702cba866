package outbox_test

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql"
	_ "github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/outbox"
)

func TestOutbox(t *testing.T) {
	for _, kind := range []localdb.Kind{localdb.Postgres, localdb.MariaDB, localdb.MySQL} {
		t.Run(string(kind), func(t *testing.T) {
			if kind == localdb.MySQL {
				notrun.SkipIf(t, localdb.Installed(kind))
			}
			t.Parallel()
			server, err := localdb.New(kind)
			check(t, err)
			t.Cleanup(func() { check(t, server.CloseOrKeep(t.Failed())) })
			for name, test := range map[string]func(*testing.T, *sql.DB, *outbox.Outbox){
				"only_what_commits": onlyWhatCommitsIsPublished,
				"order":             orderSurvivesFailuresAndATakeOver,
				"undecided":         anUndecidedEventHoldsBackOnlyItsKey,
				"bulk":              aTransactionMayAddManyEvents,
				"stuck":             stuckEventsHoldUpNoOtherKey,
				"backlog":           aLateEventKeepsItsPlaceBehindABacklog,
				"refused":           aRefusedEventIsTriedAboutOnceASecond,
				"clock":             aLeaseEndsThoughTheClockHasGoneBack,
				"bad_events":        badEventsAreRefused,
				"frozen": func(t *testing.T, db *sql.DB, box *outbox.Outbox) {
					aRelayThatFreezesAsItDeletesHoldsUpNoOther(t, db, box, server.DSN("frozen_test"))
				},
			} {
				check(t, server.Create(name+"_test"))
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					db, err := server.Open(name + "_test")
					check(t, err)
					defer db.Close()
					box, err := outbox.OpenAs(t.Context(), db, "billing")
					check(t, err)
					test(t, db, box)
				})
			}
		})
	}
}

// Only the relay's pool has these settings, so that the tests' own statements mean what they did.
func TestTheRelayWorksWhateverItsPoolsSettings(t *testing.T) {
	t.Parallel()
	const awkwardMySQL = "&autocommit=0&sql_safe_updates=1&sql_select_limit=1&max_join_size=1&completion_type=1"
	for kind, settings := range map[localdb.Kind]string{
		localdb.Postgres: "&bytea_output=escape&default_query_exec_mode=exec&default_transaction_isolation=serializable&DateStyle=German",
		localdb.MariaDB:  awkwardMySQL,
		localdb.MySQL:    awkwardMySQL,
	} {
		t.Run(string(kind), func(t *testing.T) {
			notrun.SkipIf(t, localdb.Installed(kind))
			t.Parallel()
			server, err := localdb.New(kind)
			check(t, err)
			defer func() { server.CloseOrKeep(t.Failed()) }()
			check(t, server.Create("billing"))
			db, err := server.Open("billing")
			check(t, err)
			defer db.Close()
			awkward := reopen(t, db, server.DSN("billing")+settings)
			defer awkward.Close()
			awkward.SetMaxOpenConns(1)
			box, err := outbox.OpenAs(t.Context(), awkward, "billing")
			check(t, err)
			aTransactionMayAddManyEvents(t, db, box)
			var limit string
			if awkward.QueryRow(`SELECT @@sql_select_limit`).Scan(&limit) == nil && limit != "1" {
				t.Errorf("the relay has left the pool's limit at %s", limit)
			}
		})
	}
}

// reopen returns another pool with the same driver.
func reopen(t *testing.T, db *sql.DB, dsn string) *sql.DB {
	connector, err := db.Driver().(driver.DriverContext).OpenConnector(dsn)
	check(t, err)
	return sql.OpenDB(connector)
}

// The undecided event has the lowest number, so it must neither hold the others up nor be skipped.
func onlyWhatCommitsIsPublished(t *testing.T, db *sql.DB, box *outbox.Outbox) {
	begin := func(payload string) *sql.Tx {
		tx, err := db.BeginTx(t.Context(), nil)
		check(t, err)
		check(t, box.Add(t.Context(), tx, outbox.Event{Topic: "booked", Payload: []byte(payload)}))
		return tx
	}
	undecided := begin("late")
	check(t, begin("never").Rollback())
	for range 20 {
		check(t, begin("early").Commit())
	}
	var b broker
	defer relay(box, b.publish)()
	awaitEmpty(t, db)
	if got := b.payloads(""); len(got) != 20 || slices.Contains(got, "late") {
		t.Fatalf("before the last commit, the broker has %q", got)
	}
	check(t, undecided.Commit())
	awaitEmpty(t, db)
	if got := b.payloads(""); len(got) != 21 || got[20] != "late" {
		t.Fatalf("the broker has %q", got)
	}
}

func orderSurvivesFailuresAndATakeOver(t *testing.T, db *sql.DB, box *outbox.Outbox) {
	var want []string
	for i := range 30 {
		want = append(want, fmt.Sprint(i))
		for _, key := range []string{"a", "b"} {
			check(t, box.Add(t.Context(), db, outbox.Event{Topic: "booked", Key: key, Payload: []byte(want[i])}))
		}
	}
	// The first relay loses one event, and then freezes with others sent and not deleted.
	var b broker
	frozen := make(chan struct{})
	defer relay(box, func(ctx context.Context, e outbox.Event) error {
		switch e.Key + string(e.Payload) {
		case "a5":
			return errors.New("lost")
		case "b9":
			close(frozen)
			<-ctx.Done()
			return ctx.Err()
		}
		return b.publish(ctx, e)
	})()
	<-frozen
	defer relay(box, b.publish)()
	awaitEmpty(t, db)
	for _, key := range []string{"a", "b"} {
		if got := b.payloads(key); !slices.Equal(got, want) {
			t.Errorf("for the key %s the broker has %q", key, got)
		}
	}
}

func aRelayThatFreezesAsItDeletesHoldsUpNoOther(t *testing.T, db *sql.DB, box *outbox.Outbox, dsn string) {
	f := &freezer{driver: db.Driver(), dsn: dsn, frozen: make(chan struct{}), thawed: make(chan struct{})}
	itsPool := sql.OpenDB(f)
	defer itsPool.Close()
	itsBox, err := outbox.OpenAs(t.Context(), itsPool, "billing")
	check(t, err)
	check(t, box.Add(t.Context(), db, outbox.Event{Topic: "booked", Payload: []byte("first")}))
	var b broker
	defer relay(itsBox, b.publish)()
	defer close(f.thawed)
	<-f.frozen
	check(t, box.Add(t.Context(), db, outbox.Event{Topic: "booked", Payload: []byte("second")}))
	defer relay(box, b.publish)()
	awaitEmpty(t, db)
}

// More than a batch of later events wait for it. Those who add them do not.
func anUndecidedEventHoldsBackOnlyItsKey(t *testing.T, db *sql.DB, box *outbox.Outbox) {
	add := func(tx outbox.Execer, key, payload string) {
		check(t, box.Add(t.Context(), tx, outbox.Event{Topic: "booked", Key: key, Payload: []byte(payload)}))
	}
	undecided, err := db.BeginTx(t.Context(), nil)
	check(t, err)
	defer undecided.Rollback()
	add(undecided, "a", "0")
	later, err := db.BeginTx(t.Context(), nil)
	check(t, err)
	want := []string{"0"}
	for i := range 300 {
		want = append(want, fmt.Sprint(i+1))
		add(later, "a", want[i+1])
	}
	add(later, "b", "other")
	check(t, later.Commit())
	var b broker
	defer relay(box, b.publish)()
	for giveUp := time.Now().Add(30 * time.Second); len(b.payloads("b")) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("another key was held up")
		}
	}
	check(t, undecided.Commit())
	awaitEmpty(t, db)
	if got := b.payloads("a"); !slices.Equal(got, want) {
		t.Errorf("the broker has %q", got)
	}
}

// PostgreSQL has room for only so many locks. The last event keeps its place all the same.
func aTransactionMayAddManyEvents(t *testing.T, db *sql.DB, box *outbox.Outbox) {
	bulk, err := db.BeginTx(t.Context(), nil)
	check(t, err)
	defer bulk.Rollback()
	for i := range 100 {
		check(t, box.Add(t.Context(), bulk, outbox.Event{Topic: "booked", Key: fmt.Sprint(i), Payload: []byte("first")}))
	}
	var locks int
	if db.QueryRow(`SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database WHERE locktype = 'advisory' AND datname = current_database()`).Scan(&locks) == nil && locks > 99 {
		t.Errorf("100 events have taken %d locks", locks)
	}
	check(t, box.Add(t.Context(), db, outbox.Event{Topic: "booked", Key: "99", Payload: []byte("second")}))
	var b broker
	defer relay(box, b.publish)()
	time.Sleep(300 * time.Millisecond)
	check(t, bulk.Commit())
	awaitEmpty(t, db)
	if got := b.payloads("99"); !slices.Equal(got, []string{"first", "second"}) {
		t.Errorf("the broker has %q", got)
	}
}

func badEventsAreRefused(t *testing.T, db *sql.DB, box *outbox.Outbox) {
	for _, e := range []outbox.Event{{}, {Topic: "a b"}, {Topic: "a", ID: "mine"}, {Topic: "a", Key: strings.Repeat("k", 256)},
		{Topic: "a", Payload: make([]byte, outbox.MaxPayloadBytes+1)}} {
		if box.Add(t.Context(), db, e) == nil {
			t.Errorf("%.40v was added", e)
		}
	}
	check(t, box.Add(t.Context(), db, outbox.Event{Topic: "a", Key: "\x00\xff"}))
}

// A broker drops repeats by their ids.
type broker struct {
	mu     sync.Mutex
	events []outbox.Event
}

func (b *broker) publish(_ context.Context, e outbox.Event) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.ContainsFunc(b.events, func(old outbox.Event) bool { return old.ID == e.ID }) {
		b.events = append(b.events, e)
	}
	return nil
}

func (b *broker) payloads(key string) (payloads []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.events {
		if e.Key == key {
			payloads = append(payloads, string(e.Payload))
		}
	}
	return payloads
}

// A freezer's connections stop once the server has run a DELETE, as a paused process would.
type freezer struct {
	driver         driver.Driver
	dsn            string
	frozen, thawed chan struct{}
	once           sync.Once
}

func (f *freezer) Driver() driver.Driver { return f.driver }

func (f *freezer) Connect(context.Context) (driver.Conn, error) {
	conn, err := f.driver.Open(f.dsn)
	if err != nil {
		return nil, err
	}
	return freezingConn{conn, conn.(driver.ConnBeginTx), f}, nil
}

type freezingConn struct {
	driver.Conn
	driver.ConnBeginTx
	*freezer
}

func (c freezingConn) ExecContext(ctx context.Context, query string, args []driver.NamedValue) (driver.Result, error) {
	if !strings.HasPrefix(query, "DELETE") {
		return nil, driver.ErrSkip
	}
	stmt, err := c.Prepare(query)
	if err != nil {
		return nil, err
	}
	defer stmt.Close()
	result, err := stmt.(driver.StmtExecContext).ExecContext(ctx, args)
	c.once.Do(func() { close(c.frozen) })
	<-c.thawed
	return result, err
}

func relay(box *outbox.Outbox, publish outbox.Publisher) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { box.Relay(ctx, publish) })
	return func() {
		cancel()
		running.Wait()
	}
}

func awaitEmpty(t *testing.T, db *sql.DB) {
	t.Helper()
	for giveUp := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		var n int
		check(t, db.QueryRow(`SELECT COUNT(*) FROM keelwright_outbox`).Scan(&n))
		if n == 0 {
			return
		} else if time.Now().After(giveUp) {
			t.Fatalf("%d events are still in the outbox", n)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The server takes every parameter for text, which it may convert, or turn into NULL if it is empty.
func TestAnEventKeepsItsBytesWhateverMariaDBMakesOfText(t *testing.T) {
	t.Parallel()
	server, err := localdb.New(localdb.MariaDB)
	check(t, err)
	defer func() { check(t, server.CloseOrKeep(t.Failed())) }()
	for i, setting := range []string{"", "&collation_connection=utf8_unicode_ci", "&collation_connection=latin1_bin", "&collation_connection=utf16_bin",
		"&charset=gbk", "&sql_mode=EMPTY_STRING_IS_NULL", "&sql_mode=ORACLE"} {
		name := fmt.Sprint("events", i)
		check(t, server.Create(name))
		db, err := sql.Open("mysql", server.DSN(name)+"&interpolateParams=false"+setting)
		check(t, err)
		defer db.Close()
		box, err := outbox.OpenAs(t.Context(), db, "billing")
		check(t, err)
		for _, want := range []outbox.Event{{Topic: "réservé", Key: "\xff\xbf'", Payload: []byte("\x08\x96\x01\x00")}, {Topic: "empty"}} {
			check(t, box.Add(t.Context(), db, want))
			var got outbox.Event
			check(t, db.QueryRow(`SELECT topic, event_key, payload FROM keelwright_outbox ORDER BY seq DESC`).Scan(&got.Topic, &got.Key, &got.Payload))
			if fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
				t.Errorf("with %q, the outbox has %q, want %q", setting, got, want)
			}
		}
	}
}
