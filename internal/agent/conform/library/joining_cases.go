package library

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/propagation"
	"github.com/keelwright/keelwright/internal/ticket"
)

// awkwardQuery is changed by anything that decodes a request's target and encodes it again.
const awkwardQuery = "?b=%2F%20x+y&a=%C3%A9"

var joiningCases = []testCase{
	{"joining: a caller in Go reaches the library", func(t *trial) {
		work := call(second, t.b.url()+awkwardQuery, t.add("x"), action{Do: "client"})
		t.refuse(t.peer, run(work, fail("changed its mind")), stream.Aborted, "failed", "", "changed its mind")
		t.succeed(t.peer, run(work, work), output, "1 "+clientName+" 2 "+clientName)
		t.wantCount("x", 2, second)
	}},
	{"joining: the library reaches a service in Go", func(t *trial) {
		work := call(native, t.peer.url()+awkwardQuery, t.add("x"))
		t.refuse(t.a, run(work, fail("changed its mind")), stream.Aborted, "failed")
		t.succeed(t.a, run(work, work, call(native, t.peer.url(), echo(longText))), output, "1 2 "+longText)
		t.wantCount("x", 2, native)
	}},
	{"joining: the caller's own database joins, and handlers call further services", func(t *trial) {
		work := []action{t.add("x"), call(native, t.peer.url(), t.add("x"), call(second, t.b.url(), t.add("x"), call(first, t.a.url(), t.add("y"))))}
		t.refuse(t.a, run(append(work, fail("changed its mind"))...), stream.Aborted, "failed")
		t.wantCount("x", 0, first, native, second)
		t.succeed(t.a, run(work...), output, "1 1 1 1")
		t.wantCount("x", 1, first, native, second)
		t.wantCount("y", 1, first)
	}},
	{"joining: a handler's database transactions end as they would alone", func(t *trial) {
		t.succeed(t.peer, run(call(second, t.b.url(), t.savepoints()...)), output, savepointsOutput)
		t.wantCount("x", 3, second)
	}},
	{"joining: an error status aborts nothing by itself", func(t *trial) {
		t.succeed(t.a, run(try(call(second, t.b.url()+"?failure=404", t.add("x"), fail("not found")))), output, "caught")
		t.wantCount("x", 1, second)
	}},
	{"joining: a status of 500 aborts, even if it is ignored", func(t *trial) {
		t.refuse(t.a, run(t.add("x"), try(call(second, t.b.url(), t.add("x"), fail("a bug")))), stream.Aborted)
		t.wantCount("x", 0, first, second)
	}},
	{"joining: a server error that a proxy puts on a good reply aborts, even if it is ignored", func(t *trial) {
		forwarder := forwardTo(func(u *url.URL) { u.Host = t.b.address })
		forwarder.ModifyResponse = func(r *http.Response) error {
			r.StatusCode = http.StatusBadGateway
			return nil
		}
		proxy := httptest.NewServer(forwarder)
		defer proxy.Close()
		t.refuse(t.a, run(try(call(second, proxy.URL+"/script", t.add("x")))), stream.Aborted, "failed", second, "502")
		t.wantCount("x", 0, second)
	}},
	{"joining: a conflict that a handler turns into a status is tried again", func(t *trial) {
		t.succeed(t.a, run(call(second, t.b.url(), t.add("x"), t.conflictOnce())))
		t.wantCount("x", 1, second)
	}},
	{"joining: a call with no receipt fails its try, even if its error is ignored", func(t *trial) {
		plain := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		defer plain.Close()
		hangsUp := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
		defer hangsUp.Close()
		// What a server without Keelwright has done stays, so its caller is not told of an abort.
		for url, kind := range map[string]string{plain.URL + "/": stream.Call, hangsUp.URL + "/": stream.Aborted} {
			t.refuse(t.a, run(t.add("x"), try(call(native, url))), kind)
			t.refuse(t.peer, run(call(first, t.a.url(), t.add("x"), try(call(native, url)))), kind)
		}
		t.wantCount("x", 0, first)
	}},
	{"joining: a call that cannot connect has run nothing, so it is tried again", func(t *trial) {
		gone := httptest.NewServer(nil)
		gone.Close()
		t.refuse(t.a, run(t.add("x"), call(second, gone.URL+"/script")), stream.Aborted, "unreachable", second)
		t.wantCount("x", 0, first)
	}},
	{"joining: a reply that only its connection ends may have been cut, so it aborts", func(t *trial) {
		forwarder := forwardTo(func(u *url.URL) { u.Host = t.b.address })
		forwarder.ModifyResponse = func(r *http.Response) error {
			r.Header.Del("Content-Length")
			r.Header.Set("Transfer-Encoding", "identity") // which has Go's server use no chunks
			return nil
		}
		proxy := httptest.NewServer(forwarder)
		defer proxy.Close()
		t.refuse(t.a, run(try(call(second, proxy.URL+"/script", t.add("x")))), stream.Aborted)
		t.wantCount("x", 0, second)
	}},
	{"joining: a request with no ticket is handled as before, and one with a bad ticket is not handled", func(t *trial) {
		if status, body, err := send(t.ctx, http.MethodPost, t.b.url(), of(echo("hello"))); status != http.StatusOK || string(body) != "hello" {
			t.fatalf("with no ticket, the reply was %d %q, and the error %v", status, body, err)
		}
		if status, body, err := send(t.ctx, http.MethodPost, t.b.url(), of(t.add("x")), propagation.TicketHeader, "forged"); status != http.StatusForbidden {
			t.fatalf("with a forged ticket, the reply was %d %q, and the error %v", status, body, err)
		}
		elsewhere := httptest.NewServer(forwardTo(func(u *url.URL) { u.Host, u.RawQuery = t.b.address, "another=request" }))
		defer elsewhere.Close()
		t.refuse(t.peer, run(call(second, elsewhere.URL+"/script", t.add("x"))), stream.Aborted)
		t.wantCount("x", 0, second)
	}},
	{"joining: a ticket is good for no other body, and is not used up by one", func(t *trial) {
		for _, padding := range []string{"", strings.Repeat("x", 300_000)} { // a large body waits for the agent's word
			work := []action{t.add("x"), {Do: "idle", Text: padding}}
			t.succeed(t.peer, run(call(second, t.forging(t.b.address), work...)))
			t.succeed(t.a, run(call(second, t.forging(t.b.address), work...)))
			t.succeed(t.a, run(call(native, t.forging(t.peer.http.Listener.Addr().String()), work...)))
		}
		t.wantCount("x", 4, second)
		t.wantCount("x", 2, native)
		t.wantCount("y", 0, second, native)
	}},
	{"joining: a joined response may not be cached", func(t *trial) {
		var caching atomic.Value
		forwarder := forwardTo(func(u *url.URL) { u.Host = t.b.address })
		forwarder.ModifyResponse = func(r *http.Response) error {
			caching.Store(r.Header.Get("Cache-Control"))
			return nil
		}
		watcher := httptest.NewServer(forwarder)
		defer watcher.Close()
		if t.succeed(t.peer, run(call(second, watcher.URL+"/script"))); caching.Load() != "no-store" {
			t.fatalf("its Cache-Control was %q", caching.Load())
		}
	}},
	{"joining: calls find the replica that has the work", func(t *trial) {
		replica, err := t.newNode("b2", second)
		t.check(err)
		work := call(second, t.alternate(t.b, replica), t.add("x"))
		order := run(work, work, work)
		order.ReadYourWrites = true
		t.beside(replica, func() {
			t.succeed(t.a, order, output, "1 2 3")
			t.succeed(t.peer, order, output, "4 5 6")
		})
		t.wantCount("x", 6, second)
	}},
}

// alternate returns the URL of a load balancer that sends requests to each of two nodes in turn, until the suite ends.
func (t *trial) alternate(one, other *node) string {
	var turn atomic.Int32
	balancer := httptest.NewServer(forwardTo(func(u *url.URL) { u.Host = []string{one.address, other.address}[turn.Add(1)%2] }))
	t.closers = append(t.closers, balancer.Config.Close)
	return balancer.URL + "/script"
}

// forging returns the URL of a proxy that first tries each call's ticket with other bodies. It forwards the call
// itself only if all of those were refused.
func (t *trial) forging(address string) string {
	forwarder := forwardTo(func(u *url.URL) { u.Host = address })
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		read, _ := io.ReadAll(r.Body) // one that is cut fails the call
		body, seal := string(read), r.Header.Get(propagation.SealHeader)
		other, short := strings.Replace(body, t.key("x"), t.key("y"), 1), handling(t.add("y"))
		for name, forged := range map[string]struct{ body, seal string }{
			"another body":               {other, seal},
			"a longer body":              {body + " ", seal},
			"no body":                    {"", seal},
			"another body with its seal": {short, string(ticket.NewSeal([]byte(short)))},
			"another body with no seal":  {short, ""},
		} {
			status, reply, err := send(r.Context(), r.Method, "http://"+address+r.RequestURI, forged.body,
				propagation.TicketHeader, r.Header.Get(propagation.TicketHeader), propagation.SealHeader, forged.seal)
			if status != http.StatusForbidden {
				why := fmt.Sprintf("with %s, the reply was %d %q, and the error %v", name, status, reply, err)
				http.Error(w, why, http.StatusBadGateway)
				return
			}
		}
		r.Body = io.NopCloser(strings.NewReader(body))
		forwarder.ServeHTTP(w, r)
	}))
	t.closers = append(t.closers, proxy.Config.Close)
	return proxy.URL + "/script"
}

func forwardTo(rewrite func(*url.URL)) *httputil.ReverseProxy {
	return &httputil.ReverseProxy{Transport: freshConnections, Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme = "http"
		rewrite(r.Out.URL)
	}}
}
