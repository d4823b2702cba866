package middleware_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gin-gonic/gin"
	"github.com/labstack/echo/v4"
	"github.com/labstack/echo/v4/middleware"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// Most routers recover from a panic and answer for it.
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
				check(kwhttp.Join(r, func(ctx context.Context) error {
					if check(record(ctx, db, order)); order != "control" {
						panic("a bug")
					}
					return nil
				}))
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
func stopsHalfway(t *testing.T, middleware func(http.Handler) http.Handler, rest http.HandlerFunc, why string) {
	w := newWorld(t, httpProtocol)
	db, participant := w.open("billing")
	server := serveHTTP(participant, func(w http.ResponseWriter, r *http.Request) {
		order := string(must(io.ReadAll(r.Body)))
		if order == "control" {
			check(kwhttp.Join(r, func(ctx context.Context) error { return record(ctx, db, order) }))
			http.NotFound(w, r)
			return
		}
		wrote := make(chan struct{})
		middleware(joined(func(w http.ResponseWriter, r *http.Request) {
			_ = record(context.WithoutCancel(r.Context()), db, order)
			close(wrote)
			rest(w, r)
		})).ServeHTTP(w, r)
		<-wrote
	})
	defer server.Close()
	billing := w.dial(t, "billing", server.Listener.Addr().String())
	check(w.run(func(ctx context.Context) error { _ = billing(ctx, "control"); return nil }))
	w.wantError(w.run(func(ctx context.Context) error { _ = billing(ctx, "tea"); return nil }), keelwright.ErrAborted, why)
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
	t.Run("recovery answers later", func(t *testing.T) { stopsHalfway(t, answersLater, bug, "panicked") })
	t.Run("recovery answers too late", func(t *testing.T) { stopsHalfway(t, answersLater, bugAfterAnswering, "panicked") })
	t.Run("recovery answers into a buffer", func(t *testing.T) {
		stopsHalfway(t, func(next http.Handler) http.Handler { return http.TimeoutHandler(answersLater(next), time.Minute, "") }, bug, "panicked")
	})
	t.Run("it runs out of time", func(t *testing.T) {
		stopsHalfway(t, func(next http.Handler) http.Handler { return http.TimeoutHandler(next, time.Millisecond, "") },
			func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }, "halfway")
	})
	t.Run("it is said to have run out of time", func(t *testing.T) {
		stopsHalfway(t, answersLater, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusRequestTimeout) }, "halfway")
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
	t.Run("it is left running", func(t *testing.T) {
		stuck := make(chan struct{})
		stopsHalfway(t, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				go next.ServeHTTP(w, r)
				<-stuck
				w.WriteHeader(http.StatusTooManyRequests)
			})
		}, func(http.ResponseWriter, *http.Request) { close(stuck); <-t.Context().Done() }, "still running")
	})
	t.Run("recovery says nothing", func(t *testing.T) {
		stopsHalfway(t, saysNothing, bugAfterAnswering, "panicked")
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
	type setup struct {
		middleware chain
		aside      bool // the row is written by another goroutine
	}
	setups := map[string]setup{}
	for name, middleware := range map[string]chain{
		"the application's own":           {saysNothing},
		"into a buffer":                   {timeout, saysNothing},
		"Gin's":                           {underGin},
		"Gin's, into a buffer":            {timeout, underGin},
		"the application's own under Gin": {underGin, saysNothing},
		"a second router's":               {underGin, underGin},
		"Echo's":                          {underEcho},
		"on another goroutine":            {elsewhere},
	} {
		setups[name], setups[name+", aside"] = setup{middleware, false}, setup{middleware, true}
	}
	for name, c := range setups {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			db, participant := w.open("billing")
			var routes http.Handler = joined(func(w http.ResponseWriter, r *http.Request) {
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
			check(billing(outside, "plain"))
			check(order("control"))
			w.wantError(order("tea"), keelwright.ErrAborted, "panicked")
			w.want(&service{db: db}, ":plain desk:control")
		})
	}
}

func underGin(next http.Handler) http.Handler {
	router := gin.New()
	router.Use(gin.RecoveryWithWriter(io.Discard))
	router.Any("/*path", gin.WrapH(next))
	return router
}

func underEcho(next http.Handler) http.Handler {
	router := echo.New()
	router.Use(middleware.RecoverWithConfig(middleware.RecoverConfig{DisablePrintStack: true}))
	router.Any("/*", echo.WrapHandler(next))
	return router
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
	first := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_ = kwhttp.Join(r, func(ctx context.Context) error { return record(ctx, db, "half") })
		close(wrote)
	})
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
	w.wantError(w.run(func(ctx context.Context) error { _ = billing(ctx, ""); return nil }), keelwright.ErrAborted, "without joining")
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

// The handler returns as usual. An interceptor then panics, and one outside it recovers. No half of the work can be that
// interceptor's, so the code decides, as it would for any answer.
func TestAGRPCInterceptorThatPanicsLeavesAllOfTheWorkOrNone(t *testing.T) {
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
			interceptors := grpc.ChainUnaryInterceptor(recovery, ledger)
			db, participant := w.open("billing")
			billing := w.dial(t, "billing", serveGRPC(t, participant,
				func(ctx context.Context, order string) error { return record(ctx, db, order) }, interceptors))
			check(w.run(func(ctx context.Context) error { _ = billing(ctx, "control"); return nil }))
			err := w.run(func(ctx context.Context) error { _ = billing(ctx, "tea"); return nil })
			if code == codes.NotFound { // as the control's
				check(err)
				w.want(&service{db: db}, "desk:control desk:tea")
				return
			}
			w.wantError(err, keelwright.ErrAborted, "halfway")
			w.want(&service{db: db}, "desk:control")
		})
	}
}
