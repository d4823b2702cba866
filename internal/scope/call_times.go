package scope

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/steps"
)

// callTimes is how long the calls of a try have taken. Its scope's lock guards it.
type callTimes struct {
	services []string
	each     []time.Duration
	any      time.Duration // for which at least one was open, which is less than their sum if they overlap

	open       int
	openedAt   time.Duration
	unanswered string // the first service that a call over HTTP or gRPC did not reach, which the try's error does not name
}

func (t *callTimes) begin(now time.Duration) {
	if t.open++; t.open == 1 {
		t.openedAt = now
	}
}

func (t *callTimes) end(service string, began, now time.Duration) {
	if t.open--; t.open == 0 {
		t.any += now - t.openedAt
	}
	if t.services == nil {
		t.services, t.each = make([]string, 0, usualCalls), make([]time.Duration, 0, usualCalls)
	}
	if i := slices.Index(t.services, service); i >= 0 {
		t.each[i] += now - began
	} else if service != "" && len(service) <= protocol.MaxNameBytes && len(t.services) < protocol.MaxServices {
		t.services, t.each = append(t.services, service), append(t.each, now-began)
	}
}

// timeCall times a call that the function of Run makes over HTTP or gRPC. It is called with the lock held.
func (s *Scope) timeCall() (done func(steps.Reply, error)) {
	began := s.client.Now()
	s.times.begin(began)
	return func(reply steps.Reply, err error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		var service string
		if failed, ok := errors.AsType[*api.CallError](err); ok {
			service, s.times.unanswered = failed.Service, cmp.Or(s.times.unanswered, failed.Service)
		} else if reply.Failure != nil {
			service = reply.Failure.Service
		} else if n := len(reply.Receipts); n > 0 { // a service adds its receipt after those of its own calls
			service = reply.Receipts[n-1].Service
		}
		s.times.end(service, began, s.client.Now())
	}
}

// TakeTimes adds the times of the scope's calls to a try's report. It returns the first service that a call over HTTP
// or gRPC did not reach, if any.
func (s *Scope) TakeTimes(try *protocol.Try, now time.Duration) (unanswered string) {
	s.mu.Lock()
	calls := s.times
	s.times = callTimes{} // a call that ends late must not change what is told
	s.mu.Unlock()
	if calls.open > 0 {
		calls.any += max(now-calls.openedAt, 0)
	}
	try.Services, try.Times, try.Stages[protocol.Calling] = calls.services, calls.each, calls.any
	return calls.unanswered
}
