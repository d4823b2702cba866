package reference

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"

	"github.com/keelwright/keelwright/internal/agent/stream"
)

const (
	ticketHeader   = "keelwright-ticket"
	receiptsHeader = "keelwright-receipts"
	refusalHeader  = "keelwright-refusal"
)

type scopeKey struct{}

// ScopeOf returns that of a request that has joined a transaction, or nil.
func ScopeOf(r *http.Request) *Scope {
	s, _ := r.Context().Value(scopeKey{}).(*Scope)
	return s
}

// Middleware has a request that carries a ticket join its transaction.
func (lib *Library) Middleware(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Values(ticketHeader) == nil {
			next.ServeHTTP(w, r)
			return
		}
		if err := lib.join(w, r, next); err != nil {
			w.Header().Set(refusalHeader, "unavailable")
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

func (lib *Library) join(w http.ResponseWriter, r *http.Request, next http.Handler) error {
	l := lib.awaitLink()
	if l == nil {
		return errAgentGone
	}
	joined, err := l.ask(stream.Request{Op: "join", Ticket: r.Header.Get(ticketHeader), Request: r.Method + " " + r.RequestURI})
	if err != nil {
		return err
	}
	if joined.Scope == "" {
		setHeaders(w.Header(), joined.Headers)
		w.WriteHeader(joined.Status)
		_, _ = io.WriteString(w, joined.Body) // a caller that misses it fails its try
		return nil
	}
	s := &Scope{link: l, Token: joined.Scope, Client: joined.Client}
	defer s.release()
	r = r.Clone(context.WithValue(r.Context(), scopeKey{}, s))
	r.Header.Del(ticketHeader)
	held := httptest.NewRecorder() // the receipts go in a header, and are known only when the handler has returned
	next.ServeHTTP(held, r)
	ended, err := l.ask(stream.Request{Op: "end", Scope: s.Token, Status: held.Code})
	if err != nil {
		return err
	}
	maps.Copy(w.Header(), held.Header())
	setHeaders(w.Header(), ended.Headers)
	w.WriteHeader(held.Code)
	_, _ = w.Write(held.Body.Bytes()) // likewise
	return nil
}

func setHeaders(to http.Header, headers map[string]string) {
	for name, value := range headers {
		to.Set(name, value)
	}
}

// Send makes an HTTP call that joins the transaction at the named service.
func (s *Scope) Send(service, method, url string, body []byte) (status int, reply []byte, err error) {
	request, err := http.NewRequest(method, url, nil)
	if err != nil {
		return 0, nil, err
	}
	call, err := s.link.ask(stream.Request{Op: "call", Scope: s.Token, Service: service, Request: method + " " + request.URL.RequestURI()})
	if err != nil {
		return 0, nil, err
	}
	setHeaders(request.Header, call.Headers)
	for {
		called := stream.Request{Op: "called", Scope: s.Token, Call: call.Call}
		try := request.Clone(context.Background())
		try.Body, try.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		response, err := http.DefaultTransport.RoundTrip(try)
		if err == nil {
			reply, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if err != nil {
			called.Detail = err.Error()
		} else if response.Close && response.ContentLength < 0 && response.TransferEncoding == nil {
			called.Detail = "the reply ended only with its connection, so it may have been cut"
		} else if status, called.Receipts = response.StatusCode, response.Header.Get(receiptsHeader); called.Receipts == "" {
			called.Refusal, called.Detail = response.Header.Get(refusalHeader), fmt.Sprintf("%s: %.512s", response.Status, reply)
		}
		if verdict, err := s.link.ask(called); err != nil || !verdict.Again {
			return status, reply, err
		}
	}
}
