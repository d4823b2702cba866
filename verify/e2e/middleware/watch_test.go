package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/middleware/kwprom"
	"github.com/keelwright/keelwright/store/embedded"
)

// paths names each span by its ancestors and itself, with its result, and marks the errors.
func paths(recorder *tracetest.SpanRecorder) (all []string) {
	byID := map[trace.SpanID]sdktrace.ReadOnlySpan{}
	for _, s := range recorder.Ended() {
		byID[s.SpanContext().SpanID()] = s
	}
	for _, s := range byID {
		var path string
		for at := s; at != nil; at = byID[at.Parent().SpanID()] {
			path = "/" + strings.TrimPrefix(at.Name(), "keelwright.") + path
		}
		for _, a := range s.Attributes() {
			if a.Key == "keelwright.result" {
				path += ": " + a.Value.AsString()
			}
		}
		if s.Status().Code == codes.Error {
			path += "!"
		}
		all = append(all, path)
	}
	slices.Sort(all)
	return all
}

func (w *world) wantMetrics(registry *prometheus.Registry, lines ...string) (page string) {
	w.Helper()
	for began := time.Now(); len(lines) > 0; time.Sleep(10 * time.Millisecond) {
		scraped := httptest.NewRecorder()
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(scraped, httptest.NewRequest("GET", "/", nil))
		page = scraped.Body.String()
		lines = slices.DeleteFunc(lines, func(line string) bool { return strings.Contains(page, "\nkeelwright_"+line+"\n") })
		if time.Since(began) > 20*time.Second {
			w.Fatalf("the metrics lack %q:\n%s", lines, page)
		}
	}
	return page
}

func TestATransactionShowsInItsCallersTraceAndInTheMetrics(t *testing.T) {
	w := newWorld(t, httpProtocol)
	recorder := tracetest.NewSpanRecorder()
	provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))
	store := must(embedded.Open(t.TempDir(), func(_ context.Context, _ *embedded.Tx, req keelwright.Request) error {
		return map[string]error{"no": keelwright.Decline("full"), "fail": errors.New("a secret")}[string(req.Payload)]
	}))
	t.Cleanup(func() { check(store.Close()) })
	yard := must(keelwright.Start(t.Context(), "", store, keelwright.WithTracerProvider(provider),
		keelwright.WithProfile(must(os.ReadFile(w.cluster.ServiceProfile("yard"))))))
	t.Cleanup(func() { check(yard.Close()) })
	w.cluster.Await("yard")
	billing := w.start("billing", 1, record)
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(kwprom.Client(w.client), kwprom.Service(yard))

	want := func(book func(context.Context), spans ...string) {
		t.Helper()
		recorder.Reset()
		ctx, request := provider.Tracer("").Start(outside, "request")
		book(ctx)
		request.End()
		for i := range spans {
			spans[i] = "/request" + spans[i]
		}
		spans = append(spans, "/request")
		if slices.Sort(spans); !slices.Equal(paths(recorder), spans) {
			t.Errorf("the spans are\n%s\nand should be\n%s", strings.Join(paths(recorder), "\n"), strings.Join(spans, "\n"))
		}
		for _, s := range recorder.Ended() {
			if text := fmt.Sprint(s.Attributes(), s.Status()); strings.Contains(text, "secret") {
				t.Errorf("%s quotes an error: %s", s.Name(), text)
			}
		}
	}
	conflicts := 1
	want(func(ctx context.Context) {
		must(w.client.Run(ctx, func(ctx context.Context) error {
			if conflicts--; conflicts == 0 {
				return keelwright.ErrConflict
			}
			_, err := keelwright.Step(ctx, "yard", nil)
			return errors.Join(err, billing.call(ctx, "box"))
		}))
	}, "/Run: ok", "/Run/try: failed!", "/Run/try: ok", "/Run/try/call yard: ok", "/Run/try/call billing: ok", "/Run/try/decide: ok", "/Run/try/decide/vote yard: ok")
	want(func(ctx context.Context) {
		done := make(chan struct{})
		w.client.Go(ctx, []keelwright.Op{{Service: "yard", Payload: []byte("no")}}, func(keelwright.ID, error) { close(done) })
		<-done
	}, "/Commit: declined", "/Commit/try: declined", "/Commit/try/decide: declined", "/Commit/try/decide/vote yard: declined")
	want(func(ctx context.Context) {
		_, _ = w.client.Exec(ctx, []keelwright.Op{{Service: "yard", Payload: []byte("fail")}})
	}, "/Exec: failed!", "/Exec/try: failed!", "/Exec/try/decide: failed!", "/Exec/try/decide/vote yard: failed!")
	want(func(context.Context) { must(w.client.Commit(outside, keelwright.Op{Service: "yard"})) }) // which is in no trace

	w.wantMetrics(registry, "client_ready 1", "replica_ready 1", "stuck_parts 0",
		`client_transaction_seconds_count{result="ok"} 2`, `client_transaction_seconds_count{result="declined"} 1`,
		`client_transaction_seconds_count{result="failed"} 1`, `client_tries_total{cause="conflict",participant="",result="failed"} 1`,
		`replica_calls_total{cause="",participant="yard",result="ok"} 1`, `replica_votes_total{cause="",participant="yard",result="ok"} 2`,
		`replica_votes_total{cause="declined",participant="yard",result="declined"} 1`, `replica_outcomes_total{outcome="committed",participant="yard"} 2`)
}

// adopt-5. The caller turns the service's answer into an error of its own.
func TestAJoinedCallThatIsTurnedDownIsNoFault(t *testing.T) {
	forEachProtocol(t, func(w *world) {
		registry := prometheus.NewRegistry()
		registry.MustRegister(kwprom.Client(w.client))
		vessel := w.start("vessel", 1, func(ctx context.Context, db *sql.DB, order string) error {
			if order == "full" {
				return errors.New("sold out")
			}
			return record(ctx, db, order)
		})
		w.wantError(w.run(func(ctx context.Context) error { return vessel.call(ctx, "full") }), keelwright.ErrAborted, "sold out")
		w.wantMetrics(registry, `client_tries_total{cause="declined",participant="vessel",result="declined"} 1`)

		// The control goes on after the same answer, and then fails by itself.
		w.wantError(w.run(func(ctx context.Context) error {
			w.wantError(vessel.call(ctx, "full"), errStatus, "")
			return errors.Join(vessel.call(ctx, "box"), errChangedMind)
		}), errChangedMind, "")
		w.wantMetrics(registry, `client_tries_total{cause="failed",participant="",result="failed"} 1`)
	})
}

func TestOperatorsAreToldOfAJoinedHandlersDecline(t *testing.T) {
	w := newWorld(t, httpProtocol)
	_, service := w.open("vessel")
	server := serveHTTP(service, func(rw http.ResponseWriter, r *http.Request) {
		err := kwhttp.Join(r, func(context.Context) error {
			return map[string]error{"/decline": keelwright.Decline("sold out"), "/error": errors.New("a secret")}[r.URL.Path]
		})
		http.Error(rw, err.Error(), http.StatusConflict)
	})
	defer server.Close()
	recorder := tracetest.NewSpanRecorder()
	ctx, _ := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder)).Tracer("").Start(outside, "request")
	for path, reason := range map[string]string{"/decline": "sold out", "/error": "it answered with status 409"} {
		recorder.Reset()
		_, err := w.client.Run(ctx, func(ctx context.Context) error {
			return post(kwhttp.Client("vessel"), must(http.NewRequestWithContext(ctx, "POST", server.URL+path, nil)))
		})
		w.wantError(err, keelwright.ErrAborted, "")
		if got := paths(recorder); !slices.Equal(got, []string{"/Run/try/call vessel: declined", "/Run/try: declined", "/Run: declined"}) {
			t.Errorf("after %s the spans are %q", path, got)
		}
		for _, s := range recorder.Ended() {
			if text := fmt.Sprint(s.Attributes()); !strings.Contains(text, reason) || !strings.Contains(text, "vessel") {
				t.Errorf("after %s, %s has %s", path, s.Name(), text)
			}
		}
	}
}

func TestAFunctionThatFailsByItselfAfterADeclineIsShownAsFailed(t *testing.T) {
	knownbug.Fails(t, "adopt-5")
	w := newWorld(t, httpProtocol)
	registry := prometheus.NewRegistry()
	registry.MustRegister(kwprom.Client(w.client))
	vessel := w.start("vessel", 1, func(context.Context, *sql.DB, string) error { return errors.New("sold out") })
	w.wantError(w.run(func(ctx context.Context) error {
		w.wantError(vessel.call(ctx, "full"), errStatus, "")
		return errChangedMind
	}), errChangedMind, "")
	w.wantMetrics(registry, `client_tries_total{cause="failed",participant="",result="failed"} 1`)
}
