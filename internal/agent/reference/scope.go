package reference

import (
	"errors"
	"sync/atomic"

	"github.com/keelwright/keelwright/internal/agent/stream"
)

// A Scope is what a function or a handler is given. Only Step, Send and Conn are safe for concurrent use.
type Scope struct {
	Token  string
	Client string       // in a handler
	Trace  stream.Trace // in a handler of payloads

	link    *link
	conns   atomic.Uint64
	queried atomic.Bool
	values  map[string][]byte
	idle    bool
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

// MayDoNothing lets a handler succeed without a statement or a call.
func (s *Scope) MayDoNothing() { s.idle = true }

// SetResult adds a value to the result of run.
func (s *Scope) SetResult(name string, value []byte) {
	if s.values == nil {
		s.values = map[string][]byte{}
	}
	s.values[name] = value
}

func (s *Scope) end(r stream.Request) {
	r.Op, r.Scope, r.MayDoNothing = "end", s.Token, s.idle
	s.link.out.Send(&r)
}
