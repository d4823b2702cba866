// Package kwhttp carries a Keelwright transaction through an application's own HTTP calls.
//
// The caller uses a [Client] inside [keelwright.Client.Run], and the service calls [Install] on its
// server. What the handler then does with the request's context, through the database/sql driver of
// store/postgres or store/mysql or through another Client, commits or aborts with the transaction.
// Outside a transaction neither changes anything. docs/guides/joining.md is the guide.
package kwhttp

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/propagation"
)

// Install has each request to a server that carries a transaction join it at the service, or at whichever of
// several its ticket names. Any other request is handled as before. Call it before the server starts. It returns the server.
//
// A request joins before any of the server's own code sees it, so what middleware writes is part of the transaction.
// That holds even if the server's Handler is wrapped or replaced afterwards. Install does not replace the service's
// own authentication. A request whose ticket is no good is refused with 403, since its sender expects that it can be undone.
//
// A status of 408, or of 500 or more, aborts the try, since the handler may have stopped halfway.
// So does a panic. If the server has middleware that recovers from those, or that runs the handler on another goroutine, put a [Guard] inside it.
//
// A joined response is sent only when the handler returns, so it cannot be streamed or hijacked. For HTTP/2
// without TLS, use the server's Protocols, and not package h2c.
func Install(server *http.Server, service *keelwright.Service, more ...*keelwright.Service) *http.Server {
	services := append([]*keelwright.Service{service}, more...)
	first := &handler{services, server.Handler}
	server.Handler = first
	// The server calls both hooks before it first reads its Handler. Either will do, if the other is replaced.
	comeFirst := sync.OnceFunc(func() {
		if front, ours := server.Handler.(*handler); !ours {
			server.Handler = &handler{services, server.Handler}
		} else if front != first { // Install was called again, for other services
			server.Handler = &handler{slices.Concat(front.services, services), front.next}
		}
	})
	base, conn := server.BaseContext, server.ConnContext
	server.BaseContext = func(l net.Listener) context.Context {
		if comeFirst(); base != nil {
			return base(l)
		}
		return context.Background()
	}
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if comeFirst(); conn != nil {
			return conn(ctx, c)
		}
		return ctx
	}
	return server
}

type handler struct {
	services []*keelwright.Service
	next     http.Handler
}

var errNotFirst = errors.New("other code has handled this request before it could join, outside the transaction: " +
	"call kwhttp.Install on the server that receives it, after setting that server's fields")

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// A handler that took the connection over for HTTP/2 would serve its requests without our seeing them.
	if r.Method == "PRI" {
		http.Error(w, "for HTTP/2 without TLS, set the server's Protocols", http.StatusHTTPVersionNotSupported)
		return
	} else if strings.Contains(strings.ToLower(strings.Join(r.Header["Upgrade"], ",")), "h2c") {
		r.Header.Del("Upgrade")
	}
	next := cmp.Or[http.Handler](h.next, http.DefaultServeMux)
	tickets := r.Header.Values(propagation.TicketHeader)
	if len(tickets) == 0 {
		next.ServeHTTP(w, r)
		return
	}
	ctx, call, err := h.admit(r, tickets[0])
	if err != nil {
		refuse(w, err)
		return
	}
	watch := &watch{Context: ctx}
	joined := r.Clone(watch)
	joined.Header.Del(propagation.TicketHeader) // a handler may log its headers, or pass them on
	held := &heldResponse{header: w.Header(), watch: watch}
	receipts := watch.guard.Handle(r.Context(), call, func() error {
		next.ServeHTTP(held, joined)
		return cmp.Or(watch.failure(), held.failure)
	})
	length := strconv.Itoa(held.body.Len())
	w.Header().Set(propagation.ReceiptsHeader, receipts)
	w.Header().Set(propagation.LengthHeader, length)
	w.Header().Set("Cache-Control", "no-store") // it shows changes that may never commit
	closes := r.Close || !r.ProtoAtLeast(1, 1) || w.Header().Get("Connection") == "close"
	if closes && r.Method != http.MethodHead { // or a reply that is cut could look whole
		w.Header().Set("Content-Length", length)
	}
	w.WriteHeader(cmp.Or(held.status, http.StatusOK))
	_, _ = w.Write(held.body.Bytes()) // a caller that misses it fails the transaction
}

func (h *handler) admit(r *http.Request, ticket string) (ctx context.Context, call *keelwright.Call, err error) {
	if server, _ := r.Context().Value(http.ServerContextKey).(*http.Server); server != nil && server.Handler != h {
		return nil, nil, errNotFirst
	}
	for _, service := range h.services {
		if ctx, call, err = service.Admit(r.Context(), ticket, describe(r)); !errors.Is(err, keelwright.ErrBadTicket) {
			break
		}
	}
	return ctx, call, err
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

	failure error // of any status that it was given, though only the first is sent
	watch   *watch
}

func (h *heldResponse) Header() http.Header {
	h.watch.responding() // a writer that wraps this one may hold back all the rest
	return h.header
}

func (h *heldResponse) WriteHeader(status int) {
	h.watch.responding()
	h.failure = cmp.Or(h.failure, propagation.ServerError(status))
	if h.status == 0 && status >= http.StatusOK {
		h.status = status
	}
}

func (h *heldResponse) Write(p []byte) (int, error) {
	if h.status == 0 {
		h.WriteHeader(http.StatusOK)
	} else {
		h.watch.responding()
	}
	return h.body.Write(p)
}

// Flush sends nothing. It is here for handlers that assume an [http.Flusher].
func (h *heldResponse) Flush() { h.watch.responding() }
