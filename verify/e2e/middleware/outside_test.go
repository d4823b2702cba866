package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/embedded"
)

type txKey struct{}

// The service opens one database transaction for each call, in an interceptor, with the request's context.
func TestWhatAGRPCServicesOwnInterceptorWritesAbortsWithTheTransaction(t *testing.T) {
	for name, option := range map[string]func(grpc.UnaryServerInterceptor) grpc.ServerOption{
		"UnaryInterceptor":      grpc.UnaryInterceptor,
		"ChainUnaryInterceptor": func(i grpc.UnaryServerInterceptor) grpc.ServerOption { return grpc.ChainUnaryInterceptor(i) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, grpcProtocol("unary", false))
			db, participant := w.open("billing")
			inTransaction := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
				tx, err := db.BeginTx(ctx, nil)
				if err != nil {
					return nil, err
				}
				defer tx.Rollback()
				reply, err := next(context.WithValue(ctx, txKey{}, tx), request)
				if err != nil {
					return nil, err
				}
				return reply, tx.Commit()
			}
			billing := w.dial(t, "billing", serveGRPC(t, participant, func(ctx context.Context, order string) error {
				_, err := ctx.Value(txKey{}).(*sql.Tx).Exec(`INSERT INTO orders (text) VALUES ($1)`, order) // as in examples/booking
				return err
			}, option(inTransaction)))
			err := w.run(func(ctx context.Context) error { return errors.Join(billing(ctx, "tea"), errChangedMind) })
			if n := countOrders(db); n != 0 {
				t.Errorf("billing has %d charges, and Run said: %v", n, err)
			}
			err = w.run(func(ctx context.Context) error { return billing(ctx, "tea") })
			if name == "UnaryInterceptor" { // which gRPC runs before any other
				w.wantError(err, keelwright.ErrAborted, "use grpc.ChainUnaryInterceptor")
				w.want(&service{db: db}, "")
			} else {
				check(err)
				w.want(&service{db: db}, "tea")
			}
		})
	}
}

// The vessel's handler takes a yard's slot through Keelwright, with the request's context. A Run there is refused.
func TestWhatAJoinedHandlerCommitsThroughAClientAbortsWithTheTransaction(t *testing.T) {
	ops := []keelwright.Op{{Service: "yard"}}
	for name, take := range map[string]func(context.Context, *keelwright.Client) error{
		"control, Run": func(ctx context.Context, c *keelwright.Client) error {
			_, err := c.Run(ctx, func(ctx context.Context) error { _, err := keelwright.Step(ctx, "yard", nil); return err }, keelwright.ReadYourWrites())
			return err
		},
		"Exec": func(ctx context.Context, c *keelwright.Client) error {
			_, err := c.Exec(ctx, ops, keelwright.ReadYourWrites())
			return err
		},
		"Commit": func(ctx context.Context, c *keelwright.Client) error {
			id, err := c.Commit(ctx, ops...)
			if err == nil {
				_, err = c.Await(ctx, id, "yard")
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			yard := must(embedded.Open(t.TempDir(), func(_ context.Context, tx *embedded.Tx, _ keelwright.Request) error { return tx.Add("taken", 1) }))
			t.Cleanup(func() { check(yard.Close()) })
			w.cluster.Serve(yard, "yard")
			own := w.cluster.Client()
			vessel := w.start("vessel", 1, func(ctx context.Context, _ *sql.DB, _ string) error { return take(ctx, own) })
			err := w.run(func(ctx context.Context) error { return errors.Join(vessel.call(ctx, "tea"), errChangedMind) })
			if n := must(yard.Count("yard", "taken")); n != 0 {
				t.Errorf("the yard has given out %d slots, and Run said: %v", n, err)
			}
		})
	}
}

// The service opens one database transaction for each request, in middleware. In front of Keelwright's, that is a plain one.
func TestWhatAnHTTPServicesOwnMiddlewareWritesAbortsWithTheTransaction(t *testing.T) {
	for _, place := range []string{"control, behind", "in front"} {
		t.Run(place, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			inTransaction := func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					tx := must(db.BeginTx(r.Context(), nil))
					next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), txKey{}, tx)))
					check(tx.Commit())
				})
			}
			routes := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				must(r.Context().Value(txKey{}).(*sql.Tx).Exec(`INSERT INTO orders (text) VALUES ('tea')`))
			})
			h := kwhttp.Handler(participant, inTransaction(routes))
			if place == "in front" {
				h = inTransaction(kwhttp.Handler(participant, routes))
			}
			server := httptest.NewServer(h)
			defer server.Close()
			billing := w.dial(t, "billing", server.Listener.Addr().String())
			err := w.run(func(ctx context.Context) error { return errors.Join(billing(ctx, "tea"), errChangedMind) })
			if n := countOrders(db); n != 0 {
				t.Errorf("billing has %d charges, and Run said: %v", n, err)
			}
			check(billing(t.Context(), "tea")) // outside a transaction, either order will do
		})
	}
}

// A store's own handler uses its context for more than the transaction that it is given, and then says no.
func TestWhatAStoresHandlerDoesWithItsContextAbortsWithTheTransaction(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		billing := w.start("billing", 1, record)
		yard := must(embedded.Open(w.TempDir(), func(ctx context.Context, _ *embedded.Tx, req keelwright.Request) error {
			if string(req.Payload) == "call" {
				_ = billing.call(ctx, "called")
			} else {
				_ = record(ctx, billing.db, "written")
			}
			return keelwright.Decline("full")
		}))
		w.Cleanup(func() { check(yard.Close()) })
		w.cluster.Serve(yard, "yard")
		for _, payload := range []string{"call", "write"} {
			ops := []keelwright.Op{{Service: "yard", Payload: []byte(payload)}}
			_, err := w.client.Commit(w.Context(), ops...)
			w.wantError(err, keelwright.ErrAborted, "")
			_, err = w.client.Exec(w.Context(), ops)
			w.wantError(err, keelwright.ErrAborted, "")
		}
		w.want(billing, "")
	})
}
