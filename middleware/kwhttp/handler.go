// Package kwhttp carries a Keelwright transaction through an application's own HTTP calls.
//
// The caller uses a [Client] inside [keelwright.Client.Run], and the service wraps its routes in
// [Handler]. What the handler then does with the request's context, through the database/sql driver of
// store/postgres or store/mysql or through another Client, commits or aborts with the transaction.
// Outside a transaction neither changes anything. docs/guides/joining.md is the guide.
package kwhttp

import (
	"bytes"
	"cmp"
	"net/http"
	"strconv"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/propagation"
)

// Handler has a request that carries a transaction join it at the service, and passes any other
// request on untouched. It does not replace the service's own authentication.
//
// A request whose ticket is no good is refused with 403, since its sender expects that it can be
// undone. A ticket names the method, path and query, so nothing in front of Handler may rewrite those.
// Middleware that writes to the database belongs behind Handler, where the request has joined.
//
// A joined response is sent only when next returns, so it cannot be streamed or hijacked.
func Handler(service *keelwright.Service, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tickets := r.Header.Values(propagation.TicketHeader)
		if len(tickets) == 0 {
			next.ServeHTTP(w, r)
			return
		}
		if err := propagation.CheckNoPlainTx(r.Context()); err != nil {
			refuse(w, err)
			return
		}
		ctx, call, err := service.Admit(r.Context(), tickets[0], describe(r))
		if err != nil {
			refuse(w, err)
			return
		}
		joined := r.Clone(ctx)
		joined.Header.Del(propagation.TicketHeader) // a handler may log its headers, or pass them on
		held := &heldResponse{header: w.Header()}
		receipts := propagation.Handle(r.Context(), call, func() error {
			next.ServeHTTP(held, joined)
			return nil
		})
		w.Header().Set(propagation.ReceiptsHeader, receipts)
		w.Header().Set("Cache-Control", "no-store") // it shows changes that may never commit
		closes := r.Close || !r.ProtoAtLeast(1, 1) || w.Header().Get("Connection") == "close"
		if closes && r.Method != http.MethodHead { // or a reply that is cut could look whole
			w.Header().Set("Content-Length", strconv.Itoa(held.body.Len()))
		}
		w.WriteHeader(cmp.Or(held.status, http.StatusOK))
		_, _ = w.Write(held.body.Bytes()) // a caller that misses it fails the transaction
	})
}

// describe returns what a ticket is good for.
func describe(r *http.Request) string {
	return cmp.Or(r.Method, http.MethodGet) + " " + r.URL.RequestURI()
}

func refuse(w http.ResponseWriter, err error) {
	refusal := propagation.RefusalOf(err)
	w.Header().Set(propagation.RefusalHeader, string(refusal))
	if refusal == propagation.Elsewhere {
		// Behind a load balancer that works by connections, the next try needs a new one.
		w.Header().Set("Connection", "close")
	}
	http.Error(w, err.Error(), refusal.Status())
}

// A heldResponse waits for the receipts, which go in the header but are known only when the handler returns.
type heldResponse struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (h *heldResponse) Header() http.Header { return h.header }

func (h *heldResponse) WriteHeader(status int) {
	if h.status == 0 && status >= http.StatusOK {
		h.status = status
	}
}

func (h *heldResponse) Write(p []byte) (int, error) {
	h.WriteHeader(http.StatusOK)
	return h.body.Write(p)
}

// Flush does nothing. It is here for handlers that assume an [http.Flusher].
func (h *heldResponse) Flush() {}
