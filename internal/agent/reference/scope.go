package reference

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/keelwright/keelwright/internal/agent/stream"
)

// A Scope is what a function or a handler is given. Only Step and Send are safe for concurrent use.
type Scope struct {
	Token  string
	Client string       // in a handler
	Trace  stream.Trace // in a handler of payloads

	link   *link
	conn   *pgxpool.Conn
	values map[string][]byte
}

// Decline returns an error that votes no, and gives the client the reason.
func Decline(reason string) error {
	return &stream.Error{Cause: "declined", Reason: reason, Message: reason}
}

// report words the error of a function or a handler for the agent.
func report(err error) *stream.Error {
	if e, ok := errors.AsType[*stream.Error](err); ok || err == nil {
		return e
	}
	return &stream.Error{Reason: err.Error()}
}

// Step has a service handle a payload.
func (s *Scope) Step(service string, payload []byte) ([]byte, error) {
	reply, err := s.link.ask(stream.Request{Op: "step", Scope: s.Token, Service: service, Payload: payload})
	if err != nil {
		return nil, err
	}
	return reply.Result, nil
}

// SetResult adds a value to the result of run.
func (s *Scope) SetResult(name string, value []byte) {
	if s.values == nil {
		s.values = map[string][]byte{}
	}
	s.values[name] = value
}

// Database returns a connection whose statements are part of the transaction.
func (s *Scope) Database(ctx context.Context) (*pgx.Conn, error) {
	if s.link.database == nil {
		return nil, errors.New("the agent has no database")
	}
	if s.conn == nil {
		conn, err := s.link.database.Acquire(ctx)
		if err != nil {
			return nil, err
		}
		if _, err := conn.Exec(ctx, fmt.Sprintf("SET keelwright.scope = '%s'", s.Token)); err != nil {
			conn.Release()
			return nil, err
		}
		s.conn = conn
	}
	return s.conn.Conn(), nil
}

func (s *Scope) release() {
	if s.conn != nil {
		s.conn.Release()
	}
}

func (s *Scope) end(r stream.Request) {
	r.Op, r.Scope = "end", s.Token
	s.link.out.Send(&r)
	s.release()
}
