package outbox

import (
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/keelwright/keelwright/internal/eventid"
)

// A client is told that its transaction has committed before the database shows that. So the next transaction's
// event may become visible first, though it has the higher number. The relay therefore holds an event back while
// an earlier one with its topic and key is undecided. No transaction waits for that.
//
// The relay reads the highest number, then the marks of what is undecided, and then the events up to that number. An event that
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

// A line stands for the events that must be sent one after another: those of a topic and key, or one that has no key.
// It is longer than an order, since one that is stuck would hold up any other that was equal by chance.
type line uint64

var lineSeed = maphash.MakeSeed()

func lineOf(e *row) line {
	if e.Key == "" {
		return line(e.seq)
	}
	return line(maphash.Comparable(lineSeed, [2]string{e.Topic, e.Key}))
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
	insertWithLock = `WITH event AS (INSERT INTO keelwright_outbox (id, topic, event_key, payload) VALUES ($1, $2, $3, $4) RETURNING seq, ` + eventid.NoteRow + ` AS noted),
		counted AS (SELECT set_config('keelwright.events', (coalesce(nullif(current_setting('keelwright.events', true), ''), '0')::int + 1)::text, true)::int AS n)
		SELECT pg_advisory_xact_lock_shared(CASE WHEN n < 32 THEN $5::int ELSE 0 END # ` + tableOID + `, seq::bit(32)::int) FROM event, counted WHERE n <= 32`
)

func marksInLocks(ctx context.Context, s session, _ view) (marks []mark, err error) {
	err = s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error {
		var m mark
		err := rows.Scan(&m.order, &m.seq)
		marks = append(marks, m)
		return err
	}, `SELECT classid::int # `+tableOID+`, objid::int FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND mode = 'ShareLock'
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`)
	return marks, err
}

// marksInRows is for MariaDB, which can show the rows themselves.
func marksInRows(ctx context.Context, s session, page view) (marks []mark, err error) {
	err = s.scan(ctx, sql.LevelReadUncommitted, func(rows *sql.Rows) error {
		var e row
		err := rows.Scan(&e.seq, &e.Topic, &e.Key)
		marks = append(marks, mark{orderOf(e.Topic, e.Key), int32(e.seq)})
		return err
	}, fmt.Sprintf(`SELECT seq, topic, event_key FROM keelwright_outbox WHERE LENGTH(event_key) > 0 AND seq > %d AND seq <= %d%s`,
		page.after, page.top, page.filter))
	return marks, err
}

// undecided follows a pass through the outbox, and knows which orders have had a mark with no visible event.
type undecided struct {
	orders map[order]bool
	marks  []mark // of this page, in order, that the pass has not reached; differences stay right when the numbers wrap
}

// enter begins a page, and returns the function that ends it.
func (u *undecided) enter(marks []mark, after, upTo int64) (leave func()) {
	u.marks = slices.DeleteFunc(marks, func(m mark) bool {
		seq := upTo + int64(m.seq-int32(upTo))
		return seq <= after || seq > upTo
	})
	slices.SortFunc(u.marks, func(a, b mark) int { return int(a.seq - b.seq) })
	return func() {
		for _, m := range u.marks {
			u.orders[m.order] = true
		}
	}
}

// holdsBack is given each of the page's events in turn, and reports whether it comes after an undecided one.
func (u *undecided) holdsBack(e *row) bool {
	for ; len(u.marks) > 0 && u.marks[0].seq-int32(e.seq) <= 0; u.marks = u.marks[1:] {
		if m := u.marks[0]; m.seq != int32(e.seq) {
			u.orders[m.order] = true
		}
	}
	return e.Key != "" && len(u.orders) > 0 && (u.orders[everyOrder] || u.orders[orderOf(e.Topic, e.Key)])
}
