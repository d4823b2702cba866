package middleware_test

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// gRPC runs the interceptors of these two options outside every chained one, and so after the receipts are made.
func TestAnAnswerThatChangesAfterItsReceiptsAbortsTheTry(t *testing.T) {
	internal, full := status.Error(codes.Internal, "hidden"), status.Error(codes.FailedPrecondition, "full")
	for _, c := range []struct {
		name            string
		writes          bool
		handler, answer error
		commits         bool
	}{
		{"control, success", true, nil, nil, true},
		{"control, another refusal", true, errStatus, full, true},
		{"an answer becomes a server error", true, errStatus, internal, false},
		{"an answer becomes success", true, errStatus, nil, false},
		{"a refusal with no work becomes success", false, errStatus, nil, false},
	} {
		for _, p := range []protocol{grpcProtocol("unary", false), grpcProtocol("stream", true)} {
			t.Run(c.name+"/"+p.name, func(t *testing.T) {
				w := newWorld(t, p)
				db, participant := w.open("billing")
				billing := w.dial(t, "billing", serveGRPC(t, participant, func(ctx context.Context, order string) error {
					if c.writes {
						check(record(ctx, db, order))
					}
					return c.handler
				}, grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
					_, _ = next(ctx, request)
					return new(grpc_health_v1.HealthCheckResponse), c.answer
				}), grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
					_ = next(server, stream)
					return c.answer
				})))
				err := w.run(func(ctx context.Context) error { _ = billing(ctx, "tea"); return nil })
				if n := countOrders(db); (err == nil) != c.commits || (n == 1) != c.commits {
					t.Errorf("Run returned %v, and billing has %d charges", err, n)
				}
			})
		}
	}
}

func TestAStatusThatAProxyChangesAbortsTheTry(t *testing.T) {
	for _, c := range []struct {
		name    string
		handler error
		status  int
		goesOn  bool
	}{
		{"control, success", nil, http.StatusOK, true},
		{"control, a decline", keelwright.Decline("full"), http.StatusConflict, true},
		{"success becomes a server error", nil, http.StatusBadGateway, false},
		{"a decline becomes success", keelwright.Decline("full"), http.StatusOK, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			server := serveHTTP(participant, func(w http.ResponseWriter, r *http.Request) {
				if kwhttp.Join(r, func(ctx context.Context) error { return cmp.Or(record(ctx, db, "tea"), c.handler) }) != nil {
					w.WriteHeader(http.StatusConflict)
				}
			})
			defer server.Close()
			forward := httputil.NewSingleHostReverseProxy(must(url.Parse(server.URL)))
			forward.ModifyResponse = func(r *http.Response) error { r.StatusCode = c.status; return nil }
			proxy := httptest.NewServer(forward)
			defer proxy.Close()
			billing := w.dial(t, "billing", proxy.Listener.Addr().String())
			if err := w.run(func(ctx context.Context) error { _ = billing(ctx, ""); return nil }); (err == nil) != c.goesOn {
				t.Errorf("Run returned %v, and billing has %d charges", err, countOrders(db))
			}
		})
	}
}
