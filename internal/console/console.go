// Package console shows a cluster in a browser. It runs on the operator's machine, and asks the
// acceptors with the operator's credential, which the browser never sees. It changes nothing.
//
// That credential must not be lent to other users of the machine, nor to pages that the browser has
// open. So the data is served only on loopback, only under a loopback name (against DNS rebinding),
// and only to whoever sends the token that is in the fragment of the console's URL.
package console

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
)

//go:embed page
var files embed.FS

// A Console is listening, and answers once it is run.
type Console struct {
	watcher
	listener net.Listener
	token    string
}

// Listen binds a loopback address. The client needs a Timeout, or one silent acceptor would stop the page.
func Listen(address string, client *admin.Client) (*Console, error) {
	if !isLoopback(address) {
		return nil, fmt.Errorf("the console listens only on loopback, such as 127.0.0.1:7480, not on %q: to see it from another machine, use ssh -L", address)
	}
	ln, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return &Console{watcher: watcher{client: client}, listener: ln, token: rand.Text()}, nil
}

func isLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && (host == "localhost" || net.ParseIP(host).IsLoopback())
}

// URL is what to open. Whoever has it can read the console.
func (c *Console) URL() string { return fmt.Sprintf("http://%s/#token=%s", c.listener.Addr(), c.token) }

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
	mux.Handle("GET /api/tx/{id}", c.withToken(c.transaction))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isLoopback(r.Host) && !isLoopback(r.Host+":80") {
			http.Error(w, "the console answers only as localhost", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

func (c *Console) withToken(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.token)) == 0 {
			http.Error(w, "Open the whole address that `keelwright console` printed.", http.StatusUnauthorized)
			return
		}
		next(w, r)
	}
}

func (c *Console) transaction(w http.ResponseWriter, r *http.Request) {
	id, err := keelwright.ParseID(r.PathValue("id"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	views := c.client.Transaction(r.Context(), id)
	verdict := admin.Conclude(views)
	reply(w, map[string]any{"outcome": verdict.Outcome, "summary": verdict.Summary(), "acceptors": views})
}

func reply(w http.ResponseWriter, body any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(body) // it fails only if the browser has gone
}
