package outbox_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/outbox"
	"github.com/keelwright/keelwright/store/mysql"
)

func add(t *testing.T, db *sql.DB, box *outbox.Outbox, events ...outbox.Event) {
	tx, err := db.BeginTx(t.Context(), nil)
	check(t, err)
	for _, e := range events {
		check(t, box.Add(t.Context(), tx, e))
	}
	check(t, tx.Commit())
}

func (b *broker) await(t *testing.T, key string, n int, limit time.Duration) {
	t.Helper()
	for giveUp := time.Now().Add(limit); len(b.payloads(key)) < n; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("after %v the broker has %d of the %d events of %q", limit, len(b.payloads(key)), n, key)
		}
	}
}

// The stuck events fill a batch in each way: by their size, with one key, and with none.
func stuckEventsHoldUpNoOtherKey(t *testing.T, db *sql.DB, box *outbox.Outbox) {
	stuck := slices.Repeat([]outbox.Event{{Topic: "refused", Payload: make([]byte, outbox.MaxPayloadBytes)}}, 5)
	var want []string
	for i := range 350 {
		want = append(want, fmt.Sprint(i))
		stuck = append(stuck, outbox.Event{Topic: "booked", Key: "refused", Payload: []byte(want[i])}, outbox.Event{Topic: "refused"}, outbox.Event{Topic: "silent"})
	}
	add(t, db, box, stuck...)
	var b broker
	broken, repair := context.WithCancel(t.Context())
	defer repair()
	defer relay(box, func(ctx context.Context, e outbox.Event) error {
		if e.Topic == "silent" {
			select {
			case <-ctx.Done():
			case <-broken.Done():
			}
		}
		if broken.Err() == nil && e.Key != "well" {
			return errors.New("refused")
		}
		return b.publish(ctx, e)
	})()
	for n, limit := range []time.Duration{30 * time.Second, 8 * time.Second, 8 * time.Second} { // a silent call takes ten
		add(t, db, box, outbox.Event{Topic: "booked", Key: "well"})
		b.await(t, "well", n+1, limit)
	}
	repair()
	awaitEmpty(t, db)
	if got := b.payloads("refused"); !slices.Equal(got, want) {
		t.Errorf("the broker has %q", got)
	}
}

func aLeaseEndsThoughTheClockHasGoneBack(t *testing.T, db *sql.DB, box *outbox.Outbox) {
	tx, err := db.BeginTx(t.Context(), nil)
	check(t, err)
	_, err = tx.Exec(`UPDATE keelwright_relay SET holder = 'gone', expires = expires + INTERVAL '1' HOUR WHERE id > 0`)
	check(t, errors.Join(err, tx.Commit()))
	add(t, db, box, outbox.Event{Topic: "booked", Key: "later"})
	var b broker
	defer relay(box, b.publish)()
	b.await(t, "later", 1, 30*time.Second)
	awaitEmpty(t, db)
}

func aRefusedEventIsTriedAboutOnceASecond(t *testing.T, db *sql.DB, box *outbox.Outbox) {
	add(t, db, box, outbox.Event{Topic: "refused"})
	var tries atomic.Int64
	var b broker
	began := time.Now()
	defer relay(box, func(ctx context.Context, e outbox.Event) error {
		if tries.Add(1) < 3 {
			return errors.New("refused")
		}
		return b.publish(ctx, e)
	})()
	if awaitEmpty(t, db); time.Since(began) < 2*time.Second {
		t.Errorf("three tries took only %v", time.Since(began))
	}
}

// Others can read a commit that the standby lacks: in MariaDB while it waits, and in PostgreSQL if it has not waited.
func TestNoEventIsPublishedBeforeTheStandbyHasIt(t *testing.T) {
	t.Parallel()
	for kind, setting := range map[localdb.Kind]string{localdb.Postgres: "&synchronous_commit=local", localdb.MariaDB: ""} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			pair, err := localdb.NewPair(kind)
			check(t, err)
			defer func() { pair.CloseOrKeep(t.Failed()) }()
			check(t, pair.Primary.Create("billing"))
			db, err := pair.Primary.Open("billing")
			check(t, err)
			defer db.Close()
			db = reopen(t, db, pair.Primary.DSN("billing")+setting)
			defer db.Close()
			box, err := outbox.OpenAs(t.Context(), db, "billing")
			check(t, err)
			tx, err := db.BeginTx(t.Context(), nil)
			check(t, err)
			check(t, box.Add(t.Context(), tx, outbox.Event{Topic: "booked", Key: "late"}))

			// The cut comes just after the relay has taken its lease.
			var b broker
			add(t, db, box, outbox.Event{Topic: "booked", Key: "control"})
			defer relay(box, b.publish)()
			awaitEmpty(t, db)
			time.Sleep(50 * time.Millisecond)
			check(t, pair.Cut())
			committed := make(chan error, 1)
			go func() { committed <- tx.Commit() }()
			if time.Sleep(time.Second); len(b.payloads("late")) > 0 {
				t.Error("an event was published that a failover would have lost")
			}
			check(t, pair.Heal())
			check(t, <-committed)
			b.await(t, "late", 1, 30*time.Second)
		})
	}
}

// An operator ends every wait for a standby that has gone. The relay's role has only what the guide asks for.
func TestNoEventIsPublishedBecauseAWaitForTheStandbyWasCancelled(t *testing.T) {
	t.Parallel()
	pair, err := localdb.NewPair(localdb.Postgres)
	check(t, err)
	defer func() { pair.CloseOrKeep(t.Failed()) }()
	check(t, pair.Primary.Create("billing"))
	operator, err := pair.Primary.Open("billing")
	check(t, err)
	defer operator.Close()
	_, err = operator.Exec(`CREATE ROLE clerk LOGIN; GRANT ALL ON SCHEMA billing TO clerk`)
	check(t, err)
	db, err := sql.Open("pgx", pair.Primary.DSN("billing")+"&user=clerk&synchronous_commit=local")
	check(t, err)
	defer db.Close()
	const grant = `GRANT pg_read_all_stats TO clerk`
	if _, err := outbox.OpenAs(t.Context(), db, "billing"); !strings.Contains(fmt.Sprint(err), grant) {
		t.Errorf("a role that cannot see the standby got %v", err)
	}
	_, err = operator.Exec(grant)
	check(t, err)
	box, err := outbox.OpenAs(t.Context(), db, "billing")
	check(t, errors.Join(err, pair.Cut()))

	var b broker
	add(t, db, box, outbox.Event{Topic: "booked", Key: "late"})
	defer relay(box, b.publish)()
	for cancelled, giveUp := map[string]bool{}, time.Now().Add(time.Minute); len(cancelled) < 2; time.Sleep(5 * time.Millisecond) {
		var wait sql.NullString
		check(t, operator.QueryRow(`SELECT max(backend_xid::text) FILTER (WHERE pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'clerk'`).Scan(&wait))
		if wait.Valid {
			cancelled[wait.String] = true
		}
		if published := len(b.payloads("late")); published > 0 || time.Now().After(giveUp) {
			t.Fatalf("after %d cancelled waits, %d events are published that a failover would lose", len(cancelled), published)
		}
	}
	check(t, pair.Heal())
	b.await(t, "late", 1, time.Minute)
}

// MariaDB counts a KILL as it begins, and this one then stalls in working out whom to kill. It could end any later wait unseen.
func TestNoEventIsPublishedWhileAKillCouldEndTheWaitForTheStandby(t *testing.T) {
	t.Parallel()
	pair, err := localdb.NewPair(localdb.MariaDB)
	check(t, err)
	defer func() { pair.CloseOrKeep(t.Failed()) }()
	check(t, pair.Primary.Create("billing"))
	db, err := pair.Primary.Open("billing")
	check(t, err)
	defer db.Close()
	box, err := outbox.OpenAs(t.Context(), db, "billing")
	check(t, err)
	gate, err := db.Conn(t.Context())
	check(t, err)
	defer gate.Close()
	ask := func(query string) error { return gate.QueryRowContext(t.Context(), query).Scan(new(int)) }
	check(t, ask(`SELECT GET_LOCK('gate', 0)`))
	go db.ExecContext(t.Context(), `KILL QUERY 1000000 * GET_LOCK('gate', 600)`)
	for errors.Is(ask(`SELECT 1 FROM information_schema.processlist WHERE state = 'User lock'`), sql.ErrNoRows) {
		time.Sleep(10 * time.Millisecond)
	}

	var b broker
	add(t, db, box, outbox.Event{Topic: "booked", Key: "late"})
	defer relay(box, b.publish)()
	if time.Sleep(time.Second); len(b.payloads("late")) > 0 { // a slow machine can only make the test miss it
		t.Error("an event was published on the strength of a wait that may have been cut short")
	}
	check(t, ask(`SELECT RELEASE_LOCK('gate')`))
	b.await(t, "late", 1, 30*time.Second)
}

// The standby goes on acknowledging. The store is reviewed as a service's would be, and the event is of a local transaction.
func TestNoEventIsPublishedThatTheStandbyHasNotApplied(t *testing.T) {
	t.Parallel()
	relayBesideAStoppedStandby(t, false)
}

func TestARelayWithItsOwnUserPublishesNothingThatTheStandbyHasNotApplied(t *testing.T) {
	t.Parallel()
	relayBesideAStoppedStandby(t, true)
}

func relayBesideAStoppedStandby(t *testing.T, ownUser bool) {
	pair, err := localdb.NewPair(localdb.MariaDB)
	check(t, err)
	defer func() { pair.CloseOrKeep(t.Failed()) }()
	check(t, pair.Primary.Create("billing"))
	db, err := pair.Primary.Open("billing")
	check(t, err)
	defer db.Close()
	standby, err := pair.Standby.Open("")
	check(t, err)
	defer standby.Close()
	box, err := outbox.OpenAs(t.Context(), db, "billing")
	check(t, err)
	store, err := mysql.Open(t.Context(), pair.Primary.DSN("billing"), mysql.NoHandler)
	check(t, err)
	defer store.Close()
	_, _ = store.Held(t.Context()) // it has written its ticket, even if it then gives up
	go func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			_, _ = store.Held(ctx)
		}
	}(t.Context())

	var b broker
	_, err = standby.Exec(`STOP SLAVE SQL_THREAD`)
	check(t, err)
	add(t, db, box, outbox.Event{Topic: "booked", Key: "late"})
	if ownUser {
		admin, err := pair.Primary.Open("")
		check(t, err)
		defer admin.Close()
		for _, statement := range []string{`CREATE USER relay`, `GRANT PROCESS ON *.* TO relay`,
			`GRANT ALL ON billing.keelwright_outbox TO relay`, `GRANT ALL ON billing.keelwright_relay TO relay`} {
			_, err = admin.Exec(statement)
			check(t, err)
		}
		_, server, _ := strings.Cut(pair.Primary.DSN("billing"), "@")
		own, err := sql.Open("mysql", "relay@"+server)
		check(t, err)
		defer own.Close()
		box, err = outbox.OpenAs(t.Context(), own, "billing")
		check(t, err)
	}
	defer relay(box, b.publish)()
	if time.Sleep(time.Second); len(b.payloads("late")) > 0 { // a slow machine can only make the test miss it
		t.Error("an event was published that a failover would have lost")
	}
	if ownUser { // as the relay's error asks
		_, err = db.Exec(`GRANT SELECT ON billing.keelwright_flush TO relay`)
		check(t, err)
	}
	_, err = standby.Exec(`START SLAVE SQL_THREAD`)
	check(t, err)
	b.await(t, "late", 1, 30*time.Second)
}

// Otherwise relays whose reads are slow could take the lease from each other for ever.
func TestARelayPublishesWhatItHasReadThoughItsLeaseHasRunOut(t *testing.T) {
	t.Parallel()
	server, err := localdb.New(localdb.Postgres)
	check(t, err)
	defer func() { server.CloseOrKeep(t.Failed()) }()
	db, err := server.Open("")
	check(t, err)
	defer db.Close()
	box, err := outbox.OpenAs(t.Context(), db, "billing")
	check(t, err)
	add(t, db, box, outbox.Event{Topic: "booked", Key: "slow"})
	gate, err := db.BeginTx(t.Context(), nil)
	check(t, err)
	defer gate.Rollback()
	_, err = gate.Exec(`LOCK keelwright_outbox`)
	check(t, err)
	var b broker
	defer relay(box, b.publish)()
	for reading := false; !reading; time.Sleep(5 * time.Millisecond) {
		check(t, db.QueryRow(`SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)`).Scan(&reading))
	}
	_, err = gate.Exec(`ALTER TABLE keelwright_relay ADD CHECK (id = 0) NOT VALID;
		DELETE FROM keelwright_relay WHERE id > 0`) // so that it never has the lease again
	check(t, errors.Join(err, gate.Commit()))
	b.await(t, "slow", 1, 10*time.Second)
}
