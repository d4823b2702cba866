package standbys

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/keelwright/keelwright/internal/standbywatch"
)

func init() { standbywatch.New = func() standbywatch.Watch { return new(watch) } }

// A watch is a [Set] for the outbox's relay, with the user and the settings of the relay's own pool.
type watch struct{ set *Set }

func (w *watch) Await(ctx context.Context, primary any) error {
	driven, ok := primary.(interface{ Conn() *pgx.Conn })
	if !ok {
		return standbywatch.ErrOtherDriver
	} else if w.set == nil {
		w.set = New(driven.Conn().Config())
	}
	err := w.set.Await(ctx, "", func(ctx context.Context, use func(context.Context, *pgconn.PgConn) error) error {
		return use(ctx, driven.Conn().PgConn())
	})
	if err != nil { // the pool may have a newer password by the next time
		w.Close()
	}
	return err
}

func (w *watch) Close() {
	if w.set != nil {
		w.set.Close()
		w.set = nil
	}
}
