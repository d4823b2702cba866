// Package console shows a cluster in a browser. It asks the acceptors with an admin's credential,
// which the browser never sees. It changes nothing.
//
// That credential must not be lent to other users of the machine, nor to pages that the browser has
// open. So the data is served only to whoever sends the token, and only under the console's own names
// (against DNS rebinding). It listens on loopback, unless it is told the address of a proxy that ends TLS.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/keelwright/keelwright/internal/admin"
)

//go:embed page
var files embed.FS

// A Console is listening, and answers once it is run.
type Console struct {
	watcher
	access
	listener net.Listener
	shown    shownIDs
}

// Listen binds the console's address. The client needs a Timeout, or one silent acceptor would stop the page.
func Listen(cfg Config, client *admin.Client) (*Console, error) {
	a, err := newAccess(cfg)
	if err != nil {
		return nil, err
	}
	ln, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return nil, err
	}
	return &Console{watcher: watcher{client: client}, access: a, listener: ln}, nil
}

// URL is what to open. It holds the token, unless that is in a file.
func (c *Console) URL() string {
	switch {
	case c.public != nil:
		return c.public.String() + "/"
	case c.tokenFile != "":
		return fmt.Sprintf("http://%s/", c.listener.Addr())
	}
	return fmt.Sprintf("http://%s/#token=%s", c.listener.Addr(), c.token)
}

// Run serves until ctx ends, and then returns nil.
func (c *Console) Run(ctx context.Context) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.sample(ctx)
	wg.Go(func() { c.watch(ctx) })

	server := &http.Server{Handler: c.routes(), ReadTimeout: 10 * time.Second}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(c.listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (c *Console) routes() http.Handler {
	page, _ := fs.Sub(files, "page") // a valid name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(page))
	mux.Handle("GET /api/overview", c.withToken(func(w http.ResponseWriter, _ *http.Request) { reply(w, c.latest.Load()) }))
	mux.Handle("GET /api/transactions", c.withToken(c.transactions))
	mux.Handle("GET /api/tx/{id}", c.withToken(c.transaction))
	mux.Handle("GET /api/find", c.withToken(c.find))
	site := c.underPrefix(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" { // a probe dials the machine's address, and has no token
			fmt.Fprintln(w, "ok")
			return
		}
		if !c.knowsHost(r) {
			http.Error(w, "the console answers only as localhost, or as the host in its --url", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		site.ServeHTTP(w, r)
	})
}

func reply(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(body) // it fails only if the browser has gone
}
