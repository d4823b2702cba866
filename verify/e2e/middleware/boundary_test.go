package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// Each handler ignores every error, and so does its caller. Either all of the work commits or none, and a mistake says what to change.
func TestNoMistakeInAnHTTPHandlerCommitsHalf(t *testing.T) {
	write := func(db *sql.DB, text string) func(context.Context) error {
		return func(ctx context.Context) error { _ = record(ctx, db, text); return nil }
	}
	for name, c := range map[string]struct {
		handle      func(http.ResponseWriter, *http.Request, *sql.DB)
		why, orders string
	}{
		"control": {orders: "desk:a", handle: func(_ http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = kwhttp.Join(r, write(db, "a"))
		}},
		"control, middleware says that it is outside": {orders: "desk:log desk:a", handle: func(_ http.ResponseWriter, r *http.Request, db *sql.DB) {
			check(record(keelwright.Outside(r.Context()), db, "log"))
			_ = kwhttp.Join(r, write(db, "a"))
		}},
		"control, it may do nothing": {handle: func(_ http.ResponseWriter, r *http.Request, _ *sql.DB) {
			_ = kwhttp.Join(r, func(ctx context.Context) error { keelwright.MayDoNothing(ctx); return nil })
		}},
		"control, it finds nothing": {handle: func(w http.ResponseWriter, r *http.Request, _ *sql.DB) {
			_ = kwhttp.Join(r, func(context.Context) error { http.NotFound(w, r); return nil })
		}},
		"control, it declines": {handle: func(w http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = kwhttp.Join(r, func(ctx context.Context) error { check(record(ctx, db, "a")); return keelwright.Decline("full") })
			w.WriteHeader(http.StatusConflict)
		}},
		"it declines after it has begun to answer": {why: "full (to let the caller go on", handle: func(w http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = kwhttp.Join(r, func(ctx context.Context) error { w.WriteHeader(http.StatusCreated); return keelwright.Decline("full") })
			w.WriteHeader(http.StatusConflict)
		}},
		"it declines with a server error": {why: "full (to let the caller go on", handle: func(w http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = kwhttp.Join(r, func(ctx context.Context) error { return keelwright.Decline("full") })
			w.WriteHeader(http.StatusInternalServerError)
		}},
		"no Join, as an earlier program has": {why: "inside kwhttp.Join", handle: func(_ http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = record(r.Context(), db, "a")
		}},
		"no Join, and no statement": {why: "inside kwhttp.Join", handle: func(http.ResponseWriter, *http.Request, *sql.DB) {}},
		"the request's context inside Join": {why: "with the context that it gives", handle: func(_ http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = kwhttp.Join(r, func(ctx context.Context) error { _ = record(r.Context(), db, "b"); return record(ctx, db, "a") })
		}},
		"the request's context after Join": {why: "with the context that it gives", handle: func(_ http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = kwhttp.Join(r, write(db, "a"))
			_ = record(r.Context(), db, "b")
		}},
		"no context": {why: "keelwright.MayDoNothing", handle: func(_ http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = kwhttp.Join(r, func(context.Context) error { _, _ = db.Exec(`INSERT INTO orders (text) VALUES ('a')`); return nil })
		}},
		"a Commit after Join": {why: "still open", handle: func(_ http.ResponseWriter, r *http.Request, db *sql.DB) {
			var tx *sql.Tx
			_ = kwhttp.Join(r, func(ctx context.Context) error {
				tx = must(db.BeginTx(ctx, nil))
				_, err := tx.Exec(`INSERT INTO orders (text) VALUES ('a')`)
				return err
			})
			_ = tx.Commit()
		}},
		"a second Join": {why: "can join once", handle: func(_ http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = kwhttp.Join(r, write(db, "a"))
			_ = kwhttp.Join(r, write(db, "b"))
		}},
		"an error, answered with 400": {why: "half done", handle: func(w http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = kwhttp.Join(r, func(ctx context.Context) error { check(record(ctx, db, "a")); return errors.New("half done") })
			w.WriteHeader(http.StatusBadRequest)
		}},
		"middleware replaces the context": {why: "inside kwhttp.Join", handle: func(_ http.ResponseWriter, r *http.Request, db *sql.DB) {
			_ = kwhttp.Join(r.WithContext(context.Background()), write(db, "a"))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			server := serveHTTP(participant, func(w http.ResponseWriter, r *http.Request) { c.handle(w, r, db) })
			defer server.Close()
			billing := w.dial(t, "billing", server.Listener.Addr().String())
			if err := w.run(func(ctx context.Context) error { _ = billing(ctx, ""); return nil }); c.why == "" {
				check(err)
			} else {
				w.wantError(err, keelwright.ErrAborted, c.why)
			}
			w.want(&service{db: db}, c.orders)
		})
	}
}

func TestACallWhoseBodyCannotBeReadAbortsTheTry(t *testing.T) {
	w := newWorld(t, httpProtocol)
	billing, yard := w.start("billing", 1, record), w.start("yard", 1, record)
	w.wantError(w.run(func(ctx context.Context) error {
		_ = post(kwhttp.Client("billing"), must(http.NewRequestWithContext(ctx, "POST", "http://"+billing.addresses[0], iotest.ErrReader(errors.New("gone")))))
		return yard.call(ctx, "a")
	}), keelwright.ErrAborted, "gone")
	w.want(yard, "")
}

func TestTheContextOfJoinEndsWithItsFunction(t *testing.T) {
	w := newWorld(t, httpProtocol)
	db, participant := w.open("billing")
	yard := w.start("yard", 1, record)
	server := serveHTTP(participant, func(_ http.ResponseWriter, r *http.Request) {
		var kept context.Context
		check(kwhttp.Join(r, func(ctx context.Context) error { kept = context.WithoutCancel(ctx); return record(ctx, db, "a") }))
		if record(kept, db, "late") == nil || yard.call(kept, "late") == nil {
			t.Error("a statement or a call has joined after the function had returned")
		}
	})
	defer server.Close()
	billing := w.dial(t, "billing", server.Listener.Addr().String())
	check(w.run(func(ctx context.Context) error { return billing(ctx, "") }))
	w.want(&service{db: db}, "desk:a")
	w.want(yard, "")
}

func TestAServerWithNoMiddlewareWritesNothing(t *testing.T) {
	w := newWorld(t, httpProtocol)
	db, _ := w.open("billing")
	server := httptest.NewServer(joined(func(_ http.ResponseWriter, r *http.Request) { _ = record(r.Context(), db, "a") }))
	defer server.Close()
	billing := w.dial(t, "billing", server.Listener.Addr().String())
	w.wantError(w.run(func(ctx context.Context) error { return billing(ctx, "") }), keelwright.ErrEscaped, "give it Keelwright's middleware")
	w.want(&service{db: db}, "")
}

// The function of Run uses some other context than its own, for its database and for a call.
func TestACallerIsNeverOutsideByAccident(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		billing := w.start("billing", 1, record)
		desk := w.start("desk", 1, func(request context.Context, db *sql.DB, _ string) error {
			_, err := w.client.Run(request, func(context.Context) error {
				for ctx, why := range map[context.Context]string{request: "in the middle of Run", context.Background(): "keelwright.Outside"} {
					w.wantError(record(ctx, db, "a"), keelwright.ErrInvalid, why)
					w.wantError(billing.call(ctx, "a"), keelwright.ErrInvalid, why)
				}
				return billing.call(keelwright.Outside(request), "meant")
			})
			w.wantError(err, keelwright.ErrAborted, "in the middle of Run")
			return record(request, db, "after")
		})
		check(desk.call(outside, ""))
		w.want(desk, ":after")
		w.want(billing, ":meant")
	})
}

type answering struct {
	grpc_health_v1.UnimplementedHealthServer
	db *sql.DB
}

func (a answering) Check(ctx context.Context, r *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	err := status.Error(codes.NotFound, "no such customer")
	if r.Service != "early" {
		check(record(ctx, a.db, r.Service))
	}
	if r.Service == "meant" {
		err = kwgrpc.Answer(err)
	}
	return nil, err
}

// The caller takes NotFound for an answer, and goes on.
func TestAGRPCHandlersErrorKeepsItsWorkOnlyIfItIsAnAnswer(t *testing.T) {
	w := newWorld(t, grpcProtocol("unary", false))
	db, participant := w.open("billing")
	server, listener := grpc.NewServer(kwgrpc.ServerOptions(participant)...), listen()
	grpc_health_v1.RegisterHealthServer(server, answering{db: db})
	go server.Serve(listener)
	defer server.Stop()
	billing := w.dial(t, "billing", listener.Addr().String())
	order := func(what string) error {
		return w.run(func(ctx context.Context) error {
			if s := status.Convert(billing(ctx, what)); s.Code() != codes.NotFound || s.Message() != "no such customer" {
				t.Errorf("the caller was given %v", s)
			}
			return nil
		})
	}
	check(errors.Join(order("early"), order("meant")))
	w.wantError(order("half"), keelwright.ErrAborted, "kwgrpc.Answer")
	w.want(&service{db: db}, "desk:meant")
}
