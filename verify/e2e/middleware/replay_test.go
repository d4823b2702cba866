package middleware_test

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/propagation"
	"github.com/keelwright/keelwright/internal/ticket"
	"github.com/keelwright/keelwright/middleware/kwhttp"
	"github.com/keelwright/keelwright/store/postgres"
)

// A headerLog is a proxy that logs the headers of each request before it passes that on.
type headerLog func(http.Header)

func (log headerLog) RoundTrip(r *http.Request) (*http.Response, error) {
	log(r.Header.Clone())
	return http.DefaultTransport.RoundTrip(r)
}

func (log headerLog) order(ctx context.Context, url, body string) error {
	return post(&http.Client{Transport: kwhttp.Transport("yard", log)}, must(http.NewRequestWithContext(ctx, "POST", url, strings.NewReader(body))))
}

func replay(header http.Header, url, body string) error {
	request := must(http.NewRequest("POST", url, strings.NewReader(body)))
	request.Header = header
	return post(http.DefaultClient, request)
}

// The outsider comes first, so the service cannot know the ticket for a used one. Nor can another replica, later.
func TestATicketIsGoodForNoOtherBody(t *testing.T) {
	w := newWorld(t, httpProtocol)
	yard := w.start("yard", 1, record)
	url := "http://" + yard.addresses[0] + "/orders"
	outsider := headerLog(func(header http.Header) {
		for _, body := range []string{"ours", "mine too", "min"} {
			w.wantError(replay(header, url, body), nil, "403 Forbidden")
		}
		header.Set(propagation.SealHeader, string(ticket.NewSeal([]byte("ours"))))
		w.wantError(replay(header, url, "ours"), nil, "another body")
		header.Del(propagation.SealHeader)
		w.wantError(replay(header, url, "ours"), nil, "another body")
	})
	check(w.run(func(ctx context.Context) error {
		return errors.Join(outsider.order(ctx, url, "mine"), outsider.order(ctx, url, ""))
	}))
	w.want(yard, "desk:mine desk:")
}

func TestAUsedTicketRunsNoHandlerAgain(t *testing.T) {
	for replica, name := range []string{"control, at the same replica", "at another replica"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, httpProtocol)
			var runs atomic.Int64
			yard := w.start("yard", 2, func(ctx context.Context, db *sql.DB, order string) error {
				runs.Add(1)
				return record(ctx, db, order)
			})
			w.wantNoReplay(yard.addresses[0], yard.addresses[replica], &runs)
		})
	}
}

func TestAStoreThatKeepsNoTicketsRunsNoJoinedCall(t *testing.T) {
	w := newWorld(t, httpProtocol)
	var runs atomic.Int64
	var addresses [2]string
	dsn, profile := w.newSchema(), w.cluster.ServiceProfile("yard")
	for i := range addresses {
		store := must(postgres.Open(t.Context(), dsn, postgres.NoHandler))
		defer store.Close()
		replica := must(keelwright.Start(t.Context(), profile, struct{ keelwright.WorkStore }{store})) // which keeps no tickets
		defer replica.Close()
		addresses[i] = w.listen(t, replica, func(ctx context.Context, _ string) error {
			runs.Add(1)
			keelwright.MayDoNothing(ctx)
			return nil
		}, func(string) {})
	}
	w.cluster.Await("yard")
	var logged http.Header
	w.wantError(w.run(func(ctx context.Context) error {
		return headerLog(func(h http.Header) { logged = h }).order(ctx, "http://"+addresses[0]+"/orders", "mine")
	}), keelwright.ErrAborted, "UseTicket")
	w.wantError(replay(logged, "http://"+addresses[1]+"/orders", "mine"), nil, "UseTicket")
	if runs.Load() > 0 {
		t.Errorf("the handler ran %d times", runs.Load())
	}
}

// wantNoReplay commits a call at one address, and sends its headers to another.
func (w *world) wantNoReplay(first, second string, runs *atomic.Int64) {
	var logged http.Header
	check(w.run(func(ctx context.Context) error {
		return headerLog(func(h http.Header) { logged = h }).order(ctx, "http://"+first+"/orders", "mine")
	}))
	before := runs.Load()
	if err := replay(logged, "http://"+second+"/orders", "mine"); runs.Load() > before {
		w.Errorf("the handler ran again, and the outsider was told %v", err)
	}
}
