package outbox_test

import (
	"context"
	"database/sql"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/outbox"
)

const backlog = 1 << 14

// addBacklog copies one event until there are so many. No relay may be sending them.
func addBacklog(t *testing.T, db *sql.DB, box *outbox.Outbox, key string) {
	add(t, db, box, outbox.Event{Topic: "bulk", Key: key})
	for n := 1; n < backlog; n *= 2 {
		tx, err := db.BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelReadCommitted})
		check(t, err)
		_, err = tx.Exec(`INSERT INTO keelwright_outbox (id, topic, event_key, payload)
			SELECT id, topic, event_key, payload FROM keelwright_outbox WHERE topic = 'bulk'`)
		check(t, errors.Join(err, tx.Commit()))
	}
}

// A bulkBroker only counts the events of a backlog, and refuses them while it is broken.
type bulkBroker struct {
	broker
	broken atomic.Bool
	bulk   atomic.Int64
}

func (b *bulkBroker) publish(ctx context.Context, e outbox.Event) error {
	if e.Topic != "bulk" {
		return b.broker.publish(ctx, e)
	} else if b.broken.Load() {
		return errors.New("refused")
	}
	b.bulk.Add(1)
	return nil
}

// The relay has every reason to pass the first event's number, long before that commits.
func aLateEventKeepsItsPlaceBehindABacklog(t *testing.T, db *sql.DB, box *outbox.Outbox) {
	late, err := db.BeginTx(t.Context(), nil)
	check(t, err)
	check(t, box.Add(t.Context(), late, outbox.Event{Topic: "booked", Key: "late", Payload: []byte("first")}))
	addBacklog(t, db, box, "stuck")
	var b bulkBroker
	b.broken.Store(true)
	defer relay(box, b.publish)()
	for n := range 8 {
		add(t, db, box, outbox.Event{Topic: "booked", Key: "well"})
		b.await(t, "well", n+1, 30*time.Second)
	}
	check(t, late.Commit())
	add(t, db, box, outbox.Event{Topic: "booked", Key: "late", Payload: []byte("second")})
	if b.await(t, "late", 2, 30*time.Second); !slices.Equal(b.payloads("late"), []string{"first", "second"}) {
		t.Errorf("the broker has %q", b.payloads("late"))
	}
	for n := range 8 { // and now it may
		add(t, db, box, outbox.Event{Topic: "booked", Key: "well"})
		b.await(t, "well", n+9, 30*time.Second)
	}
	b.broken.Store(false)
	if awaitEmpty(t, db); b.bulk.Load() < backlog {
		t.Errorf("the broker has %d of the backlog's %d events", b.bulk.Load(), backlog)
	}
}

func TestARelaysPollsPassOverDeletedAndStuckEventsInPostgreSQL(t *testing.T) {
	t.Parallel()
	server, err := localdb.New(localdb.Postgres, "autovacuum=off")
	check(t, err)
	t.Cleanup(func() { check(t, server.CloseOrKeep(t.Failed())) })
	for name, isStuck := range map[string]bool{"deleted": false, "stuck": true} {
		t.Run(name, func(t *testing.T) {
			check(t, server.Create(name))
			db, err := server.Open(name)
			check(t, err)
			defer db.Close()
			box, err := outbox.OpenAs(t.Context(), db, "billing")
			check(t, err)
			addBacklog(t, db, box, "k")
			report, err := db.BeginTx(t.Context(), &sql.TxOptions{Isolation: sql.LevelRepeatableRead})
			check(t, err)
			defer report.Rollback()
			_, err = report.Exec(`SELECT 1`)
			check(t, err)
			var b bulkBroker
			b.broken.Store(isStuck)
			defer relay(box, b.publish)()
			awaitCheapPolls(t, db, box, &b)

			// Numbers that are given out again lie before the cursor.
			_, err = db.Exec(`TRUNCATE keelwright_outbox RESTART IDENTITY`)
			check(t, err)
			add(t, db, box, outbox.Event{Topic: "booked", Key: "anew"})
			b.await(t, "anew", 1, 30*time.Second)
		})
	}
}

// A script that sets every sequence to its table's highest number does this to an empty outbox.
func TestAnEventIsSentSoonAfterItsSequenceWasSetBack(t *testing.T) {
	t.Parallel()
	server, err := localdb.New(localdb.Postgres, "autovacuum=off")
	check(t, err)
	t.Cleanup(func() { check(t, server.CloseOrKeep(t.Failed())) })
	check(t, server.Create("billing"))
	db, err := server.Open("billing")
	check(t, err)
	defer db.Close()
	box, err := outbox.OpenAs(t.Context(), db, "billing")
	check(t, err)
	_, err = db.Exec(`SELECT setval('keelwright_outbox_seq_seq', $1)`, backlog)
	check(t, err)
	var b broker
	defer relay(box, b.publish)()
	for n := range 3 { // so that the cursor has moved
		add(t, db, box, outbox.Event{Topic: "booked", Key: "before"})
		b.await(t, "before", n+1, 30*time.Second)
	}
	_, err = db.Exec(`SELECT setval('keelwright_outbox_seq_seq', 1)`)
	check(t, err)
	add(t, db, box, outbox.Event{Topic: "booked", Key: "after"})
	b.await(t, "after", 1, 30*time.Second)
}

// awaitCheapPolls fails unless there comes a time at which a search of the outbox reads, on average, little of the backlog.
func awaitCheapPolls(t *testing.T, db *sql.DB, box *outbox.Outbox, b *bulkBroker) {
	var scans, read [2]int64
	for n, giveUp := 1, time.Now().Add(30*time.Second); time.Now().Before(giveUp); n++ {
		add(t, db, box, outbox.Event{Topic: "booked", Key: "well"})
		b.await(t, "well", n, 30*time.Second)
		time.Sleep(1200 * time.Millisecond) // a session reports its counts once a second
		scans[0], read[0] = scans[1], read[1]
		check(t, db.QueryRow(`SELECT idx_scan, idx_tup_read + seq_tup_read FROM pg_stat_all_indexes JOIN (SELECT relid, seq_tup_read
			FROM pg_stat_all_tables) AS tables USING (relid) WHERE relid = 'keelwright_outbox'::regclass`).Scan(&scans[1], &read[1]))
		if searches := scans[1] - scans[0]; n > 1 && searches > 10 && (read[1]-read[0])/searches < backlog/16 {
			return
		}
	}
	t.Fatalf("the last %d searches read %d rows", scans[1]-scans[0], read[1]-read[0])
}
