package middleware_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
)

// gRPC turns these away before it calls any interceptor. The server has Keelwright, and has run nothing.
func TestARequestThatGRPCCannotReadHasNotEscaped(t *testing.T) {
	knownbug.Fails(t, "lang-5013")
	w := newWorld(t, grpcProtocol("unary", false))
	db, participant := w.open("billing")
	address := serveGRPC(t, participant, func(ctx context.Context, order string) error { return record(ctx, db, order) }, grpc.MaxRecvMsgSize(100))
	conn := must(grpc.NewClient(address, kwgrpc.DialOptions("billing", grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	defer conn.Close()
	client, large := grpc_health_v1.NewHealthClient(conn), &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", 200)}
	for name, call := range map[string]func(context.Context) error{
		"too large": func(ctx context.Context) error { _, err := client.Check(ctx, large); return err },
		"too large for a stream": func(ctx context.Context) error {
			stream, err := client.Watch(ctx, large)
			if err == nil {
				_, err = stream.Recv()
			}
			return err
		},
		"malformed": func(ctx context.Context) error {
			return conn.Invoke(ctx, grpc_health_v1.Health_Check_FullMethodName, &[]byte{0xff}, new([]byte), grpc.ForceCodec(bytesCodec{}))
		},
	} {
		err := w.run(func(ctx context.Context) error { _ = call(ctx); return nil })
		if !errors.Is(err, keelwright.ErrAborted) || countOrders(db) != 0 {
			t.Errorf("%s: Run returned %v", name, err)
		}
	}
}

// This is why the caller cannot go by the status. The handler has done its work, and passes on the error of a call of its own.
func TestAServerWithoutKeelwrightThatPassesOnSuchAnErrorHasEscaped(t *testing.T) {
	w := newWorld(t, grpcProtocol("unary", false))
	server, listener := grpc.NewServer(runsJoinedCalls), listen()
	grpc_health_v1.RegisterHealthServer(server, health{handle: func(context.Context, string) error {
		return status.Error(codes.ResourceExhausted, "grpc: received message larger than max (203 vs. 100)")
	}})
	go server.Serve(listener)
	defer server.Stop()
	older := w.dial(t, "billing", listener.Addr().String())
	w.wantError(w.run(func(ctx context.Context) error { return older(ctx, "a") }), keelwright.ErrEscaped, "larger than max")
}

// twoByteHealth does its work, and then streams one message of two bytes.
type twoByteHealth struct{ health }

func (h twoByteHealth) Watch(r *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	if err := h.handle(stream.Context(), r.Service); err != nil {
		return err
	}
	return stream.Send(&grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING})
}

func TestAStreamWhoseFirstMessageCannotBeSentHasNotEscaped(t *testing.T) {
	watchWithin := func(t *testing.T, limit int, want error) {
		w := newWorld(t, grpcProtocol("unary", false))
		db, participant := w.open("billing")
		server, listener := grpc.NewServer(kwgrpc.ServerOptions(participant, grpc.MaxSendMsgSize(limit))...), listen()
		grpc_health_v1.RegisterHealthServer(server, twoByteHealth{health{handle: func(ctx context.Context, order string) error { return record(ctx, db, order) }}})
		go server.Serve(listener)
		defer server.Stop()
		conn := must(grpc.NewClient(listener.Addr().String(), kwgrpc.DialOptions("billing", grpc.WithTransportCredentials(insecure.NewCredentials()))...))
		defer conn.Close()
		if err := w.run(func(ctx context.Context) error {
			stream, err := grpc_health_v1.NewHealthClient(conn).Watch(ctx, &grpc_health_v1.HealthCheckRequest{Service: "a"})
			for err == nil {
				_, err = stream.Recv()
			}
			return nil
		}); !errors.Is(err, want) {
			t.Errorf("Run returned %v", err)
		}
	}
	t.Run("control", func(t *testing.T) { watchWithin(t, 2, nil) })
	t.Run("too large", func(t *testing.T) {
		knownbug.Fails(t, "conn-31003")
		watchWithin(t, 1, keelwright.ErrAborted)
	})
}
