package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/embedded"
	"github.com/keelwright/keelwright/store/mysql"
	"github.com/keelwright/keelwright/store/postgres"
)

type txKey struct{}

// The service opens one database transaction for each call, in an interceptor, with the request's context.
func TestAGRPCServicesOwnInterceptorWritesNothingByAccident(t *testing.T) {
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
			w.wantError(err, nil, "an interceptor's context is outside")
			w.want(&service{db: db}, "")
			check(billing(outside, "plain"))
			w.want(&service{db: db}, "plain")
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

// The service opens one database transaction for each request, in middleware. It may add that after Keelwright's.
func TestAnHTTPServicesOwnMiddlewareWritesNothingByAccident(t *testing.T) {
	for _, place := range []string{"control, behind", "in front", "in front of a timeout", "in front, with a timeout of its own", "both timeouts"} {
		t.Run(place, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			inTransaction := func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					ctx, cancel := r.Context(), func() {}
					if place == "in front, with a timeout of its own" || place == "both timeouts" {
						ctx, cancel = context.WithTimeout(ctx, time.Minute)
					}
					defer cancel()
					tx, err := db.BeginTx(ctx, nil)
					if err != nil {
						http.Error(w, "no database", http.StatusServiceUnavailable)
						return
					}
					next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), txKey{}, tx)))
					check(tx.Commit())
				})
			}
			routes := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				must(r.Context().Value(txKey{}).(*sql.Tx).Exec(`INSERT INTO orders (text) VALUES ('tea')`))
			})
			server := httptest.NewUnstartedServer(routes)
			switch s := server.Config; place {
			case "control, behind":
				s.Handler = inTransaction(routes)
				kwhttp.Install(s, participant)
			case "in front of a timeout", "both timeouts":
				s.Handler = inTransaction(http.TimeoutHandler(kwhttp.Install(s, participant).Handler, time.Minute, ""))
			default:
				s.Handler = inTransaction(kwhttp.Install(s, participant).Handler)
			}
			server.Start()
			defer server.Close()
			billing := w.dial(t, "billing", server.Listener.Addr().String())
			err := w.run(func(ctx context.Context) error { return errors.Join(billing(ctx, "tea"), errChangedMind) })
			if n := countOrders(db); n != 0 {
				t.Errorf("billing has %d charges, and Run said: %v", n, err)
			}
			check(billing(outside, "tea")) // outside a transaction, either order will do
			w.wantError(w.run(func(ctx context.Context) error { _ = billing(ctx, "tea"); return nil }), nil, "in middleware, pass keelwright.Outside")
			if n := countOrders(db); n != 1 {
				t.Errorf("billing has %d charges, want 1", n)
			}
		})
	}
}

// Requests share their server's context, and in HTTP/2 their connection's. Neither makes their transactions the same.
func TestAnotherRequestsDatabaseTransactionKeepsNobodyFromJoining(t *testing.T) {
	w := newWorld(t, httpProtocol)
	db, participant := w.open("billing")
	begun := make(chan struct{})
	server := httptest.NewUnstartedServer(joined(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			check(record(r.Context(), db, "tea"))
			return
		}
		defer must(db.BeginTx(r.Context(), nil)).Rollback()
		close(begun)
		<-r.Context().Done()
	}))
	ctx, cancel := context.WithCancel(outside)
	server.EnableHTTP2, server.Config.BaseContext = true, func(net.Listener) context.Context { return ctx }
	kwhttp.Install(server.Config, participant)
	server.StartTLS()
	defer server.Close()
	defer cancel()
	defer must(db.BeginTx(ctx, nil)).Rollback()
	billing := &http.Client{Transport: kwhttp.Transport("billing", server.Client().Transport)}
	go post(billing, must(http.NewRequestWithContext(ctx, "GET", server.URL, nil)))
	<-begun
	check(w.run(func(ctx context.Context) error {
		return post(billing, must(http.NewRequestWithContext(ctx, "POST", server.URL, nil)))
	}))
	w.want(&service{db: db}, "desk:tea")
}

// The service counts each request against a quota, in middleware, with the request's context.
func TestAStatementOfAnHTTPServicesOwnMiddlewareAbortsWithTheTransaction(t *testing.T) {
	for _, place := range []string{"control, behind", "in front", "in front, with a BaseContext", "in front, with a ConnContext", "in place of the routes"} {
		t.Run(place, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			counted := func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					_ = record(r.Context(), db, "request")
					next.ServeHTTP(w, r)
				})
			}
			server := httptest.NewUnstartedServer(http.NotFoundHandler())
			s := server.Config
			if place == "control, behind" {
				s.Handler = counted(s.Handler)
				kwhttp.Install(s, participant)
			} else {
				s.Handler = counted(kwhttp.Install(s, participant).Handler)
			}
			switch place {
			case "in front, with a BaseContext":
				s.BaseContext = func(net.Listener) context.Context { return t.Context() }
			case "in front, with a ConnContext":
				s.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return ctx }
			case "in place of the routes":
				s.Handler = counted(http.NotFoundHandler())
			}
			server.Start()
			defer server.Close()
			billing := w.dial(t, "billing", server.Listener.Addr().String())
			w.wantError(w.run(func(ctx context.Context) error { return errors.Join(billing(ctx, "tea"), errChangedMind) }), errChangedMind, "")
			w.want(&service{db: db}, "")
		})
	}
}

// Package h2c takes a connection over, and then hands its requests straight to the routes.
func TestNoRequestGoesRoundKeelwrightInHTTP2(t *testing.T) {
	w := newWorld(t, httpProtocol)
	_, participant := w.open("billing")
	server := serveHTTP(participant, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == "PRI" || r.Header.Get("Upgrade") != "" {
			t.Errorf("the handler was offered the connection, by %s %v", r.Method, r.Header)
		}
	})
	defer server.Close()
	for _, request := range []string{"PRI * HTTP/2.0\r\n\r\n", "GET / HTTP/1.1\r\nHost: billing\r\nUpgrade: h2c\r\n\r\n"} {
		conn := must(net.Dial("tcp", server.Listener.Addr().String()))
		must(conn.Write([]byte(request)))
		must(conn.Read(make([]byte, 1)))
		conn.Close()
	}
}

func TestOneHTTPServerJoinsEachOfItsServices(t *testing.T) {
	w := newWorld(t, httpProtocol)
	_, yard := w.open("yard")
	db, billing := w.open("billing")
	server := httptest.NewUnstartedServer(joined(func(_ http.ResponseWriter, r *http.Request) { check(record(r.Context(), db, "tea")) }))
	kwhttp.Install(server.Config, yard, billing)
	server.Start()
	defer server.Close()
	call := w.dial(t, "billing", server.Listener.Addr().String())
	check(w.run(func(ctx context.Context) error { return call(ctx, "") }))
	w.want(&service{db: db}, "desk:tea")
}

func TestAnHTTPServerJoinsAServiceThatIsInstalledAfterAnother(t *testing.T) {
	w := newWorld(t, httpProtocol)
	_, yard := w.open("yard")
	db, billing := w.open("billing")
	server := httptest.NewUnstartedServer(joined(func(_ http.ResponseWriter, r *http.Request) { check(record(r.Context(), db, "tea")) }))
	kwhttp.Install(server.Config, yard)
	server.Config.Handler = http.MaxBytesHandler(server.Config.Handler, 1<<20)
	kwhttp.Install(server.Config, billing)
	server.Start()
	defer server.Close()
	call := w.dial(t, "billing", server.Listener.Addr().String())
	if err := w.run(func(ctx context.Context) error { return call(ctx, "") }); err != nil {
		t.Fatal(err)
	}
	w.want(&service{db: db}, "desk:tea")
}

// A store's own handler may read through OpenDB with its context. Here what it selects is a function that writes.
func TestWhatAStoresHandlerSelectsWithItsContextWritesNothing(t *testing.T) {
	mariaDB := must(localdb.New(localdb.MariaDB))
	t.Cleanup(func() { check(mariaDB.CloseOrKeep(t.Failed())) })
	for _, c := range []struct {
		name                  string
		server                *localdb.Server
		open                  func(context.Context, string, ...keelwright.Option) (*sql.DB, *keelwright.Service, error)
		function, placeholder string
	}{
		{"MariaDB", mariaDB, mysql.OpenDB, `BEGIN INSERT INTO orders VALUES (n); RETURN n; END`, "?"},
		{"PostgreSQL", database, postgres.OpenDB, `LANGUAGE sql AS 'INSERT INTO orders VALUES (n) RETURNING n'`, "$1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			w, schema := newWorld(t, httpProtocol), fmt.Sprint("test", schemas.Add(1))
			check(c.server.Create(schema))
			db, _, err := c.open(t.Context(), c.server.DSN(schema), keelwright.WithProfile(must(os.ReadFile(w.cluster.ServiceProfile("billing")))))
			check(err)
			defer db.Close()
			db.SetMaxOpenConns(1)
			must(db.ExecContext(outside, `CREATE TABLE orders (n int)`))
			must(db.ExecContext(outside, `CREATE FUNCTION charge(n int) RETURNS int `+c.function))
			must(db.ExecContext(outside, `SELECT charge(7)`))
			yard := must(embedded.Open(t.TempDir(), func(ctx context.Context, _ *embedded.Tx, _ keelwright.Request) error {
				var n int
				_, _ = db.ExecContext(ctx, `SELECT charge(1)`)
				_ = db.QueryRowContext(ctx, `SELECT charge(`+c.placeholder+`)`, 2).Scan(&n)
				if err := db.QueryRowContext(ctx, `SELECT n FROM orders WHERE n = `+c.placeholder, 7).Scan(&n); err != nil {
					return err
				}
				return keelwright.Decline("it has read %d", n)
			}))
			defer yard.Close()
			defer w.cluster.Serve(yard, "yard")()
			_, err = w.client.Commit(t.Context(), keelwright.Op{Service: "yard"})
			w.wantError(err, keelwright.ErrAborted, "it has read 7")
			must(db.ExecContext(outside, `SELECT charge(8)`)) // the connection can write again
			if n := countOrders(db); n != 2 {
				t.Errorf("billing has %d charges of the transaction that aborted", n-2)
			}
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

// The handler detaches Run from its request, and then writes with the request's context by mistake.
func TestARequestsContextCommitsNothingInsideRunWhateverRunWasGiven(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		own := must(keelwright.Dial(w.Context(), w.cluster.ClientProfile("kiosk", "desk")))
		defer own.Close()
		desk := w.start("desk", 1, func(request context.Context, db *sql.DB, how string) error {
			given := map[string]context.Context{"bare": context.Background(), "outside": keelwright.Outside(request), "detached": context.WithoutCancel(request)}[how]
			_, err := own.Run(given, func(context.Context) error {
				return errors.Join(record(request, db, how), record(keelwright.Outside(request), db, "meant"), errChangedMind)
			})
			if !errors.Is(err, keelwright.ErrInvalid) {
				w.Errorf("with a context that is %s, Run = %v", how, err)
			}
			return nil
		})
		for _, how := range []string{"bare", "outside", "detached"} {
			check(desk.call(outside, how))
		}
		must(own.Run(outside, func(ctx context.Context) error { return record(ctx, desk.db, "background") }, keelwright.ReadYourWrites()))
		w.want(desk, ":meant :meant kiosk:background")
	})
}
