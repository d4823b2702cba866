package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/keelwright/keelwright"
	pb "github.com/keelwright/keelwright/api/keelwright/v1"
)

const (
	// maxRequestBytes has room for the largest transaction in base64.
	maxRequestBytes = keelwright.MaxServices * keelwright.MaxPayloadBytes * 3 / 2
	maxCalls        = 1 << 14
	readTimeout     = 10 * time.Second
	idleTimeout     = 2 * time.Minute
	drainTimeout    = 5 * time.Second // as long as a participant's
)

// ServeAPI offers the client's powers to whoever can connect to ln, which should come from
// [Listen]. When ctx ends it gives the calls in progress a few seconds, and returns nil.
func ServeAPI(ctx context.Context, ln net.Listener, client *keelwright.Client, logger *slog.Logger) error {
	mux := http.NewServeMux()
	mux.Handle(pb.NewTransactionServiceHandler(newTransactions(client), connect.WithReadMaxBytes(maxRequestBytes), withCodecs))
	server := &http.Server{
		Handler:           refuseBrowsers(limitCalls(limitArrivals(mux))),
		Protocols:         new(http.Protocols),
		ReadHeaderTimeout: readTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true) // gRPC on a Unix socket

	failed := make(chan error, 1)
	go func() { failed <- server.Serve(ln) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if server.Shutdown(drain) != nil {
		return server.Close()
	}
	return nil
}

// refuseBrowsers keeps out web pages, which a browser may give its certificate. A browser puts Origin on
// every POST, and every call here is one. Comparing it with Host, as the usual defence against
// forged requests does, would let in a page whose own name has been pointed at 127.0.0.1.
func refuseBrowsers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, ok := r.Header["Origin"]; ok {
			reject(w, r, connect.CodePermissionDenied, "the agent does not serve browsers, and this request has an Origin header")
			return
		}
		next.ServeHTTP(w, r)
	})
}

func limitCalls(next http.Handler) http.Handler {
	calls := make(chan struct{}, maxCalls)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case calls <- struct{}{}:
			defer func() { <-calls }()
			next.ServeHTTP(w, r)
		default:
			reject(w, r, connect.CodeResourceExhausted, "the agent has too many calls in progress")
		}
	})
}

// reject answers in whichever protocol the caller speaks.
func reject(w http.ResponseWriter, r *http.Request, code connect.Code, why string) {
	_ = connect.NewErrorWriter().Write(w, r, connect.NewError(code, errors.New(why))) // it fails only if the caller has gone
}
