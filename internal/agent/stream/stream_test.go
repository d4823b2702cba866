package stream_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/agent/stream"
	"github.com/keelwright/keelwright/internal/propagation"
	"github.com/keelwright/keelwright/internal/ticket"
	"github.com/keelwright/keelwright/keelwrighttest"
)

// A raw is a connection on which a test writes the lines itself.
type raw struct {
	*testing.T
	socket net.Conn
	lines  *bufio.Reader
}

func dial(t *testing.T, path string) *raw {
	socket, err := net.Dial("unix", path)
	check(t, err)
	t.Cleanup(func() { socket.Close() })
	check(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	return &raw{t, socket, bufio.NewReader(socket)}
}

func greet(t *testing.T, path string) *raw {
	r := dial(t, path)
	r.ask(`{"id":1,"op":"hello","version":3}`)
	return r
}

func (r *raw) send(format string, args ...any) {
	r.Helper()
	_, err := fmt.Fprintf(r.socket, format+"\n", args...)
	check(r, err)
}

func (r *raw) next() (m stream.Message) {
	r.Helper()
	line, err := r.lines.ReadBytes('\n')
	check(r, err)
	check(r, json.Unmarshal(line, &m))
	return m
}

func (r *raw) ask(format string, args ...any) stream.Message {
	r.Helper()
	r.send(format, args...)
	return r.next()
}

func (r *raw) wantError(m stream.Message, kind, words string) {
	r.Helper()
	if m.Error == nil || m.Error.Kind != kind || !strings.Contains(m.Error.Message, words) {
		r.Errorf("got %+v with the error %#v, want the error %s with %q", m, m.Error, kind, words)
	}
}

// A countingStore counts the parts that it is asked to prepare.
type countingStore struct {
	idleStore
	prepares atomic.Int32
}

func (s *countingStore) Prepare(context.Context, keelwright.Request) error {
	s.prepares.Add(1)
	return nil
}

// Begin says that work is meant to pass Prepare by.
func (s *countingStore) Begin(ctx context.Context, service string, info keelwright.WorkInfo) (keelwright.Work, error) {
	return s.idleStore.Begin(ctx, service, info)
}

func TestProtocol(t *testing.T) {
	cluster := keelwrighttest.New(t)
	client, _ := serve(t, cluster)
	yard, _ := serve(t, cluster, "yard")
	counter := new(countingStore)
	cluster.Serve(counter, "counter")

	t.Run("bad input gets a clear error", func(t *testing.T) {
		r := dial(t, client)
		r.wantError(r.ask(`{"id":1,"op":"commit"}`), stream.Protocol, "the first request must be")
		r.wantError(r.ask(`{"id":1,"op":"hello","version":2}`), stream.Protocol, "speaks version 2 of the protocol, and this agent version 3")
		r = greet(t, client)
		for line, words := range map[string]string{
			`{"id":2,"op":"comit"}`:                                        `no operation "comit"`,
			`{"op":"commit"}`:                                              `needs an "id"`,
			`{"id":"two","op":"commit"}`:                                   "id",
			`{"id":2,"op":"run","readYourWrite":true}`:                     `"readYourWrite"`,
			`{"op":"run","key":{"service":"a","key":"\ud800"},"id":2}`:     "surrogate",
			`{"id":2,"op":"commit","ops":[{"service":"a","payload":"!"}]}`: "base64",
			`{"id":2,"op":"commit","key":{"service":"a","key":"b"}}`:       "only exec and run",
			`{"id":2,"op":"run","ops":[]}`:                                 "only commit and exec",
			`{"id":2,"op":"run","timeoutMs":-1}`:                           "timeoutMs",
			`{"id":2,"op":"run","timeoutMs":600001}`:                       "at most 600000",
			`{"id":2,"op":"step"}`:                                         `needs a "scope"`,
			`{"op":"proceed"}`:                                             `needs the "tx"`,
			`{"id":2,"op":"serve","services":["yard"]}`:                    "--service",
			`{"id":2,"op":"join","request":"GET /"}`:                       "--service",
		} {
			r.wantError(r.ask("%s", line), stream.Protocol, words)
		}
		r.wantError(r.ask(`{"id":2,"op":"commit"}`), stream.Invalid, "")
		r.wantError(r.ask(`{"id":2,"op":"step","scope":"old"}`), stream.Ended, "has ended")
		r = greet(t, yard)
		r.wantError(r.ask(`{"id":2,"op":"commit"}`), stream.Protocol, "--client")
		r.wantError(r.ask(`{"id":2,"op":"serve","services":["vessel"]}`), stream.Protocol, `not for "vessel"`)
		r.wantError(r.ask(`{"id":2,"op":"serve","services":["yard.shard-1"]}`), stream.Protocol, `serve "yard"`)
		r.wantError(r.ask(`{"id":2,"op":"join","request":"http://yard/"}`), stream.Protocol, "a method, a space")
	})

	t.Run("a line that is not one object ends the connection", func(t *testing.T) {
		for _, line := range []string{"GET / HTTP/1.1", `{"id":2`, `{"id":2,"op":"hello"} {}`, "[]", "null", strings.Repeat(" ", stream.MaxLineBytes)} {
			r := greet(t, client)
			go fmt.Fprintln(r.socket, line) // the agent may close before it has read all
			r.wantError(r.next(), stream.Protocol, "line")
			if rest, _ := io.ReadAll(r.lines); len(rest) > 0 {
				t.Errorf("it went on with %q", rest)
			}
		}
	})

	t.Run("a malformed request fails its scope", func(t *testing.T) {
		for _, line := range []string{
			`{"op":"end","scope":%q,"eror":{}}`,
			`{"op":"step","scope":%q,"service":"counter"}`,
			`{"id":4,"op":"step","scope":%q,"service":"counter","payload":"!"}`,
			`{"id":4,"op":"called","scope":%q,"call":1}`,
			`{"id":4,"op":"commit","scope":%q}`,
		} {
			r := greet(t, client)
			scope := r.ask(`{"id":2,"op":"run"}`).Scope
			r.ask(`{"id":3,"op":"step","scope":%q,"service":"counter"}`, scope)
			first, second := r.ask(line, scope), r.next()
			if first.ID == 2 {
				first, second = second, first
			}
			r.wantError(first, stream.Protocol, "")
			r.wantError(second, stream.Aborted, "")
		}
	})

	t.Run("a try cannot commit while a call is unanswered", func(t *testing.T) {
		r := greet(t, client)
		scope := r.ask(`{"id":2,"op":"run"}`).Scope
		r.ask(`{"id":3,"op":"call","scope":%q,"service":"yard","request":"GET /","seal":%q}`, scope, ticket.NewSeal(nil))
		r.wantError(r.ask(`{"op":"end","scope":%q}`, scope), stream.Aborted, "still in progress")
	})

	t.Run("a call needs the seal of its body", func(t *testing.T) {
		r := greet(t, client)
		for _, seal := range []string{"", "salt 0 00", string(ticket.NewSeal(nil)) + "\r\nX: y"} {
			scope := r.ask(`{"id":2,"op":"run"}`).Scope
			first := r.ask(`{"id":3,"op":"call","scope":%q,"service":"yard","request":"GET /","seal":%q}`, scope, seal)
			r.send(`{"op":"end","scope":%q}`, scope)
			second := r.next()
			if first.ID == 2 {
				first, second = second, first
			}
			r.wantError(first, stream.Protocol, "seal")
			r.wantError(second, stream.Aborted, "")
		}
	})

	t.Run("a joined request cannot commit unless its library says how it was answered", func(t *testing.T) {
		r := greet(t, yard)
		answered := func(status string) error {
			_, err := cluster.Client().Run(t.Context(), func(ctx context.Context) error {
				return propagation.Call(ctx, keelwright.From(ctx), "yard", "GET /", func(call *propagation.Outgoing) propagation.Reply {
					scope := r.ask(`{"id":2,"op":"join","ticket":%q,"request":"GET /"}`, call.Ticket).Scope
					ended := r.ask(`{"id":3,"op":"end","scope":%q%s}`, scope, status)
					return propagation.Reply{Receipts: ended.Headers[propagation.ReceiptsHeader]}
				})
			})
			return err
		}
		check(t, answered(`,"status":404`))
		if err := answered(""); !errors.Is(err, keelwright.ErrAborted) || !strings.Contains(err.Error(), "upgrade the library") {
			t.Errorf("with no status, Run = %v", err)
		}
	})

	t.Run("a function that outlasts the time-out is given up", func(t *testing.T) {
		r := greet(t, client)
		scope := r.ask(`{"id":2,"op":"run","timeoutMs":200}`).Scope
		if m := r.next(); m.Event != "ended" || m.Scope != scope {
			t.Errorf("got %+v, want the end of %s", m, scope)
		}
		r.wantError(r.next(), stream.Aborted, "deadline")
	})

	t.Run("nothing is sent until its announcement is answered", func(t *testing.T) {
		r := greet(t, client)
		const commit = `{"id":2,"op":"commit","announce":true,"timeoutMs":%d,"ops":[{"service":"counter"}]}`
		r.ask(commit, 200)
		r.wantError(r.next(), stream.Unknown, "")
		tx := r.ask(commit, 30_000).Tx
		if m := r.ask(`{"op":"proceed","tx":%q}`, tx); m.Error != nil || m.Tx != tx || counter.prepares.Load() != 1 {
			t.Errorf("got %+v after %d prepares, want the commit of %s after one", m, counter.prepares.Load(), tx)
		}
	})

	t.Run("payloads go to each library in turn, and fail if there is none", func(t *testing.T) {
		exec := func() (keelwright.Result, error) {
			return cluster.Client().Exec(t.Context(), []keelwright.Op{{Service: "yard"}})
		}
		if _, err := exec(); !errors.Is(err, keelwright.ErrAborted) || !strings.Contains(err.Error(), "no application") {
			t.Errorf("with no library, Exec = %v", err)
		}
		seen := map[string]bool{}
		for _, name := range []string{"one", "two"} {
			connect(t, yard, func(s *reference.Scope, _ []byte) ([]byte, error) {
				s.MayDoNothing()
				return []byte(name), nil
			})
		}
		for range 2 {
			result, err := exec()
			check(t, err)
			seen[string(result.Values["yard"])] = true
		}
		if len(seen) != 2 {
			t.Errorf("the results came from %v", seen)
		}
	})

	t.Run("an agent that is stopping finishes what it has begun, and never calls a key free", func(t *testing.T) {
		socket, stop := serve(t, cluster)
		r := greet(t, socket)
		scope := r.ask(`{"id":2,"op":"run"}`).Scope
		go stop()
		for r.ask(`{"id":3,"op":"commit"}`).Error.Kind != stream.Refused {
			time.Sleep(time.Millisecond)
		}
		r.wantError(r.ask(`{"id":4,"op":"run","key":{"service":"counter","key":"k"}}`), stream.Unknown, "stopping")
		r.ask(`{"id":5,"op":"step","scope":%q,"service":"counter"}`, scope)
		if m := r.ask(`{"op":"end","scope":%q}`, scope); m.ID != 2 || m.Error != nil || m.Tx == "" {
			t.Errorf("got %+v, want a commit", m)
		}
	})
}
