package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
	"github.com/keelwright/keelwright/store/postgres/reserve"
	"github.com/keelwright/keelwright/verify/e2e/upgrade/app/order"
)

type store interface {
	keelwright.WorkStore
	Close() error
}

func serve(ctx context.Context, profile, kind, place string) error {
	s, err := open(ctx, kind, place)
	if err != nil {
		return err
	}
	var served keelwright.Store = s
	if dir := os.Getenv(order.StallVariable); dir != "" {
		served = stalling{s, dir}
	}
	return errors.Join(keelwright.Serve(ctx, profile, served), s.Close())
}

func open(ctx context.Context, kind, place string) (store, error) {
	switch kind {
	case "embedded":
		return embedded.Open(place, func(_ context.Context, tx *embedded.Tx, req keelwright.Request) error {
			return handle(req, func(ref, token string) error {
				tx.Record([]byte(ref + " " + token))
				return errors.Join(tx.Put(ref, []byte(token)), tx.Add("orders", 1))
			})
		})
	case "postgres":
		return postgres.Open(ctx, place, func(ctx context.Context, tx postgres.Tx, req keelwright.Request) error {
			return handle(req, func(ref, token string) error {
				_, err := tx.Exec(ctx, `INSERT INTO orders VALUES ($1, $2)`, ref, token)
				return err
			})
		})
	case "mariadb":
		return mysql.Open(ctx, place, func(ctx context.Context, tx mysql.Tx, req keelwright.Request) error {
			return handle(req, func(ref, token string) error {
				_, err := tx.ExecContext(ctx, `INSERT INTO orders VALUES (?, ?)`, ref, token)
				return err
			})
		})
	case "reserve":
		rows := &reserve.Rows{Table: "orders", Columns: []string{"ref", "token"}}
		stock := &reserve.Counter{Table: "stock", Column: "free", Key: []string{"id"}}
		return reserve.Open(ctx, place, func(_ context.Context, hold *reserve.Hold, req keelwright.Request) error {
			return handle(req, func(ref, token string) error {
				hold.Take(stock, 1, 1)
				hold.Insert(rows, ref, token)
				return nil
			})
		}, rows, stock)
	}
	return nil, fmt.Errorf("there is no store of the kind %q", kind)
}

// handle makes up a new token each time, so that a part which is applied twice, or prepared again, shows.
func handle(req keelwright.Request, add func(ref, token string) error) error {
	var o order.Order
	if err := json.Unmarshal(req.Payload, &o); err != nil {
		return err
	}
	if o.DeclinedBy == req.Service {
		return keelwright.Decline("as the order asks")
	}
	token := rand.Text()
	if err := add(o.Ref, token); err != nil {
		return err
	}
	return req.SetResult([]byte(token))
}

// stalling is a store that cannot apply the outcomes of the transactions that a directory lists.
type stalling struct {
	store
	dir string
}

func (s stalling) Commit(ctx context.Context, part keelwright.Part) error {
	return s.apply(ctx, part, s.store.Commit)
}

func (s stalling) Abort(ctx context.Context, part keelwright.Part) error {
	return s.apply(ctx, part, s.store.Abort)
}

func (s stalling) apply(ctx context.Context, part keelwright.Part, outcome func(context.Context, keelwright.Part) error) error {
	if _, err := os.Stat(filepath.Join(s.dir, part.Tx.String())); err == nil {
		return errors.New("this part is left for the next build")
	}
	return outcome(ctx, part)
}
