package middleware_test

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/knownbug"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

func TestAKeptOutsideContextCannotWriteForATry(t *testing.T) {
	knownbug.Fails(t, "open-12")
	w := newWorld(t, httpProtocol)
	billing := w.start("billing", 1, record)
	w.wantError(w.run(func(context.Context) error {
		return errors.Join(record(outside, billing.db, "a"), keelwright.Decline("no"))
	}), keelwright.ErrAborted, "")
	w.want(billing, "")
}

func TestJoinInMiddlewareDoesNotCommitHalfAHandler(t *testing.T) {
	knownbug.Fails(t, "limit-18")
	w := newWorld(t, httpProtocol)
	billing := w.start("billing", 1, record)
	server := serveHTTP(billing.replica, joined(func(_ http.ResponseWriter, r *http.Request) {
		defer func() { _ = recover() }() // as middleware between Join and the handler may
		check(record(r.Context(), billing.db, "half"))
		panic("a bug")
	}))
	defer server.Close()
	_ = w.run(func(ctx context.Context) error {
		return post(kwhttp.Client("billing"), must(http.NewRequestWithContext(ctx, "POST", server.URL, nil)))
	})
	w.want(billing, "")
}
