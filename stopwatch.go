package keelwright

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/sdk"
	"github.com/keelwright/keelwright/internal/steps"
)

// A stopwatch divides the time of one call of Run, Exec or Commit into stages, and has an acceptor told of each try,
// for `keelwright why`.
type stopwatch struct {
	conn         *sdk.Client
	began, lapAt time.Duration
	try          protocol.Try
	begun        bool
	unanswered   string // see [callTimes]
}

func (c *Client) newStopwatch(key string) stopwatch {
	now := c.conn.Now()
	return stopwatch{conn: &c.conn, began: now, lapAt: now, try: protocol.Try{Key: []byte(key)}}
}

// beginTry starts a try after so many others.
func (w *stopwatch) beginTry(retries uint8) {
	if w.begun { // a try that a shard has redirected is made again under the same number
		w.try, w.lapAt, w.unanswered = protocol.Try{Key: w.try.Key, Retries: retries}, w.began, ""
		w.lap(protocol.EarlierTries)
	}
	w.begun = true
}

// lap gives a stage the time since the last.
func (w *stopwatch) lap(stage protocol.TryStage) {
	now := w.conn.Now()
	w.try.Stages[stage], w.lapAt = now-w.lapAt, now
}

// lapCalls follows the function of Run.
func (w *stopwatch) lapCalls(s *Scope) {
	s.mu.Lock()
	calls := s.times
	s.times = callTimes{} // a call that ends late must not change what is told
	s.mu.Unlock()
	if w.lapAt = w.conn.Now(); calls.open > 0 {
		calls.any += w.lapAt - calls.openedAt
	}
	w.try.Services, w.try.Times, w.try.Stages[protocol.Calling], w.unanswered = calls.services, calls.each, calls.any, calls.unanswered
}

// endTry takes a try's result.
func (w *stopwatch) endTry(id ID, err error) {
	t := &w.try
	t.ID, t.Outcome = protocol.IDFromBytes(id), protocol.Aborted
	switch e := err.(type) {
	case nil:
		t.Outcome = protocol.Committed
	case *UnappliedError:
		t.Outcome, t.Why = protocol.Committed, protocol.Why{Cause: protocol.Timeout, Service: e.Services[0], Reason: "it did not confirm its part: " + e.Err.Error()}
	case *UnknownError:
		t.Outcome, t.Why = protocol.Undecided, protocol.Why{Cause: protocol.Timeout, Reason: e.Err.Error()}
	case *AbortedError:
		t.Why = protocol.Why{Cause: protocol.Cause(e.Cause), Service: cmp.Or(e.Service, w.unanswered), Reason: e.Reason}
	case *EscapedError:
		t.Why = protocol.Why{Cause: protocol.Failed, Service: e.Service, Reason: e.Reason}
	case *RefusedError:
		if e.Cause == CauseBusy && e.Service == "" && t.Retries == 0 && len(t.Services) == 0 {
			w.conn.NoteNoRoom()
			return
		}
		t.ID, t.Why = protocol.ID{}, protocol.Why{Cause: protocol.Cause(e.Cause), Service: e.Service}
	default:
		t.ID, t.Why = protocol.ID{}, protocol.Why{Cause: protocol.Invalid, Reason: err.Error()}
	}
	t.Took = w.conn.Now() - w.began
	w.conn.NoteTry(t)
}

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
	began := s.client.conn.Now()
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
		s.times.end(service, began, s.client.conn.Now())
	}
}
