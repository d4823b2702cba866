package client

import (
	"cmp"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/scope"
)

// A stopwatch divides the time of one call of Run, Exec or Commit into stages, and has an acceptor told of each try,
// for `keelwright why`.
type stopwatch struct {
	conn         *Conn
	began, lapAt time.Duration
	try          protocol.Try
	begun        bool
	unanswered   string // see [Scope.TakeTimes]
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
func (w *stopwatch) lapCalls(s *scope.Scope) {
	w.lapAt = w.conn.Now()
	w.unanswered = s.TakeTimes(&w.try, w.lapAt)
}

// endTry takes a try's result.
func (w *stopwatch) endTry(id api.ID, err error) {
	t := &w.try
	t.ID, t.Outcome = protocol.IDFromBytes(id), protocol.Aborted
	switch e := err.(type) {
	case nil:
		t.Outcome = protocol.Committed
	case *api.UnappliedError:
		t.Outcome, t.Why = protocol.Committed, protocol.Why{Cause: protocol.Timeout, Service: e.Services[0], Reason: "it did not confirm its part: " + e.Err.Error()}
	case *api.UnknownError:
		t.Outcome, t.Why = protocol.Undecided, protocol.Why{Cause: protocol.Timeout, Reason: e.Err.Error()}
	case *api.AbortedError:
		t.Why = protocol.Why{Cause: protocol.Cause(e.Cause), Service: cmp.Or(e.Service, w.unanswered), Reason: e.Reason}
	case *api.EscapedError:
		t.Why = protocol.Why{Cause: protocol.Failed, Service: e.Service, Reason: e.Reason}
	case *api.RefusedError:
		if e.Cause == api.CauseBusy && e.Service == "" && t.Retries == 0 && len(t.Services) == 0 {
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
