package reference

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/agent/stream"
)

const (
	ticketHeader   = "keelwright-ticket"
	sealHeader     = "keelwright-seal"
	receiptsHeader = "keelwright-receipts"
	refusalHeader  = "keelwright-refusal"
)

// A Route is a handler that may join. Its scope is nil if the request has no ticket. It returns its response, or fails, with a 500 unless it gives a status.
type Route func(s *Scope, r *http.Request) (status int, body []byte, err error)

// Join wraps a handler. Its part in the caller's transaction begins and ends with it.
func (lib *Library) Join(route Route) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Values(ticketHeader) == nil {
			status, body, _ := route.answer(nil, r) // the response shows the error
			respond(w, status, body)
		} else if err := lib.join(w, r, route); err != nil {
			refusal := "away"
			if r.Header.Values(ticketHeader) == nil { // its handler has run
				refusal = "unavailable"
			}
			w.Header().Set(refusalHeader, refusal)
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

func (route Route) answer(s *Scope, r *http.Request) (status int, body []byte, err error) {
	if status, body, err = route(s, r); err != nil {
		return cmp.Or(status, http.StatusInternalServerError), []byte(err.Error()), err
	}
	return status, body, nil
}

func respond(w http.ResponseWriter, status int, body []byte) {
	w.WriteHeader(status)
	_, _ = w.Write(body) // a caller that misses it fails its try
}

func (lib *Library) join(w http.ResponseWriter, r *http.Request, route Route) error {
	l := lib.awaitLink()
	if l == nil {
		return errAgentGone
	}
	joined, err := l.askToJoin(r)
	if err != nil {
		return err
	}
	if joined.Scope == "" {
		setHeaders(w.Header(), joined.Headers)
		respond(w, joined.Status, []byte(joined.Body))
		return nil
	}
	s := &Scope{link: l, Token: joined.Scope, Client: joined.Client}
	r.Header.Del(ticketHeader)
	r.Header.Del(sealHeader)
	status, body, err := route.answer(s, r)
	ended, err := l.ask(stream.Request{Op: "end", Scope: s.Token, Status: status, Error: report(err), MayDoNothing: s.idle})
	if err != nil {
		return err
	}
	setHeaders(w.Header(), ended.Headers)
	respond(w, status, body)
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
	call, err := s.link.ask(stream.Request{Op: "call", Scope: s.Token, Service: service,
		Request: method + " " + request.URL.RequestURI(), Seal: sealOf(rand.Text(), body)})
	if err != nil {
		return 0, nil, err
	}
	setHeaders(request.Header, call.Headers)
	for ; ; request.Close = true { // on one connection, every try would reach the same process
		called := stream.Request{Op: "called", Scope: s.Token, Call: call.Call}
		status = 0
		var connected atomic.Bool // Go's transport may send a request, and then fail to connect for a repeat
		try := request.Clone(httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{
			GotConn: func(httptrace.GotConnInfo) { connected.Store(true) },
		}))
		try.Body, try.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		response, err := http.DefaultTransport.RoundTrip(try)
		if err == nil {
			reply, err = io.ReadAll(response.Body)
			response.Body.Close()
		}
		if err != nil {
			if called.Detail = err.Error(); !connected.Load() {
				called.Refusal = "unsent"
			}
		} else if response.Close && response.ContentLength < 0 && response.TransferEncoding == nil {
			called.Detail = "the reply ended only with its connection, so it may have been cut"
		} else if status, called.Receipts = response.StatusCode, response.Header.Get(receiptsHeader); called.Receipts == "" {
			called.Refusal, called.Detail = response.Header.Get(refusalHeader), fmt.Sprintf("%s: %.512s", response.Status, reply)
		}
		called.Status = status
		if verdict, err := s.link.ask(called); err != nil || !verdict.Again {
			return status, reply, err
		}
	}
}
