package outbox

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/binary"
	"fmt"
)

// A client is told that its transaction has committed before the database shows that. So the next transaction's
// event may become visible first, though it has the higher number. The relay therefore holds an event back while
// an earlier one with its topic and key is undecided. No transaction waits for that.
//
// The relay reads the numbers of a batch, then the marks of what is undecided, and then the batch. An event that
// had committed before one of those was added had its mark before the first read. So at the second it either has the
// mark still, or is visible to the third.

// An order is a hash of a topic and a key. Two that are equal by chance cost only time.
type order int32

// everyOrder is in a mark that holds back all later events that have a key.
const everyOrder order = 0

func orderOf(topic, key string) order {
	sum := sha256.Sum256([]byte(topic + " " + key))
	return order(binary.BigEndian.Uint32(sum[:]) | 1)
}

// A mark stands for an event that may be undecided. It has the low half of the event's number.
type mark struct {
	order order
	seq   int32
}

// PostgreSQL shows nobody an undecided row, but it shows the locks of its transaction, even a prepared one. So the
// mark is an advisory lock, which is shared, and so keeps nobody out. There is room for only so many, so a
// transaction's 32nd marks every order, and is its last. The table's oid keeps apart the outboxes of two schemas.
const (
	tableOID       = `'keelwright_outbox'::regclass::oid::int`
	insertWithLock = `WITH event AS (INSERT INTO keelwright_outbox (id, topic, event_key, payload) VALUES ($1, $2, $3, $4) RETURNING seq),
		counted AS (SELECT set_config('keelwright.events', (coalesce(nullif(current_setting('keelwright.events', true), ''), '0')::int + 1)::text, true)::int AS n)
		SELECT pg_advisory_xact_lock_shared(CASE WHEN n < 32 THEN $5::int ELSE 0 END # ` + tableOID + `, seq::bit(32)::int) FROM event, counted WHERE n <= 32`
)

func marksInLocks(ctx context.Context, db *sql.DB, _ int64) (marks []mark, err error) {
	err = scan(ctx, db, sql.LevelReadCommitted, func(rows *sql.Rows) error {
		var m mark
		err := rows.Scan(&m.order, &m.seq)
		marks = append(marks, m)
		return err
	}, `SELECT classid::int # `+tableOID+`, objid::int FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND mode = 'ShareLock'
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`)
	return marks, err
}

// marksInRows is for MariaDB, which can show the rows themselves.
func marksInRows(ctx context.Context, db *sql.DB, upTo int64) (marks []mark, err error) {
	err = scan(ctx, db, sql.LevelReadUncommitted, func(rows *sql.Rows) error {
		var e row
		err := rows.Scan(&e.seq, &e.Topic, &e.Key)
		marks = append(marks, mark{orderOf(e.Topic, e.Key), int32(e.seq)})
		return err
	}, fmt.Sprint(`SELECT seq, topic, event_key FROM keelwright_outbox WHERE event_key <> '' AND seq <= `, upTo))
	return marks, err
}

// holdBack divides a batch into the events that may be sent, and those that come after an undecided one.
func holdBack(batch []*row, marks []mark) (free, held []*row) {
	visible := map[int32]bool{}
	for _, e := range batch {
		visible[int32(e.seq)] = true
	}
	first := map[order]int32{} // the earliest that is undecided; differences stay right when the numbers wrap
	for _, m := range marks {
		if seq, ok := first[m.order]; !visible[m.seq] && (!ok || m.seq-seq < 0) {
			first[m.order] = m.seq
		}
	}
	for _, e := range batch {
		follows := func(o order) bool {
			seq, ok := first[o]
			return ok && int32(e.seq)-seq > 0
		}
		if e.Key != "" && (follows(orderOf(e.Topic, e.Key)) || follows(everyOrder)) {
			held = append(held, e)
		} else {
			free = append(free, e)
		}
	}
	return free, held
}
