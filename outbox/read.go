package outbox

import (
	"cmp"
	"context"
	"database/sql"
	"fmt"
	"strings"
)

// pageSize is how many events are looked at in one query.
const pageSize = 4 * batchSize

type row struct {
	Event
	seq  int64
	line line
}

// A reader finds batches. Its zero value is ready.
type reader struct {
	limit int // on the next batch's events, if the last had large ones: MariaDB reads a payload to find its length
}

// read returns the first events that choose takes, of those that follow no undecided one, and whether there may be more. It goes
// past any number of others, unless the caller has better things to do. See order.go for the order of the reads.
// The function interrupted comes between two pages, and may narrow the view.
func (r *reader) read(ctx context.Context, s session, v *view, choose func(*row) bool, interrupted func() bool) (batch []*row, more bool, err error) {
	limit, waiting := cmp.Or(r.limit, batchSize), undecided{orders: map[order]bool{}}
	for after := v.after; err == nil && after < v.top && len(batch) < limit && (after == v.after || !interrupted()); {
		after, err = s.page(ctx, view{after, v.top, v.filter}, &waiting, func(e *row) {
			if len(batch) < limit && choose(e) {
				batch = append(batch, e)
			}
		})
	}
	if err != nil || len(batch) == 0 {
		return nil, false, err
	}

	var fitting []*row
	var bytes int
	err = s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error {
		e, size := new(row), 0
		err := rows.Scan(&e.seq, &size)
		if bytes += size; fitting == nil || bytes <= batchBytes {
			fitting = append(fitting, e)
		}
		return err
	}, `SELECT seq, length(payload) FROM keelwright_outbox WHERE `+isAmong(batch)+` ORDER BY seq`)
	if err != nil || fitting == nil {
		return nil, false, err
	}
	if r.limit = 0; bytes > batchBytes/2 {
		r.limit = min(2*len(fitting), batchSize)
	}
	more, batch = len(batch) == limit || bytes > batchBytes, nil
	err = s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error {
		e := new(row)
		err := rows.Scan(&e.seq, &e.ID, &e.Topic, &e.Key, &e.Payload)
		e.line, batch = lineOf(e), append(batch, e)
		return err
	}, `SELECT seq, id, topic, event_key, payload FROM keelwright_outbox WHERE `+isAmong(fitting)+` ORDER BY seq`)
	return batch, more, err
}

// page shows the next events that follow no undecided one, without their payloads. It returns the number that it has reached.
func (s session) page(ctx context.Context, rest view, waiting *undecided, show func(*row)) (upTo int64, err error) {
	after, top := rest.after, rest.top
	if upTo = top; top-after > pageSize {
		last, err := s.number(ctx, fmt.Sprintf(`SELECT seq FROM keelwright_outbox WHERE seq > %d%s ORDER BY seq LIMIT 1 OFFSET %d`,
			after, rest.filter, pageSize-1))
		if err != nil {
			return 0, err
		}
		upTo = min(cmp.Or(last, top), top)
	}
	marks, err := s.marks(ctx, s, view{after, upTo, rest.filter})
	if err != nil {
		return 0, err
	}
	defer waiting.enter(marks, after, upTo)()
	return upTo, s.scan(ctx, sql.LevelReadCommitted, func(rows *sql.Rows) error {
		e := new(row)
		if err := rows.Scan(&e.seq, &e.ID, &e.Topic, &e.Key); err != nil {
			return err
		}
		if e.line = lineOf(e); !waiting.holdsBack(e) {
			show(e)
		}
		return nil
	}, fmt.Sprintf(`SELECT seq, id, topic, event_key FROM keelwright_outbox WHERE seq > %d AND seq <= %d%s ORDER BY seq`, after, upTo, rest.filter))
}

// forget deletes what was sent. It names the ids too, since a database that has failed over may
// give a number out again. The statement commits by itself, or a relay that froze before its commit
// would keep those rows from every other.
func (s session) forget(ctx context.Context, sent []*row) error {
	if len(sent) == 0 {
		return nil
	}
	ids, args := make([]string, len(sent)), make([]any, len(sent))
	for i, e := range sent {
		ids[i], args[i] = s.placeholder(i+1), e.ID
	}
	_, err := s.exec(ctx, fmt.Sprintf(`%s WHERE %s AND id IN (%s)`, s.delete, isAmong(sent), strings.Join(ids, ",")), args...)
	return err
}

func isAmong(events []*row) string {
	numbers := make([]string, len(events))
	for i, e := range events {
		numbers[i] = fmt.Sprint(e.seq)
	}
	return `seq IN (` + strings.Join(numbers, ",") + `)`
}
