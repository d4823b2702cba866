package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"io"
	"net/http"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// A function opens an account and then uses it. A handler that finds no account declines or fails, and so does one that is asked to.
// The first call's replica goes between the two, in the first try. In the control it stays, and the handler's no is its own.
func TestANoFromAHandlerThatLackedTheTrysWorkIsTriedAgain(t *testing.T) {
	t.Parallel()
	for name, no := range map[string]error{"decline": keelwright.Decline("no such account"), "error": errors.New("no such account")} {
		for _, way := range []string{"directly", "through another service", "control"} {
			t.Run(name+"/"+way, func(t *testing.T) {
				t.Parallel()
				overHTTP, overGRPC := httpProtocol, grpcProtocol("unary", false)
				overHTTP.listen, overGRPC.listen = listenAndUndo, listenAndUndoByGRPC
				for _, p := range []protocol{overHTTP, overGRPC} {
					t.Run(p.name, func(t *testing.T) { loseWork(newWorld(t, p), no, way) })
				}
			})
		}
	}
}

func loseWork(w *world, no error, way string) {
	yard := w.start("yard", 2, func(ctx context.Context, db *sql.DB, order string) error {
		var accounts int
		if err := db.QueryRowContext(ctx, `SELECT count(*) FROM orders`).Scan(&accounts); err != nil {
			return err
		} else if order == "use" && (accounts == 0 || way == "control") {
			return no
		}
		return record(ctx, db, order)
	})
	doomed, survivor := w.dial(w.T, "yard", yard.addresses[1]), w.dial(w.T, "yard", yard.addresses[0])
	use := survivor
	if way == "through another service" {
		use = w.start("gate", 1, func(ctx context.Context, _ *sql.DB, order string) error { return survivor(ctx, order) }).call
	}
	gone := way == "control"
	err := w.run(func(ctx context.Context) error {
		open := survivor
		if !gone {
			open = doomed
		}
		if err := open(ctx, "open"); err != nil {
			return err
		}
		if !gone {
			gone = true
			yard.replica.Close()
		}
		return use(ctx, "use")
	})
	if aborted, ok := errors.AsType[*keelwright.AbortedError](err); way == "control" && (!ok || aborted.Cause == keelwright.CauseConflict) {
		w.Fatalf("the handler's own no gave %v", err)
	} else if way != "control" && err != nil {
		w.Fatalf("Run gave the word of a handler that lacked the try's own write: %v", err)
	}
}

// listenAndUndo gives Keelwright the handler's error, where the usual protocols keep its work and only answer with a status.
func listenAndUndo(t *testing.T, service *keelwright.Service, handle func(context.Context, string) error, _ func(string)) string {
	server := serveHTTP(service, func(w http.ResponseWriter, r *http.Request) {
		err := kwhttp.Join(r, func(ctx context.Context) error { return handle(ctx, string(must(io.ReadAll(r.Body)))) })
		if errors.Is(err, keelwright.ErrDeclined) {
			http.Error(w, err.Error(), http.StatusConflict)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

type undoingHealth struct{ health }

func (h undoingHealth) Check(ctx context.Context, r *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	return new(grpc_health_v1.HealthCheckResponse), h.handle(ctx, r.Service)
}

func listenAndUndoByGRPC(t *testing.T, service *keelwright.Service, handle func(context.Context, string) error, _ func(string)) string {
	server, listener := grpc.NewServer(kwgrpc.ServerOptions(service)...), listen()
	grpc_health_v1.RegisterHealthServer(server, undoingHealth{health{handle: handle}})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}
