// Package reference is a library for the agent's protocol, written as one in another language would be. It
// is for tests and benchmarks, and for the authors of other libraries to read. Go programs use the SDK.
package reference

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright/internal/agent/stream"
)

const (
	reconnectPause = 20 * time.Millisecond
	connectWait    = 2 * time.Second // of requests, from when the agent was lost
)

// A Handler handles a payload, and returns its result.
type Handler func(s *Scope, payload []byte) ([]byte, error)

// A Library is a process's connection to its agent.
type Library struct {
	pool    *pgxpool.Pool
	handler Handler
	link    atomic.Pointer[link]
	lost    atomic.Pointer[time.Time] // when the last one ended
}

// Open connects in the background, and again whenever the connection breaks, until ctx ends. The handler
// takes the payloads of all the agent's services, and may be nil. So may the pool, which is from [NewPool].
func Open(ctx context.Context, socket string, pool *pgxpool.Pool, handler Handler) *Library {
	lib := &Library{pool: pool, handler: handler}
	go func() {
		for ctx.Err() == nil {
			_ = lib.stayConnected(ctx, socket) // requests report that there is no connection
			time.Sleep(reconnectPause)
		}
	}()
	return lib
}

// Connected reports whether the agent is ready for requests, and is sending payloads here.
func (lib *Library) Connected() bool { return lib.link.Load() != nil }

func (lib *Library) stayConnected(ctx context.Context, socket string) error {
	l, err := dial(ctx, socket, lib.pool, lib.handle)
	if err != nil {
		return err
	}
	defer l.socket.Close()
	defer context.AfterFunc(ctx, func() { l.socket.Close() })()
	greeting := stream.Request{Op: "hello", Version: stream.Version}
	if lib.pool != nil {
		greeting.Lends, greeting.Connections = true, int(lib.pool.Stat().MaxConns())
	}
	hello, err := l.ask(greeting)
	if err != nil {
		return err
	}
	if lib.handler != nil && hello.Services != nil {
		if _, err := l.ask(stream.Request{Op: "serve", Services: hello.Services}); err != nil {
			return err
		}
	}
	lib.link.Store(l)
	<-l.closed
	lib.lost.Store(new(time.Now()))
	lib.link.Store(nil)
	return errAgentGone
}

func (lib *Library) awaitLink() *link {
	for began := time.Now(); ; time.Sleep(reconnectPause) {
		if l := lib.link.Load(); l != nil || time.Since(*cmp.Or(lib.lost.Load(), &began)) > connectWait {
			return l
		}
	}
}

// Do makes one of the client's requests: commit, exec, run, lookup or await. The function is that of run.
// A failure is in the reply's Error.
func (lib *Library) Do(r stream.Request, function func(*Scope) error) *stream.Message {
	asks := r.Op == "lookup" || r.Op == "await"
	r.Announce = !asks && r.Key == nil // with a key, the way to learn the outcome is to try again
	var announced string               // only the reading goroutine writes it, and that has ended before it is read
	if l := lib.awaitLink(); l != nil {
		reply, err := l.request(r, func(event *stream.Message) {
			switch event.Event {
			case "announce":
				announced = event.Tx
				l.out.Send(&stream.Request{Op: "proceed", Tx: event.Tx})
			case "try":
				go func() {
					s := &Scope{link: l, Token: event.Scope}
					s.end(stream.Request{Error: report(function(s)), Values: s.values})
				}()
			}
		})
		if err == nil {
			return reply
		}
	}
	if r.Announce && announced == "" {
		return &stream.Message{Error: &stream.Error{Kind: stream.Refused, Cause: "unreachable", Message: "nothing happened: " + errAgentGone.Error()}}
	}
	return &stream.Message{Error: &stream.Error{Kind: stream.Unknown, Tx: cmp.Or(announced, r.Tx), Message: "it may have committed: " + errAgentGone.Error()}}
}

func (lib *Library) handle(l *link, event *stream.Message) {
	s := &Scope{link: l, Token: event.Scope, Client: event.Client, Trace: event.Trace}
	result, err := lib.handler(s, event.Payload)
	s.end(stream.Request{Result: result, Error: report(err)})
}
