package stream

import (
	"context"
	"errors"
	"sync"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/postgres"
)

// refusedState is the SQLSTATE of the agent's own refusals: invalid_transaction_state.
const refusedState = "25000"

var errNotLent = malformed(`the library had not said that it "lends" connections when this transaction's work began: give it the application's pool before it serves`)

var errNeedsID = errors.New(`the service's library did not wait for the result of a query that has one: it must give that an "id"`)

// A guest is what the application takes for one connection to its database.
type guest struct {
	sync.Mutex
	*postgres.Guest
}

// state is what the server would say of the guest's transaction.
func (g *guest) state() string {
	if g.Guest == nil {
		return "I"
	}
	return string(g.Status())
}

// borrow says which loan the scope's statements will run on.
func (s *scope) borrow(*pending) *Message {
	_, _, w, err := s.enterLent()
	if err != nil {
		return &Message{Error: s.databaseError(err)}
	}
	return &Message{Loan: w.loan.number}
}

func (s *scope) enterLent() (context.Context, *keelwright.Call, *work, error) {
	ctx, call, w, err := s.enter(s)
	if err == nil && w.loan == nil {
		err = errNotLent
	}
	return ctx, call, w, err
}

// query gives one of the application's statements its turn on the borrowed connection.
func (s *scope) query(r *pending) *Message {
	found, _ := s.guests.LoadOrStore(r.Conn, new(guest))
	g := found.(*guest)
	g.Lock()
	defer g.Unlock()
	hadFailed := g.state() == "E"
	tag, err := s.runQuery(g, r)
	if err == nil && r.ID == 0 && hadFailed {
		err = errNeedsID
	}
	if err != nil {
		return &Message{State: g.state(), Error: s.databaseError(err)}
	}
	return &Message{State: g.state(), Text: tag}
}

func (s *scope) runQuery(g *guest, r *pending) (tag string, err error) {
	ctx, call, w, err := s.enterLent()
	if err != nil {
		return "", err
	}
	w.queries.RLock()
	defer w.queries.RUnlock()
	if w.discarded {
		return "", keelwright.ErrWorkEnded
	}
	if g.Guest == nil {
		made, err := postgres.NewGuest(ctx, call, w.Work)
		if err != nil {
			return "", err
		}
		g.Guest = made
	}
	args := make([]any, len(r.Strings))
	for i, text := range r.Strings {
		args[i] = text
	}
	return g.Do(r.Text, args, w.loan.Status, func(ctx context.Context, final bool) error {
		if r.ID == 0 {
			return errNeedsID
		}
		run := &Message{ID: r.ID, Event: "run", Loan: w.loan.number, Final: final}
		if final {
			if run.State = "I"; g.InTransaction() {
				run.State = "T"
			}
			run.Quiet = g.CommitIsQuiet()
			r.mayGoOn()
			w.loan.finalRun.Store(r)
		}
		_, err := w.loan.exchange(ctx, run)
		return err
	})
}

// databaseError words a statement's error for the library, and remembers a refusal or a lock conflict.
func (s *scope) databaseError(err error) *Error {
	if err == errNotLent {
		return errNotLent
	}
	out := &Error{Kind: Database, Cause: refusedState, Message: err.Error()}
	if server, ok := errors.AsType[serverError](err); ok {
		out.Cause = server.SQLState()
	} else {
		s.refusal.CompareAndSwap(nil, &Error{Message: out.Message})
	}
	if out.Cause == "55P03" || out.Cause == "40P01" || errors.Is(err, keelwright.ErrConflict) {
		s.conflict.Store(true)
	}
	return out
}

// A serverError is one that the statement would have met in any database transaction.
type serverError interface {
	error
	SQLState() string
}

// hasOpenTransaction may be called only while the scope has no request in progress.
func (s *scope) hasOpenTransaction() bool {
	for _, g := range s.guests.Range {
		if g.(*guest).state() != "I" {
			return true
		}
	}
	return false
}
