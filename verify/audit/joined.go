//go:build linux

package main

import (
	"context"
	"database/sql"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// joins reports whether a service takes its steps as HTTP calls of its own, as docs/guides/joining.md has it.
func (s settings) joins(service string) bool {
	return s.Habits.Joined && (s.Stores[service] == "postgres" || s.Stores[service] == "mariadb")
}

// serveJoined answers such calls with ordinary database/sql code, until the process ends.
func serveJoined(name string, service *keelwright.Service, st sqlStore) error {
	os.Remove(socketOf(name)) // left by a kill, if it exists
	ln, err := net.Listen("unix", socketOf(name))
	if err != nil {
		return err
	}
	db := st.WorkStore.(interface {
		DB(*keelwright.Service) *sql.DB
	}).DB(service)
	routes := kwhttp.Handler(service, http.HandlerFunc(func(rw http.ResponseWriter, req *http.Request) {
		payload, err := io.ReadAll(req.Body)
		text := runOf(payload, name)
		if err == nil {
			_, err = db.ExecContext(req.Context(), fmt.Sprintf("INSERT INTO ledger VALUES ('%s', '%s')", keelwright.ID{}, text))
		}
		if err != nil {
			http.Error(rw, err.Error(), http.StatusInternalServerError)
			return
		}
		io.WriteString(rw, text)
	}))
	go http.Serve(ln, http.HandlerFunc(func(rw http.ResponseWriter, req *http.Request) {
		if routes.ServeHTTP(rw, req); rand.N(100) == 0 {
			panic(http.ErrAbortHandler) // the work is done, and the reply is lost
		}
	}))
	return nil
}

// callJoined makes a step as an HTTP call. If the reply is lost it calls once more, as careless code
// would, though the first call's work must then keep the try from committing.
func callJoined(ctx context.Context, op keelwright.Op) (body []byte, err error) {
	client := http.Client{Transport: kwhttp.Transport(op.Service, &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socketOf(op.Service))
		},
	})}
	var reply *http.Response
	for i := 0; i < 2 && reply == nil; i++ {
		req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://service/book", strings.NewReader(string(op.Payload)))
		reply, err = client.Do(req)
	}
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if body, err = io.ReadAll(reply.Body); err == nil && reply.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", reply.Status, body)
	}
	return body, err
}
