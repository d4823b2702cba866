package middleware_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// cutter relays TCP. It breaks the first connection after so many bytes of the reply.
func cutter(t *testing.T, to string, after int64) (address string) {
	listener := listen()
	t.Cleanup(func() { listener.Close() })
	go func() {
		for first := true; ; first = false {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server := must(net.Dial("tcp", to))
			var reply io.Reader = server
			if first {
				reply = io.LimitReader(server, after)
			}
			go func() {
				defer server.Close()
				_, _ = io.Copy(server, client)
			}()
			go func() {
				defer client.Close()
				_, _ = io.Copy(client, reply)
			}()
		}
	}()
	return listener.Addr().String()
}

// guarantees.md: "If a call ran twice, or its reply was lost, [...] that try cannot commit with it."
// The connection breaks while a reply of 4 KiB is on its way, and the caller sends the request again, as
// HTTP clients with retries do. If it breaks within the header, all is well.
func TestARunWhoseHTTPReplyWasLostDoesNotCommit(t *testing.T) {
	for name, delivered := range map[string]int64{"control, cut in the header": 20, "cut after one packet": 1448} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			server := serveHTTP(participant, joined(func(w http.ResponseWriter, r *http.Request) {
				check(record(r.Context(), db, "charge"))
				fmt.Fprint(w, strings.Repeat("invoice ", 512))
			}))
			defer server.Close()
			url, billing := "http://"+cutter(t, server.Listener.Addr().String(), delivered), kwhttp.Client("billing")
			charge := func(ctx context.Context) error {
				response, err := billing.Do(must(http.NewRequestWithContext(ctx, "POST", url+"/charges", nil)))
				if err == nil {
					defer response.Body.Close()
					_, err = io.ReadAll(response.Body)
				}
				return err
			}
			var lost error
			err := w.run(func(ctx context.Context) error {
				if err := charge(ctx); err != nil {
					lost = err
					return charge(ctx)
				}
				return nil
			})
			if lost == nil {
				t.Fatal("no reply was lost")
			}
			if n := countOrders(db); err == nil && n != 1 || err != nil && n != 0 {
				t.Errorf("Run returned %v and billing has %d charges, but the client was given one reply and lost the other (%v)", err, n, lost)
			}
		})
	}
}

// A proxy that speaks HTTP/1.0 to the service, as nginx does by default, takes the end of the connection for the
// end of a reply that has no length.
func TestAJoinedReplyInHTTP10SaysHowLongItIs(t *testing.T) {
	w := newWorld(t, httpProtocol)
	_, participant := w.open("billing")
	invoice := strings.Repeat("invoice ", 512)
	server := serveHTTP(participant, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, invoice) })
	defer server.Close()
	for _, version := range []string{"HTTP/1.0", "HTTP/1.1\r\nHost: billing\r\nConnection: close"} { // Node's fetch misses a cut in either
		_ = w.run(func(ctx context.Context) error {
			conn := must(net.Dial("tcp", server.Listener.Addr().String()))
			defer conn.Close()
			fmt.Fprintf(conn, "GET / %s\r\n%s: %s\r\n\r\n", version, ticketHeader, must(keelwright.From(ctx).Ticket("billing", "GET /")))
			if response := must(http.ReadResponse(bufio.NewReader(conn), nil)); response.ContentLength != int64(len(invoice)) {
				t.Errorf("in %q, a reply of %d bytes has the status %s and the length %d", version, len(invoice), response.Status, response.ContentLength)
			}
			return errChangedMind
		})
	}
}

// Node's fetch misses a cut on a connection that is to close, so the TypeScript library needs the length.
func TestAJoinedReplyThatClosesItsConnectionSaysHowLongItIs(t *testing.T) {
	w := newWorld(t, httpProtocol)
	_, participant := w.open("billing")
	invoice := strings.Repeat("invoice ", 512)
	server := serveHTTP(participant, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close")
		fmt.Fprint(w, invoice)
	})
	defer server.Close()
	_ = w.run(func(ctx context.Context) error {
		request := must(http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil))
		request.Header.Set(ticketHeader, must(keelwright.From(ctx).Ticket("billing", "GET /")))
		response := must(server.Client().Do(request))
		defer response.Body.Close()
		if stated := response.Header.Get("Keelwright-Length"); response.ContentLength != int64(len(invoice)) || stated != fmt.Sprint(len(invoice)) {
			t.Errorf("a reply of %d bytes has the status %s and the lengths %d and %q", len(invoice), response.Status, response.ContentLength, stated)
		}
		return errChangedMind
	})
}

// A proxy drops the reply's length and uses no chunks, as nginx can be told to. It then dies halfway through the body.
func TestARunWhoseHTTPReplyEndedOnlyWithItsConnectionDoesNotCommit(t *testing.T) {
	for name, c := range map[string]struct {
		rest    string // of the reply, after the receipts
		charges int
	}{
		"control, a length": {"Content-Length: 7\r\n\r\ninvoice", 1},
		"control, chunks":   {"Transfer-Encoding: chunked\r\n\r\n7\r\ninvoice\r\n0\r\n\r\n", 1},
		"neither":           {"\r\ninv", 0},
		"neither, gzip":     {"Content-Encoding: gzip\r\n\r\n", 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				reply := httptest.NewRecorder()
				charge := joined(func(_ http.ResponseWriter, r *http.Request) { check(record(r.Context(), db, "charge")) })
				reach(kwhttp.Install(&http.Server{Handler: charge}, participant)).ServeHTTP(reply, r)
				conn, _, err := http.NewResponseController(w).Hijack()
				check(err)
				defer conn.Close()
				fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\nKeelwright-Receipts: %s\r\n%s", reply.Header().Get("Keelwright-Receipts"), c.rest)
			}))
			defer proxy.Close()
			billing := w.dial(t, "billing", proxy.Listener.Addr().String())
			err := w.run(func(ctx context.Context) error { _ = billing(ctx, ""); return nil })
			if n := countOrders(db); n != c.charges || (err == nil) != (n == 1) {
				t.Errorf("Run returned %v and billing has %d charges, want %d", err, n, c.charges)
			}
		})
	}
}

func serveGRPC(t *testing.T, participant *keelwright.Service, handle func(context.Context, string) error, opts ...grpc.ServerOption) (address string) {
	server, listener := grpc.NewServer(kwgrpc.ServerOptions(participant, opts...)...), listen()
	grpc_health_v1.RegisterHealthServer(server, wordyHealth{health{handle: handle}})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// wordyHealth gives a reply that is not empty.
type wordyHealth struct{ health }

func (h wordyHealth) Check(ctx context.Context, r *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	_, err := h.health.Check(ctx, r)
	return &grpc_health_v1.HealthCheckResponse{Status: grpc_health_v1.HealthCheckResponse_SERVING}, err
}

func (h wordyHealth) Watch(r *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	reply, err := h.Check(stream.Context(), r)
	return errors.Join(stream.Send(reply), err)
}

// The handler succeeds, and gRPC then cannot send its reply. Here the reply is over the server's limit. A
// string that is not UTF-8 does the same.
func TestARunWhoseGRPCReplyWasLostDoesNotCommit(t *testing.T) {
	w := newWorld(t, grpcProtocol("unary", false))
	db, participant := w.open("billing")
	address := serveGRPC(t, participant, func(ctx context.Context, order string) error { return record(ctx, db, order) }, grpc.MaxSendMsgSize(1))
	conn := must(grpc.NewClient(address, kwgrpc.DialOptions("billing", grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	defer conn.Close()
	var lost error
	err := w.run(func(ctx context.Context) error {
		_, lost = grpc_health_v1.NewHealthClient(conn).Check(ctx, new(grpc_health_v1.HealthCheckRequest))
		return nil
	})
	if lost == nil {
		t.Fatal("no reply was lost")
	}
	if n := countOrders(db); err == nil || n != 0 {
		t.Errorf("Run returned %v and billing has %d charges, but the only reply was lost (%v)", err, n, lost)
	}
}

// The stream's trailer has arrived by the time that the caller finds a message too large. The handler's own
// error is no such loss.
func TestARunThatLostAMessageOfAStreamDoesNotCommit(t *testing.T) {
	for _, c := range []struct {
		name    string
		limit   int
		status  error
		charges int
	}{
		{"control", 100, nil, 1}, {"control, the handler fails", 100, errStatus, 1},
		{"lost", 1, nil, 0}, {"lost, and the handler fails", 1, errStatus, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, grpcProtocol("stream", true))
			db, participant := w.open("billing")
			address := serveGRPC(t, participant, func(ctx context.Context, order string) error { return errors.Join(record(ctx, db, order), c.status) })
			conn := must(grpc.NewClient(address, kwgrpc.DialOptions("billing", grpc.WithTransportCredentials(insecure.NewCredentials()))...))
			defer conn.Close()
			err := w.run(func(ctx context.Context) error {
				stream, err := grpc_health_v1.NewHealthClient(conn).Watch(ctx, new(grpc_health_v1.HealthCheckRequest), grpc.MaxCallRecvMsgSize(c.limit))
				for time.Sleep(200 * time.Millisecond); err == nil; {
					_, err = stream.Recv()
				}
				return nil
			})
			if n := countOrders(db); n != c.charges || (err == nil) != (n == 1) {
				t.Errorf("Run returned %v and billing has %d charges, want %d", err, n, c.charges)
			}
		})
	}
}

// joining.md: "A call that gets no receipt aborts the try, even if its error is ignored", as when the handler panicked.
// The vessel's handler calls billing, passes that call's trailer on as gateways do, and then panics.
func TestAGRPCHandlerThatPanicsAbortsTheTryThoughItHasPassedOnATrailer(t *testing.T) {
	for _, mode := range []string{"control", "passed on"} {
		t.Run(mode, func(t *testing.T) {
			w := newWorld(t, grpcProtocol("unary", false))
			billing := w.start("billing", 1, record)
			conn := must(grpc.NewClient(billing.addresses[0], kwgrpc.DialOptions("billing", grpc.WithTransportCredentials(insecure.NewCredentials()))...))
			defer conn.Close()
			recovery := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (_ any, err error) {
				defer func() {
					if v := recover(); v != nil {
						err = fmt.Errorf("panic: %v", v)
					}
				}()
				return next(ctx, request)
			}
			db, participant := w.open("vessel")
			vessel := w.dial(t, "vessel", serveGRPC(t, participant, func(ctx context.Context, order string) error {
				var trailer metadata.MD
				_, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, new(grpc_health_v1.HealthCheckRequest), grpc.Trailer(&trailer))
				if err := errors.Join(err, record(ctx, db, order)); err != nil {
					return err
				}
				if mode != "control" {
					_ = grpc.SetTrailer(ctx, trailer)
				}
				panic("a bug")
			}, grpc.ChainUnaryInterceptor(recovery)))
			err := w.run(func(ctx context.Context) error { _ = vessel(ctx, "tea"); return nil })
			if slots, charges := countOrders(db), countOrders(billing.db); err == nil || slots+charges > 0 {
				t.Errorf("Run returned %v, the vessel has %d slots and billing has %d charges", err, slots, charges)
			}
		})
	}
}
