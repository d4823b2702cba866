package main

import (
	"context"
	"errors"
	"log"
	"sync"
	"time"
)

type payment struct {
	ref, request, outcome string
	price                 int64
}

// open records a payment before the processor hears of it, so that no crash can leave an authorization that nobody knows of.
func (c checkout) open(ctx context.Context, o order) (payment, error) {
	if _, err := c.db.ExecContext(ctx, `INSERT INTO payments (ref, request) VALUES ($1, $2) ON CONFLICT DO NOTHING`, o.ref, o.String()); err != nil {
		return payment{}, err
	}
	return c.find(ctx, o.ref)
}

func (c checkout) find(ctx context.Context, ref string) (payment, error) {
	p := payment{ref: ref}
	err := c.db.QueryRowContext(ctx, `SELECT request, outcome, price FROM payments WHERE ref = $1`, ref).Scan(&p.request, &p.outcome, &p.price)
	return p, err
}

// decide gives a payment its outcome, and fails if it has one. A booking keeps the row locked until its own outcome
// is known, also through a crash. So no payment is voided whose booking may yet commit, and no order is booked twice.
func (c checkout) decide(ctx context.Context, ref, outcome string, price int64) error {
	return c.db.QueryRowContext(ctx, `UPDATE payments SET outcome = $2, price = $3 WHERE ref = $1 AND outcome = 'open' RETURNING ref`,
		ref, outcome, price).Scan(&ref)
}

// settleForever tells the processor every outcome, until it has confirmed it. Each replica runs this.
func (c checkout) settleForever(ctx context.Context, abandonAfter time.Duration) {
	var underWay sync.Map
	for range time.Tick(200 * time.Millisecond) {
		due, err := c.due(ctx, abandonAfter)
		if err != nil {
			log.Print("looking for payments to settle: ", err)
		}
		for _, p := range due {
			if _, begun := underWay.LoadOrStore(p.ref, true); !begun {
				go func() {
					defer underWay.Delete(p.ref)
					c.settle(ctx, p)
				}()
			}
		}
	}
}

// due voids the payments that were left open for too long, and returns some that are decided and not settled.
// Those that keep failing come last, or they would hold up all the others.
func (c checkout) due(ctx context.Context, abandonAfter time.Duration) (due []payment, err error) {
	_, err = c.db.ExecContext(ctx, `UPDATE payments SET outcome = 'void' WHERE ref IN (SELECT ref FROM payments
		WHERE NOT settled AND outcome = 'open' AND begun_at < now() - make_interval(secs => $1) FOR UPDATE SKIP LOCKED)`, abandonAfter.Seconds())
	if err != nil {
		return nil, err
	}
	rows, err := c.db.QueryContext(ctx, `SELECT ref, outcome, price FROM payments WHERE NOT settled AND outcome <> 'open' ORDER BY failures, begun_at LIMIT 100`)
	if err != nil {
		return nil, err
	}
	for rows.Next() {
		var p payment
		if err := rows.Scan(&p.ref, &p.outcome, &p.price); err != nil {
			return nil, errors.Join(err, rows.Close())
		}
		due = append(due, p)
	}
	return due, rows.Err()
}

func (c checkout) settle(ctx context.Context, p payment) {
	err := callProcessor(ctx, p.outcome, p.ref, "", p.price)
	if err == nil {
		_, err = c.db.ExecContext(ctx, `UPDATE payments SET settled = true WHERE ref = $1`, p.ref)
	}
	if err != nil {
		_, uncounted := c.db.ExecContext(ctx, `UPDATE payments SET failures = failures + 1 WHERE ref = $1`, p.ref)
		log.Printf("could not %s %s, and will try again: %v", p.outcome, p.ref, errors.Join(err, uncounted))
	}
}
