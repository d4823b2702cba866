//go:build linux

package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/middleware/kwhttp"
)

// joins reports whether a service takes its steps as calls of its own, as docs/guides/joining.md has it.
func (s settings) joins(service string) bool {
	return s.Habits.Joined && slices.Contains([]string{"postgres", "mariadb", "reserve"}, s.Stores[service])
}

// An application is the ordinary database/sql code behind a service's joined calls.
type application struct {
	habits
	name, driver string
	db           *sql.DB
	record       *recorder
	events       *publisher          // if it has an outbox
	reserves     *keelwright.Service // in place of db, on the reservation store
}

func insertion(run string) string {
	return fmt.Sprintf("INSERT INTO ledger VALUES ('%s', '%s')", keelwright.ID{}, run)
}

// book makes one entry in the ledger, and returns it.
func (a application) book(ctx context.Context, payload []byte) (string, error) {
	text := runOf(payload, a.name)
	if a.reserves != nil {
		return text, a.reserve(ctx, text)
	}
	insert := insertion(text)
	if a.Seats && rand.N(3) == 0 {
		if err := a.sellSeat(ctx); err != nil {
			return "", err
		}
	}
	if !a.Careless && !a.Events {
		_, err := a.db.ExecContext(ctx, insert)
		return text, err
	}
	tx, err := a.db.BeginTx(ctx, nil)
	if err != nil {
		return "", err
	}
	defer tx.Rollback()
	time.Sleep(rand.N(2 * time.Millisecond)) // so that a caller may hang up at any stage
	if _, err = tx.ExecContext(ctx, insert); err == nil && a.Events {
		err = a.events.add(ctx, tx, text)
	}
	if err != nil {
		return "", err
	}
	return text, tx.Commit()
}

// serveJoined answers such calls until the process ends.
func serveJoined(ctx context.Context, h habits, w *watched, service *keelwright.Service, st store) (err error) {
	app := application{habits: h, record: w.record, name: w.record.node}
	if st, ok := st.(sqlStore); ok {
		app.driver, app.db = st.driver, st.WorkStore.(interface {
			DB(*keelwright.Service) *sql.DB
		}).DB(service)
	} else {
		app.reserves = service
	}
	if h.Events {
		if app.events, err = startPublisher(ctx, app.db, w); err != nil {
			return err
		}
	}
	os.Remove(socketOf(w.process)) // left by a kill, if it exists
	ln, err := net.Listen("unix", socketOf(w.process))
	if err != nil {
		return err
	}
	if h.GRPC {
		go app.grpcServer(service).Serve(ln)
		return nil
	}
	routes := kwhttp.Install(&http.Server{Handler: http.HandlerFunc(func(rw http.ResponseWriter, req *http.Request) {
		payload, err := io.ReadAll(req.Body)
		if err == nil && h.Halfway && app.db != nil && rand.N(8) == 0 {
			app.stopHalfway(rw, req, payload)
			return
		}
		var text string
		if err == nil {
			err = kwhttp.Join(req, func(ctx context.Context) (err error) {
				text, err = app.book(ctx, payload)
				return err
			})
		}
		if err != nil {
			http.Error(rw, err.Error(), http.StatusInternalServerError)
			return
		}
		io.WriteString(rw, text)
	})}, service)
	go http.Serve(ln, http.HandlerFunc(func(rw http.ResponseWriter, req *http.Request) { // it stands for the network
		req = req.WithContext(context.WithValue(req.Context(), http.ServerContextKey, routes))
		if h.Careless && rand.N(50) == 0 {
			rw = cutReply{rw}
		}
		if routes.Handler.ServeHTTP(rw, req); rand.N(100) == 0 {
			panic(http.ErrAbortHandler) // the work is done, and the reply is lost
		}
	}))
	return nil
}

// callJoined makes a step as a call of the service's own.
func (c *client) callJoined(ctx context.Context, op keelwright.Op) ([]byte, error) {
	call := func(ctx context.Context) ([]byte, error) { return c.callHTTP(ctx, op) }
	if c.Habits.GRPC {
		call = func(ctx context.Context) ([]byte, error) { return c.callGRPC(ctx, op) }
	}
	if c.Habits.Careless {
		return c.carelessly(ctx, call)
	}
	return call(ctx)
}

// callHTTP calls once more if the reply is lost, as careless code would, though the first call's work must then
// keep the try from committing.
func (c *client) callHTTP(ctx context.Context, op keelwright.Op) (body []byte, err error) {
	var transport http.RoundTripper = &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return c.dialService(ctx, op.Service) },
	}
	if c.Habits.Careless {
		transport = eavesdropper{transport, c.record, op.Service}
	}
	client := http.Client{Transport: kwhttp.Transport(op.Service, transport)}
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

// dialService connects to any replica that listens, as a load balancer would.
func (c *client) dialService(ctx context.Context, service string) (net.Conn, error) {
	var failures error
	processes := c.processesOf(service)
	for _, i := range rand.Perm(len(processes)) {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", socketOf(processes[i]))
		if err != nil {
			failures = errors.Join(failures, err)
		} else if c.Habits.Careless && rand.N(100) == 0 {
			return cutRequest{conn}, nil
		} else {
			return conn, nil
		}
	}
	return nil, failures
}
