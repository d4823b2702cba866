package middleware_test

import (
	"context"
	"net/http"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

func TestAnInterceptorThatIsAddedLaterCannotRunInsideTheTransaction(t *testing.T) {
	w := newWorld(t, httpProtocol)
	db, service := w.open("billing")
	interceptors := []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, r any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
			return next(ctx, r)
		}),
		grpc.ChainStreamInterceptor(func(server any, s grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
			return next(server, s)
		}),
	}
	for _, streaming := range []bool{false, true} {
		serve := func(opts []grpc.ServerOption) func(context.Context) error {
			server, listener := grpc.NewServer(opts...), listen()
			grpc_health_v1.RegisterHealthServer(server, health{handle: func(ctx context.Context, order string) error { return record(ctx, db, order) }})
			go server.Serve(listener)
			t.Cleanup(server.Stop)
			call := grpcProtocol("", streaming).dial(t, "billing", listener.Addr().String())
			return func(ctx context.Context) error { return call(ctx, "a") }
		}
		before, appended := countOrders(db), serve(append(kwgrpc.ServerOptions(service), interceptors...))
		w.wantError(w.run(appended), keelwright.ErrAborted, "kwgrpc.ServerOptions")
		check(appended(outside))
		check(w.run(serve(kwgrpc.ServerOptions(service, interceptors...))))
		if added := countOrders(db) - before; added != 2 {
			t.Errorf("%d orders were added, want those of the ordinary call and of the control", added)
		}
	}
}

func TestATicketIsCheckedAgainstThePathAsItWasSent(t *testing.T) {
	w := newWorld(t, httpProtocol)
	db, service := w.open("billing")
	server := serveHTTP(service, joined(func(_ http.ResponseWriter, r *http.Request) { check(record(r.Context(), db, r.RequestURI)) }))
	defer server.Close()
	for _, path := range []string{"/auth0|1", "/a^b", "/auth0%7C1"} {
		if err := w.run(func(ctx context.Context) error {
			request := must(http.NewRequestWithContext(ctx, "POST", server.URL, nil))
			request.URL.Opaque = path // which is sent as it is, as by fetch
			return post(kwhttp.Client("billing"), request)
		}); err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestAUnaryMethodJoinsWhenItIsCalledAsAStream(t *testing.T) {
	w := newWorld(t, grpcProtocol("unary", false))
	billing := w.start("billing", 1, record)
	conn := must(grpc.NewClient(billing.addresses[0], kwgrpc.DialOptions("billing", grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	defer conn.Close()
	if err := w.run(func(ctx context.Context) (err error) {
		stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, grpc_health_v1.Health_Check_FullMethodName))
		check(stream.SendMsg(&grpc_health_v1.HealthCheckRequest{Service: "a"}))
		for err = stream.CloseSend(); err == nil; {
			err = stream.RecvMsg(new(grpc_health_v1.HealthCheckResponse))
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	w.want(billing, "desk:a")
}
