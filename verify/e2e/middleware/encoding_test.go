package middleware_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
)

// runsJoinedCalls lets a server without Keelwright run them, as an HTTP server does.
var runsJoinedCalls = grpc.RPCDecompressor(takesAnything{}) //lint:ignore SA1019 it is for one server

type takesAnything struct{}

func (takesAnything) Type() string                   { return "keelwright" }
func (takesAnything) Do(r io.Reader) ([]byte, error) { return io.ReadAll(r) }

var plaintext = grpc.WithTransportCredentials(insecure.NewCredentials())

// plainGRPC starts a server with no options, and counts the requests that it runs.
func (w *world) plainGRPC() (address string, ran *atomic.Int64) {
	server, listener := grpc.NewServer(), listen()
	ran = new(atomic.Int64)
	count := func(context.Context, string) error { ran.Add(1); return nil }
	grpc_health_v1.RegisterHealthServer(server, health{handle: count})
	go server.Serve(listener)
	w.Cleanup(server.Stop)
	return listener.Addr().String(), ran
}

func (w *world) connect(address string, opts ...grpc.DialOption) *grpc.ClientConn {
	conn := must(grpc.NewClient(address, opts...))
	w.Cleanup(func() { conn.Close() })
	return conn
}

// callOn makes calls of the world's kind.
func (w *world) callOn(conn *grpc.ClientConn, opts ...grpc.CallOption) caller {
	client := grpc_health_v1.NewHealthClient(conn)
	return func(ctx context.Context, order string) error {
		request := &grpc_health_v1.HealthCheckRequest{Service: order}
		if w.name == "unary" {
			_, err := client.Check(ctx, request, opts...)
			return err
		}
		stream, err := client.Watch(ctx, request, opts...)
		for err == nil {
			_, err = stream.Recv()
		}
		if err == io.EOF {
			return nil
		}
		return err
	}
}

func forEachKindOfGRPC(t *testing.T, test func(*world)) {
	for _, p := range []protocol{grpcProtocol("unary", false), grpcProtocol("stream", true)} {
		t.Run(p.name, func(t *testing.T) { test(newWorld(t, p)) })
	}
}

// wantCleanAbort demands an abort which says that nothing at all was done, and why.
func (w *world) wantCleanAbort(err error, why string) {
	w.Helper()
	aborted, ok := err.(*keelwright.AbortedError)
	if !ok || aborted.Unanswered != "" || !strings.Contains(aborted.Reason, why) {
		w.Fatalf("got %#v, want an abort that says %q", err, why)
	}
}

func TestAGRPCServerWithoutKeelwrightRunsNoJoinedCall(t *testing.T) {
	forEachKindOfGRPC(t, func(w *world) {
		yard := w.start("yard", 1, record)
		address, ran := w.plainGRPC()
		conn := w.connect(address, kwgrpc.DialOptions("billing", plaintext)...)
		for _, call := range []caller{w.callOn(conn), w.callOn(conn, grpc.UseCompressor(gzip.Name))} {
			for _, order := range []string{"a", ""} { // gRPC does not encode an empty message
				w.wantCleanAbort(w.run(func(ctx context.Context) error {
					_ = call(ctx, order)
					return yard.call(ctx, order)
				}), "lacks kwgrpc.ServerOptions")
				if ran.Load() > 0 {
					w.Fatal("the server has run a joined call")
				}
			}
			if err := call(outside, "a"); err != nil || ran.Swap(0) != 1 {
				w.Fatalf("the server must run an ordinary call: %v", err)
			}
		}
		w.want(yard, "")
	})
}

// This is the upgrade step for services that call each other, so that neither can be upgraded first.
func TestACallerCanGoWithoutTheEncodingDuringAnUpgrade(t *testing.T) {
	forEachKindOfGRPC(t, func(w *world) {
		//lint:ignore SA1019 it undoes the same option
		opts := append(kwgrpc.DialOptions("billing", plaintext), grpc.WithCompressor(nil))
		billing := w.start("billing", 1, record)
		check(w.run(func(ctx context.Context) error { return w.callOn(w.connect(billing.addresses[0], opts...))(ctx, "a") }))
		w.want(billing, "desk:a")

		address, ran := w.plainGRPC() // which, like the earlier release, does not know the encoding
		err := w.run(func(ctx context.Context) error { return w.callOn(w.connect(address, opts...))(ctx, "b") })
		w.wantToldOfOneRun(err, ran)
		if !errors.Is(err, keelwright.ErrEscaped) {
			w.Fatalf("got %v", err)
		}
	})
}

func TestACallForAShardHasTheEncodingOrIsNotSent(t *testing.T) {
	forEachKindOfGRPC(t, func(w *world) {
		billing := w.start("billing", 1, record)
		address, ran := w.plainGRPC()
		var shard *grpc.ClientConn
		choose := func(int) (*grpc.ClientConn, error) { return shard, nil }
		sharded := kwgrpc.ShardedDialOptions("billing", choose, plaintext)
		call := w.callOn(w.connect(address, sharded...))
		order := func(ctx context.Context) error { return call(keelwright.By(ctx, "acme"), "a") }

		for _, opts := range [][]grpc.DialOption{kwgrpc.DialOptions("billing", plaintext), sharded} {
			shard = w.connect(billing.addresses[0], opts...)
			check(w.run(order))
			shard = w.connect(address, opts...)
			w.wantCleanAbort(w.run(order), "lacks kwgrpc.ServerOptions")
		}
		shard = w.connect(address, plaintext)
		w.wantCleanAbort(w.run(order), "each shard's connection")
		if ran.Load() > 0 {
			w.Error("a server without Keelwright has run a joined call")
		}
		w.want(billing, "desk:a desk:a")
	})
}
