package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"testing"

	"github.com/keelwright/keelwright"
)

func TestAJoinedHandlerSavesItsTransactionsID(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		yard := w.start("yard", 1, record)
		billing := w.start("billing", 2, func(ctx context.Context, db *sql.DB, order string) error {
			if err := record(ctx, db, order); err != nil {
				return err
			}
			return keelwright.OnPrepare(ctx, func(ctx context.Context, id keelwright.ID) error {
				switch order {
				case "refuse":
					return keelwright.Decline("not with this id")
				case "call":
					_ = yard.call(ctx, "too late")
				}
				_, err := db.ExecContext(ctx, `UPDATE orders SET text = text || '@' || $1 WHERE text = $2`, id.String(), "desk:"+order)
				return err
			})
		})
		book := func(order string) (keelwright.Result, error) {
			return w.client.Run(w.Context(), func(ctx context.Context) error {
				return errors.Join(billing.call(ctx, order), yard.call(ctx, order))
			}, keelwright.ReadYourWrites())
		}
		id := must(book("tea")).ID
		_, err := book("refuse")
		w.wantError(err, keelwright.ErrAborted, "not with this id")
		_, err = book("call")
		w.wantError(err, keelwright.ErrAborted, "")
		w.want(billing, "desk:tea@"+id.String())
		if err := billing.call(keelwright.Outside(w.Context()), "plain"); err != nil {
			w.Errorf("a request with no transaction ended with %v", err)
		}
		w.want(yard, "desk:tea")
		w.wantError(keelwright.OnPrepare(w.Context(), func(context.Context, keelwright.ID) error { return nil }), keelwright.ErrInvalid, "joined handler")
	})
}
