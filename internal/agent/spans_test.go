package agent

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/agent/reference"
)

func TestTheAgentSendsTheSpansOfALibrarysTrace(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	var mu sync.Mutex
	var sent []byte
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.URL.Path == "/v1/traces" {
			sent = append(sent, must(io.ReadAll(r.Body))...)
		}
	}))
	defer collector.Close()
	h.handler.Store(new(handler(func(*reference.Scope) error { return nil })))
	h.config.Traces = collector.URL
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- Run(ctx, h.config, slog.New(slog.DiscardHandler)) }()
	h.cluster.Await("yard")

	socket := must(net.Dial("unix", h.config.Socket))
	defer socket.Close()
	h.check(socket.SetDeadline(time.Now().Add(time.Minute)))
	replies := bufio.NewReader(socket)
	fmt.Fprintln(socket, `{"id":1,"op":"hello","version":3}`)
	must(replies.ReadString('\n'))
	fmt.Fprintln(socket, `{"id":2,"op":"commit","ops":[{"service":"yard"}],"traceparent":"00-6162636465666768696a6b6c6d6e6f70-0102030405060708-01"}`)
	if reply := must(replies.ReadString('\n')); strings.Contains(reply, "error") {
		t.Fatal(reply)
	}
	stop()
	h.check(<-stopped)

	mu.Lock()
	defer mu.Unlock()
	for _, want := range []string{`"traceId":"6162636465666768696a6b6c6d6e6f70"`, `"parentSpanId":"0102030405060708"`, "keelwright.Commit", "keelwright.try", "keelwright.decide", "keelwright.vote yard"} {
		if !bytes.Contains(sent, []byte(want)) {
			t.Errorf("the collector was not sent %q", want)
		}
	}
}

func TestAMistypedCollectorIsRefused(t *testing.T) {
	if err := Run(t.Context(), Config{Traces: "localhost:4318"}, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "http://") {
		t.Errorf("Run returned %v", err)
	}
}
