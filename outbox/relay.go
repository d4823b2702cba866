package outbox

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"
)

const (
	batchSize    = 256
	pollInterval = 20 * time.Millisecond
	retryPause   = 500 * time.Millisecond
	callLimit    = 10 * time.Second // for each call of the database or the broker

	// The lease only saves repeats. Two relays at once would lose nothing, and would first send each
	// key's events in order, since both read in order and delete only what the broker has.
	leaseLength  = 2 * time.Second
	leaseRenewal = leaseLength / 4
)

// A Publisher sends an event, and returns nil only once the broker has stored it. It is called
// concurrently, but for one event of a topic and key at a time.
type Publisher func(ctx context.Context, e Event) error

// Relay publishes committed events until ctx ends. It logs failures to [slog.Default] and tries
// again, for as long as it takes. Run it in every replica: one works at a time, and another takes
// over about two seconds after that one stops.
func (o *Outbox) Relay(ctx context.Context, publish Publisher) {
	r := relay{Outbox: o, publish: publish, name: rand.Text()}
	for {
		pause, err := r.step(ctx)
		if err != nil && ctx.Err() == nil {
			slog.WarnContext(ctx, "the outbox's relay has failed; its events are kept, and it will try again", "err", err)
			pause = retryPause
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

type relay struct {
	*Outbox
	publish Publisher
	name    string
	renewed time.Time
}

type row struct {
	Event
	seq  int64
	sent bool
}

// step relays one batch, and returns how long to wait before the next.
func (r *relay) step(ctx context.Context) (pause time.Duration, err error) {
	if held, err := r.holdLease(ctx); !held {
		return leaseRenewal, err
	}
	batch, err := r.read(ctx)
	if err != nil || len(batch) == 0 {
		return pollInterval, err
	}
	err = r.send(ctx, batch)
	return 0, errors.Join(err, r.forget(ctx, batch))
}

func (r *relay) holdLease(ctx context.Context) (held bool, err error) {
	if time.Since(r.renewed) < leaseRenewal {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	result, err := r.db.ExecContext(ctx, r.lease, r.name, leaseLength.Microseconds(), r.name)
	if err != nil {
		return false, err
	}
	if n, err := result.RowsAffected(); n == 0 {
		return false, err
	}
	r.renewed = time.Now()
	return true, nil
}

// read starts from the beginning every time. Transactions commit in another order than they take
// their numbers in, so a cursor would skip events.
func (r *relay) read(ctx context.Context) (batch []*row, err error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	err = r.readCommitted(ctx, func(tx *sql.Tx) error {
		rows, err := tx.QueryContext(ctx, fmt.Sprint(`SELECT seq, id, topic, event_key, payload FROM keelwright_outbox ORDER BY seq LIMIT `, batchSize))
		if err != nil {
			return err
		}
		defer rows.Close()
		for rows.Next() {
			e := new(row)
			if err := rows.Scan(&e.seq, &e.ID, &e.Topic, &e.Key, &e.Payload); err != nil {
				return err
			}
			batch = append(batch, e)
		}
		return rows.Err()
	})
	return batch, err
}

// send publishes each key's events one after another, and stops at the first of them that fails.
func (r *relay) send(ctx context.Context, batch []*row) error {
	type order struct{ topic, key, id string }
	queues := map[order][]*row{}
	for _, e := range batch {
		o := order{topic: e.Topic, key: e.Key}
		if e.Key == "" {
			o.id = e.ID
		}
		queues[o] = append(queues[o], e)
	}
	var senders sync.WaitGroup
	var first sync.Once
	var failure error
	for _, queue := range queues {
		senders.Go(func() {
			for _, e := range queue {
				ctx, cancel := context.WithTimeout(ctx, callLimit)
				err := r.publish(ctx, e.Event)
				cancel()
				if e.sent = err == nil; !e.sent {
					first.Do(func() { failure = fmt.Errorf("publishing event %s to %s: %w", e.ID, e.Topic, err) })
					return
				}
			}
		})
	}
	senders.Wait()
	return failure
}

// forget deletes what was sent. It names the ids too, since a database that has failed over may
// give a number out again.
func (r *relay) forget(ctx context.Context, batch []*row) error {
	var numbers, ids []string
	var args []any
	for _, e := range batch {
		if e.sent {
			numbers, args = append(numbers, fmt.Sprint(e.seq)), append(args, e.ID)
			ids = append(ids, r.placeholder(len(args)))
		}
	}
	if len(args) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	return r.readCommitted(ctx, func(tx *sql.Tx) error {
		_, err := tx.ExecContext(ctx, fmt.Sprintf(`%s WHERE seq IN (%s) AND id IN (%s)`, r.delete, strings.Join(numbers, ","), strings.Join(ids, ",")), args...)
		return err
	})
}

// readCommitted does not trust the connection's own level. In MariaDB a lower one would show events
// that may yet be rolled back, and a higher one would lock the gaps in which new events go.
func (r *relay) readCommitted(ctx context.Context, do func(*sql.Tx) error) error {
	tx, err := r.db.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelReadCommitted})
	if err != nil {
		return err
	}
	if err := do(tx); err != nil {
		_ = tx.Rollback() // the first error says more
		return err
	}
	return tx.Commit()
}
