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
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/middleware/kwgrpc"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// cutter relays TCP. It breaks the first connection after so many bytes of the reply.
func cutter(t *testing.T, to string, after int64) (address string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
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
			server := serveHTTP(participant, func(w http.ResponseWriter, r *http.Request) {
				check(record(r.Context(), db, "charge"))
				fmt.Fprint(w, strings.Repeat("invoice ", 512))
			})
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
				charge := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { check(record(r.Context(), db, "charge")) })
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
	server, listener := grpc.NewServer(kwgrpc.ServerOptions(participant, opts...)...), must(net.Listen("tcp", "127.0.0.1:0"))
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

// Most routers recover from a panic and answer for it, and all of a server's middleware runs in the transaction.
// The handler gets halfway, and its caller goes on without it. The control gives the same answer with no panic.
// The statuses are not 500, since that would abort the try by itself.
func TestAnHTTPHandlerThatPanicsAbortsTheTryThoughMiddlewareRecovers(t *testing.T) {
	for name, answer := range map[string]func(http.ResponseWriter){
		"with an error":  func(w http.ResponseWriter) { http.Error(w, "sorry", http.StatusBadRequest) },
		"with a status":  func(w http.ResponseWriter) { w.WriteHeader(http.StatusBadRequest) },
		"with a header":  func(w http.ResponseWriter) { w.Header().Set("Retry-After", "1") },
		"with some text": func(w http.ResponseWriter) { _, _ = io.WriteString(w, `{"errors": ["sorry"]}`) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			server := serveHTTP(participant, func(w http.ResponseWriter, r *http.Request) {
				order := string(must(io.ReadAll(r.Body)))
				defer func() {
					if recover() != nil || order == "control" {
						answer(w)
					}
				}()
				if check(record(r.Context(), db, order)); order != "control" {
					panic("a bug")
				}
			})
			defer server.Close()
			billing := w.dial(t, "billing", server.Listener.Addr().String())
			check(w.run(func(ctx context.Context) error { _ = billing(ctx, "control"); return nil }))
			w.wantError(w.run(func(ctx context.Context) error { _ = billing(ctx, "tea"); return nil }), keelwright.ErrAborted, "panicked")
			w.want(&service{db: db}, "desk:control")
		})
	}
}

// recovers reports whether f panicked.
func recovers(f func()) (panicked bool) {
	defer func() { panicked = recover() != nil }()
	f()
	return false
}

// stopsHalfway has a handler write its first row and then do as a case says. The caller ignores the answer.
func stopsHalfway(t *testing.T, middleware func(http.Handler) http.Handler, rest http.HandlerFunc, why ...string) {
	w := newWorld(t, httpProtocol)
	db, participant := w.open("billing")
	server := serveHTTP(participant, func(w http.ResponseWriter, r *http.Request) {
		order := string(must(io.ReadAll(r.Body)))
		if check(record(r.Context(), db, order)); order == "control" {
			http.NotFound(w, r)
		} else {
			middleware(rest).ServeHTTP(w, r)
		}
	})
	defer server.Close()
	billing := w.dial(t, "billing", server.Listener.Addr().String())
	check(w.run(func(ctx context.Context) error { _ = billing(ctx, "control"); return nil }))
	w.wantError(w.run(func(ctx context.Context) error { _ = billing(ctx, "tea"); return nil }), keelwright.ErrAborted, append(why, "halfway")[0])
	w.want(&service{db: db}, "desk:control")
}

// None of these touches the real response while the handler's panic is on the stack.
func TestAnHTTPHandlerThatStopsHalfwayCommitsNothing(t *testing.T) {
	bug := func(http.ResponseWriter, *http.Request) { panic("a bug") }
	bugAfterAnswering := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusOK); panic("a bug") }
	answersLater := func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if recovers(func() { next.ServeHTTP(w, r) }) {
				w.WriteHeader(http.StatusInternalServerError)
			}
		})
	}
	t.Run("recovery answers later", func(t *testing.T) { stopsHalfway(t, answersLater, bug) })
	t.Run("recovery answers too late", func(t *testing.T) { stopsHalfway(t, answersLater, bugAfterAnswering) })
	t.Run("recovery answers into a buffer", func(t *testing.T) {
		stopsHalfway(t, func(next http.Handler) http.Handler { return http.TimeoutHandler(answersLater(next), time.Minute, "") }, bug)
	})
	t.Run("it runs out of time", func(t *testing.T) {
		stopsHalfway(t, func(next http.Handler) http.Handler { return http.TimeoutHandler(next, time.Millisecond, "") },
			func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	})
	t.Run("it is said to have run out of time", func(t *testing.T) {
		stopsHalfway(t, answersLater, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusRequestTimeout) })
	})
	t.Run("recovery only adds to the body", func(t *testing.T) {
		stopsHalfway(t, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer func() { _, _ = fmt.Fprint(w, recover()) }()
				next.ServeHTTP(w, r)
			})
		}, bugAfterAnswering, "panicked")
	})
	t.Run("recovery only flushes", func(t *testing.T) {
		stopsHalfway(t, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer func() { _ = recover(); w.(http.Flusher).Flush() }()
				next.ServeHTTP(w, r)
			})
		}, bugAfterAnswering, "panicked")
	})
	t.Run("it is left running inside a guard", func(t *testing.T) {
		stuck := make(chan struct{})
		stopsHalfway(t, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				go kwhttp.Guard(next).ServeHTTP(w, r)
				<-stuck
				w.WriteHeader(http.StatusTooManyRequests)
			})
		}, func(http.ResponseWriter, *http.Request) { close(stuck); <-t.Context().Done() }, "still running")
	})
	t.Run("recovery says nothing", func(t *testing.T) {
		knownbug.Fails(t, "join-57")
		stopsHalfway(t, saysNothing, bugAfterAnswering)
	})
}

func saysNothing(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { recovers(func() { next.ServeHTTP(w, r) }) })
}

// The handler writes a row, answers, and panics if its order is tea. The recovery leaves the answer alone.
func TestARecoveryThatSaysNothingCommitsNoHalfOfAHandler(t *testing.T) {
	type chain = []func(http.Handler) http.Handler
	timeout := func(next http.Handler) http.Handler { return http.TimeoutHandler(next, time.Minute, "") }
	elsewhere := func(next http.Handler) http.Handler { // as middleware does that may give up on the handler
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var handler sync.WaitGroup
			handler.Go(func() { recovers(func() { next.ServeHTTP(w, r) }) })
			handler.Wait()
		})
	}
	cors := func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Vary", "Origin"); next.ServeHTTP(w, r) })
	}
	for name, c := range map[string]struct {
		middleware      chain
		aside, rejected bool // the row is written by another goroutine; no call can commit
	}{
		"with a guard":                       {middleware: chain{saysNothing, kwhttp.Guard}},
		"with a guard, into a buffer":        {middleware: chain{timeout, saysNothing, kwhttp.Guard}},
		"Gin's with a guard":                 {middleware: chain{ginRouter, ginRecovery, kwhttp.Guard}},
		"Gin's with a guard, aside":          {middleware: chain{ginRouter, ginRecovery, kwhttp.Guard}, aside: true},
		"Gin's with a header before a guard": {middleware: chain{ginRouter, ginRecovery, cors, kwhttp.Guard}},
		"Gin's alone":                        {middleware: chain{ginRouter, ginRecovery}, rejected: true},
		"Gin's alone, aside":                 {middleware: chain{ginRouter, ginRecovery}, aside: true, rejected: true},
		"Gin's alone, into a buffer":         {middleware: chain{timeout, ginRouter, ginRecovery}, rejected: true},
		"Gin's alone, into a buffer, aside":  {middleware: chain{timeout, ginRouter, ginRecovery}, aside: true, rejected: true},
		"into a buffer, aside, with a guard": {middleware: chain{timeout, ginRouter, ginRecovery, kwhttp.Guard}, aside: true},
		"on another goroutine":               {middleware: chain{elsewhere}, rejected: true},
		"the same, with a guard outside":     {middleware: chain{kwhttp.Guard, elsewhere}, rejected: true},
		"the same, with a guard inside":      {middleware: chain{elsewhere, kwhttp.Guard}},
		"the application's own under Gin":    {middleware: chain{ginRouter, saysNothing}, rejected: true},
		"Echo's with a guard on the outside": {middleware: chain{kwhttp.Guard, echoRecovery}, rejected: true},
		"the same, aside":                    {middleware: chain{kwhttp.Guard, echoRecovery}, aside: true, rejected: true},
		"a second router's, aside":           {middleware: chain{ginRouter, ginRecovery, kwhttp.Guard, ginRouter, ginRecovery}, aside: true, rejected: true},
		"a second router's with a guard":     {middleware: chain{ginRouter, ginRecovery, kwhttp.Guard, ginRouter, ginRecovery, kwhttp.Guard}, aside: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			var routes http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				order := string(must(io.ReadAll(r.Body)))
				if c.aside {
					var writer sync.WaitGroup
					writer.Go(func() { check(record(r.Context(), db, order)) })
					writer.Wait()
				} else {
					check(record(r.Context(), db, order))
				}
				if w.WriteHeader(http.StatusOK); order == "tea" {
					panic("a bug")
				}
			})
			for _, middleware := range slices.Backward(c.middleware) {
				routes = middleware(routes)
			}
			server := serveHTTP(participant, routes.ServeHTTP)
			defer server.Close()
			billing := w.dial(t, "billing", server.Listener.Addr().String())
			order := func(what string) error {
				return w.run(func(ctx context.Context) error { _ = billing(ctx, what); return nil })
			}
			check(billing(t.Context(), "plain"))
			if c.rejected {
				w.wantError(order("tea"), keelwright.ErrAborted, "add kwhttp.Guard")
				w.want(&service{db: db}, ":plain")
				return
			}
			check(order("control"))
			w.wantError(order("tea"), keelwright.ErrAborted, "panicked")
			w.want(&service{db: db}, ":plain desk:control")
		})
	}
}

func TestAPlainServerNeedsNoGuard(t *testing.T) {
	w := newWorld(t, httpProtocol)
	db, participant := w.open("billing")
	aside := func(_ http.ResponseWriter, r *http.Request) {
		var writer sync.WaitGroup
		writer.Go(func() { check(record(r.Context(), db, "aside")) })
		writer.Wait()
	}
	both := func(w http.ResponseWriter, r *http.Request) { check(record(r.Context(), db, "timed")); aside(w, r) }
	for _, routes := range []http.HandlerFunc{aside, http.TimeoutHandler(http.HandlerFunc(both), time.Minute, "").ServeHTTP} {
		server := serveHTTP(participant, routes)
		defer server.Close()
		billing := w.dial(t, "billing", server.Listener.Addr().String())
		check(w.run(func(ctx context.Context) error { return billing(ctx, "") }))
	}
	w.want(&service{db: db}, "desk:aside desk:timed desk:aside")
}

func TestAGuardedHandlerMayGiveGinsContextToItsGoroutines(t *testing.T) {
	w := newWorld(t, httpProtocol)
	db, participant := w.open("billing")
	server := serveHTTP(participant, ginRouter(ginRecovery(kwhttp.Guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var writer sync.WaitGroup
		writer.Go(func() { check(record(&ginContext{r.Context()}, db, "aside")) })
		writer.Wait()
	})))).ServeHTTP)
	defer server.Close()
	billing := w.dial(t, "billing", server.Listener.Addr().String())
	check(w.run(func(ctx context.Context) error { return billing(ctx, "") }))
	w.want(&service{db: db}, "desk:aside")
}

// A stalling context holds up the first to ask for its error, once it has been told how.
type stalling struct {
	context.Context
	stall atomic.Pointer[func()]
}

func (s *stalling) Err() error {
	if stall := s.stall.Swap(nil); stall != nil {
		(*stall)()
	}
	return s.Context.Err()
}

// Middleware gives up on a handler that has yet to begin. It begins just as the call is ended, which a busy machine holds up.
func TestAHandlerThatBeginsAsItsCallEndsCommitsNothing(t *testing.T) {
	w := newWorld(t, httpProtocol)
	db, participant := w.open("billing")
	request, wrote := new(stalling), make(chan struct{})
	first := kwhttp.Guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _ = record(r.Context(), db, "half"); close(wrote) }))
	impatient := reach(kwhttp.Install(&http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusTooManyRequests)
		request.stall.Store(new(func() {
			go first.ServeHTTP(w, r)
			select {
			case <-wrote:
			case <-time.After(100 * time.Millisecond):
			}
		}))
	})}, participant))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request.Context = r.Context()
		impatient.ServeHTTP(w, r.WithContext(request))
	}))
	defer server.Close()
	billing := w.dial(t, "billing", server.Listener.Addr().String())
	check(w.run(func(ctx context.Context) error { _ = billing(ctx, ""); return nil }))
	<-wrote
	w.want(&service{db: db}, "")
}

// An interceptor gives up on the handler, which has written its first row, and answers with a code that aborts nothing.
func TestAGRPCHandlerThatIsLeftRunningCommitsNothing(t *testing.T) {
	w := newWorld(t, grpcProtocol("unary", false))
	stuck := make(chan struct{})
	impatient := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		returned := make(chan struct{})
		go func() { _, _ = next(ctx, request); close(returned) }()
		select {
		case <-returned:
		case <-stuck:
		}
		return nil, status.Error(codes.ResourceExhausted, "too busy")
	}
	db, participant := w.open("billing")
	billing := w.dial(t, "billing", serveGRPC(t, participant, func(ctx context.Context, order string) error {
		if check(record(ctx, db, order)); order == "tea" {
			close(stuck)
			<-t.Context().Done()
		}
		return nil
	}, grpc.ChainUnaryInterceptor(impatient)))
	check(w.run(func(ctx context.Context) error { _ = billing(ctx, "control"); return nil }))
	w.wantError(w.run(func(ctx context.Context) error { _ = billing(ctx, "tea"); return nil }), keelwright.ErrAborted, "still running")
	w.want(&service{db: db}, "desk:control")
}

// The handler returns as usual. The interceptor that should then do the other half panics, and one outside it recovers.
func TestAGRPCInterceptorThatStopsHalfwayCommitsNothing(t *testing.T) {
	for _, code := range []codes.Code{codes.Unknown, codes.Internal, codes.DeadlineExceeded, codes.NotFound} {
		t.Run(code.String(), func(t *testing.T) {
			w := newWorld(t, grpcProtocol("unary", false))
			recovery := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (reply any, err error) {
				if recovers(func() { reply, err = next(ctx, request) }) {
					return nil, status.Error(code, "sorry")
				}
				return reply, err
			}
			ledger := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
				if _, err := next(ctx, request); err != nil || request.(*grpc_health_v1.HealthCheckRequest).Service == "control" {
					return nil, status.Error(codes.NotFound, "no such ledger")
				}
				panic("a bug")
			}
			interceptors, why := grpc.ChainUnaryInterceptor(recovery, ledger), "halfway"
			if code == codes.NotFound { // which shows nothing by itself
				interceptors, why = grpc.ChainUnaryInterceptor(recovery, kwgrpc.UnaryGuard, ledger), "panicked"
			}
			db, participant := w.open("billing")
			billing := w.dial(t, "billing", serveGRPC(t, participant,
				func(ctx context.Context, order string) error { return record(ctx, db, order) }, interceptors))
			check(w.run(func(ctx context.Context) error { _ = billing(ctx, "control"); return nil }))
			w.wantError(w.run(func(ctx context.Context) error { _ = billing(ctx, "tea"); return nil }), keelwright.ErrAborted, why)
			w.want(&service{db: db}, "desk:control")
		})
	}
}
