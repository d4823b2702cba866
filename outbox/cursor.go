package outbox

import (
	"context"
	"database/sql"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A pass need not begin at the start of the table. There it would meet every stuck event, and in PostgreSQL every deleted
// row that an old snapshot keeps. But transactions commit in another order than they take their numbers in, so
// a cursor may pass a number only once no transaction can still commit it.
//
// A transaction locks the table before it takes a number, until it ends. So the relay notes the highest number, and waits
// for those that then have the lock. It waits for a second set too, since a transaction gets a new name as it is prepared.
// MariaDB does not show those locks to every user, so there a pass only leaves out the stuck events.
const (
	cursorStride = 4 * pageSize // the least that is worth a move
	maxLeftOut   = 2000         // lines

	// A number could be given out again if an operator sets the sequence back. Each pass asks for the last one that was given.
	// But the role may not see it, or it may have risen again by then. So the start is also searched this often.
	recheckInterval   = time.Minute
	postgresLastGiven = `(SELECT CASE WHEN has_sequence_privilege(name, 'SELECT, USAGE') THEN coalesce(pg_sequence_last_value(name::regclass), 0) END
		FROM pg_get_serial_sequence('keelwright_outbox', 'seq') AS name)`

	// postgresTable changes with anything else that could do that.
	postgresTable   = `concat(extract(epoch FROM pg_postmaster_start_time()), ' ', pg_relation_filepath('keelwright_outbox'))`
	postgresWriters = `SELECT virtualtransaction FROM pg_locks WHERE relation = 'keelwright_outbox'::regclass AND mode = 'RowExclusiveLock'
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`
)

// A view is the events that a pass looks at.
type view struct {
	after, top int64
	filter     string // the rest of a condition, or ""
}

// A cursor's zero value is at the start.
type cursor struct {
	table   string
	decided int64 // every transaction that had this number or a lower one has ended

	next    int64    // will be decided, unless it is 0,
	writers []string // once these have ended,
	rounds  int      // and so many more sets

	gone    int64 // no event is left up to here
	stuck   int64 // nor up to here, but for those of leftOut
	leftOut map[line][2]string
	checked time.Time
	deleted int // events, since the last move
}

// views returns those for retries, and for events of lines that have not failed.
func (r *relay) views(ctx context.Context, s session) (all, fresh view, err error) {
	c := &r.cursor
	var top, lastGiven sql.NullInt64
	var table string
	err = s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error { return rows.Scan(&top, &table, &lastGiven) },
		fmt.Sprintf(`SELECT MAX(seq), %s, %s FROM keelwright_outbox WHERE seq > %d`, s.table, s.lastGiven, c.gone))
	if err != nil {
		return all, fresh, err
	}
	if table != c.table || lastGiven.Valid && lastGiven.Int64 < max(c.decided, c.next) {
		*c = cursor{table: table, checked: time.Now()}
	}
	leftOut := map[line][2]string{}
	for line, names := range c.leftOut {
		if leftOut[line] = names; r.failed[line] != names {
			c.stuck = c.gone
			delete(leftOut, line)
		}
	}
	for line, names := range r.failed {
		if names[1] != "" && len(leftOut) < maxLeftOut {
			leftOut[line] = names
		}
	}
	grew := len(leftOut) > len(c.leftOut)
	c.leftOut = leftOut
	filter := s.without(slices.Collect(maps.Values(leftOut)))
	if s.writers != "" {
		moved, err := r.awaitWriters(ctx, s, top.Int64)
		if err == nil && c.decided > 0 && (moved || grew || c.deleted >= batchSize || time.Since(c.checked) > recheckInterval) {
			err = c.move(ctx, s, filter)
		}
		if err != nil {
			return all, fresh, err
		}
	}
	return view{c.gone, top.Int64, ""}, view{c.stuck, top.Int64, filter}, nil
}

// awaitWriters looks at them once, and reports whether more is decided.
func (r *relay) awaitWriters(ctx context.Context, s session, top int64) (bool, error) {
	c := &r.cursor
	if c.next == 0 {
		if top-c.decided < cursorStride {
			return false, nil
		}
		// Otherwise a crash could take the number back.
		if err := s.awaitStandby(ctx, s, r.standbys); err != nil {
			return false, err
		}
		c.next, c.writers, c.rounds = top, nil, 2
	}
	var writers []string
	err := s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error {
		writers = append(writers, "")
		return rows.Scan(&writers[len(writers)-1])
	}, s.writers)
	if err != nil || slices.ContainsFunc(c.writers, func(name string) bool { return slices.Contains(writers, name) }) {
		return false, err
	}
	if c.writers, c.rounds = writers, c.rounds-1; c.rounds >= 0 && len(writers) > 0 {
		return false, nil
	}
	c.decided, c.next = c.next, 0
	return true, nil
}

// move goes up to the first event that is left.
func (c *cursor) move(ctx context.Context, s session, filter string) error {
	upToFirst := func(after int64, filter string) (int64, error) {
		return s.number(ctx, fmt.Sprintf(`SELECT COALESCE(MIN(seq) - 1, %[2]d) FROM keelwright_outbox WHERE seq > %[1]d AND seq <= %[2]d%[3]s`,
			after, c.decided, filter))
	}
	from := *c
	if time.Since(c.checked) > recheckInterval {
		from.gone, from.stuck, c.checked = 0, 0, time.Now()
	}
	gone, err := upToFirst(from.gone, "")
	stuck := gone
	if err == nil && filter != "" {
		stuck, err = upToFirst(max(from.stuck, gone), filter)
	}
	if err != nil || gone < c.gone {
		*c = cursor{}
		return err
	}
	c.gone, c.stuck, c.deleted = gone, stuck, 0
	return nil
}

// without returns a filter that leaves out some topics and keys.
func (s session) without(lines [][2]string) string {
	if len(lines) == 0 {
		return ""
	}
	rows := make([]string, len(lines))
	for i, names := range lines {
		rows[i] = fmt.Sprintf(`(`+s.bytes+`, `+s.bytes+`)`, names[0], names[1])
	}
	return fmt.Sprintf(s.notAmong, strings.Join(rows, ", "))
}
