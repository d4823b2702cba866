package client

import (
	"cmp"
	"time"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/scope"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/watch"
)

// A stopwatch divides the time of one call of Run, Exec or Commit into stages, and has an acceptor told of each try,
// for `keelwright why`.
type stopwatch struct {
	conn         *Conn
	began, lapAt time.Duration
	try          protocol.Try
	begun        bool
	unanswered   string        // see [Scope.TakeTimes]
	turnedDown   *protocol.Why // see [scope.Scope.NoteTurnedDown]
}

func (c *Client) newStopwatch(key string) stopwatch {
	now := c.conn.Now()
	return stopwatch{conn: &c.conn, began: now, lapAt: now, try: protocol.Try{Key: []byte(key)}}
}

// beginTry starts a try after so many others.
func (w *stopwatch) beginTry(retries uint8) {
	if w.begun { // a try that a shard has redirected is made again under the same number
		w.try, w.lapAt, w.unanswered = protocol.Try{Key: w.try.Key, Retries: retries}, w.began, ""
		w.turnedDown = nil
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
	w.unanswered, w.turnedDown = s.TakeTimes(&w.try, w.lapAt), s.TurnedDown()
}

// endTry takes a try's result.
func (w *stopwatch) endTry(id api.ID, err error) {
	t, ending := &w.try, w.endingOf(err)
	t.ID, t.Outcome, t.Why = protocol.IDFromBytes(id), ending.Outcome, ending.Why
	refused, wasRefused := err.(*api.RefusedError)
	if wasRefused && refused.Cause == api.CauseBusy && refused.Service == "" && t.Retries == 0 && len(t.Services) == 0 {
		w.conn.NoteNoRoom()
		return
	} else if wasRefused || t.Why.Cause == protocol.Invalid {
		t.ID = protocol.ID{}
	}
	t.Took = w.conn.Now() - w.began
	w.conn.NoteTry(t)
}

// endingOf returns what operators are told of the latest try's error.
func (w *stopwatch) endingOf(err error) watch.Ending {
	ending := watch.Ending{Outcome: protocol.Aborted}
	switch e := err.(type) {
	case nil:
		ending.Outcome = protocol.Committed
	case *api.UnappliedError:
		ending.Outcome = protocol.Committed
		ending.Why = protocol.Why{Cause: protocol.Timeout, Service: e.Services[0], Reason: "it did not confirm its part: " + e.Err.Error()}
	case *api.UnknownError:
		ending.Outcome, ending.Why = protocol.Undecided, protocol.Why{Cause: protocol.Timeout, Reason: e.Err.Error()}
	case *api.AbortedError:
		ending.Why = protocol.Why{Cause: protocol.Cause(e.Cause), Service: cmp.Or(e.Service, w.unanswered), Reason: e.Reason}
		if no := w.turnedDown; no != nil && e.Cause == api.CauseFailed && e.ID == (api.ID{}) && e.Unanswered == "" &&
			shard.Service(cmp.Or(ending.Why.Service, no.Service)) == shard.Service(no.Service) {
			ending.Why = *no
		}
	case *api.EscapedError:
		ending.Why = protocol.Why{Cause: protocol.Failed, Service: e.Service, Reason: e.Reason}
	case *api.RefusedError:
		ending.Why = protocol.Why{Cause: protocol.Cause(e.Cause), Service: e.Service}
	default:
		ending.Why = protocol.Why{Cause: protocol.Invalid, Reason: err.Error()}
	}
	return ending
}
