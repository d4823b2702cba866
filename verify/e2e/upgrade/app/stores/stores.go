// Package stores opens each kind of store with a handler of orders, in any build since 42e4503.
package stores

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
)

// A Store is of any of the kinds.
type Store interface {
	keelwright.Store
	Close() error
}

// A Report is told the token of each part that is prepared.
type Report func(req keelwright.Request, token []byte) error

// Open opens a store whose kind is one of [order.Services], but not the agent's.
func Open(ctx context.Context, kind, place string, report Report) (Store, error) {
	switch kind {
	case "embedded":
		return embedded.Open(place, func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
			return report.Handle(req, func(ref, token string) error {
				tx.Record([]byte(ref + " " + token))
				return errors.Join(tx.Put(ref, []byte(token)), tx.Add("orders", 1))
			})
		})
	case "postgres":
		return postgres.Open(ctx, place, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			return report.Handle(req, func(ref, token string) error {
				_, err := tx.Exec(ctx, `INSERT INTO orders VALUES ($1, $2)`, ref, token)
				return err
			})
		})
	case "mariadb":
		return mysql.Open(ctx, place, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
			return report.Handle(req, func(ref, token string) error {
				_, err := tx.ExecContext(ctx, `INSERT INTO orders VALUES (?, ?)`, ref, token)
				return err
			})
		})
	}
	return openReserve(ctx, place, report)
}

// Handle makes up a new token each time, so that a part which is applied twice, or prepared again, shows.
func (report Report) Handle(req keelwright.Request, add func(ref, token string) error) error {
	var o order.Order
	if err := json.Unmarshal(req.Payload, &o); err != nil {
		return err
	}
	if o.DeclinedBy == req.Service {
		if o.Stalls { // so that the others have parts to hold
			time.Sleep(200 * time.Millisecond)
		}
		return keelwright.Decline("as the order asks")
	}
	token := rand.Text()
	if err := add(o.Ref, token); err != nil {
		return err
	}
	return report(req, []byte(token))
}
