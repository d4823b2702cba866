package sqlstore

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/keelwright/keelwright"
)

// InspectBatch bounds the questions in one inspection, and those that queue for the next.
const InspectBatch = 256

// A Question asks what has become of a part.
type Question struct {
	keelwright.Part
	Veto  bool                // if the part would otherwise be [Absent]
	Raise keelwright.Register // if it is [Held]
}

// A State is what an inspection found.
type State int

// The states.
const (
	Busy      State = iota // an attempt is under way, or the part changed during the inspection
	Absent                 // none of the others
	Held                   // prepared
	Committed              // its fence row says so
	Forgotten              // below the floor, and neither held nor known to have committed
	Vetoed                 // its fence row says so
)

// Unheld returns the state of a part that is not held, from its committed fence row, if it has one,
// and a floor that was read no earlier. Below the floor a veto means nothing: it may have been
// written just after the row that recorded a commit was pruned.
func Unheld(fenced, vetoed, belowFloor bool) State {
	switch {
	case fenced && !vetoed:
		return Committed
	case belowFloor:
		return Forgotten
	case fenced:
		return Vetoed
	}
	return Absent
}

// A Finding answers a [Question]. All but State are only for a part that is held.
type Finding struct {
	State    State
	Name     string // of the prepared transaction
	Roster   []byte
	Register keelwright.Register
	// Unchecked means that it may yet be rolled back before its outcome, so nobody may vote for it.
	Unchecked bool
}

// An Inspector lets many callers share one inspection, which begins after they all asked. An
// overloaded service has a veto and an abort for every prepare that it turned away. If each cost the
// server a statement and a flush, those alone would keep it overloaded.
type Inspector struct {
	inspect func(context.Context, []Question) ([]Finding, error)
	room    chan struct{} // a token for each entry of queue

	receiptTurn chan struct{} // one search for a receipt at a time, so that outcomes still find a connection

	mu      sync.Mutex
	queue   []*inquiry
	running bool
	vetoed  map[keelwright.Part]bool // by Recover, and not yet aborted
}

type inquiry struct {
	Question
	done    chan struct{}
	finding Finding
	err     error
}

// NewInspector takes the function that asks the server, which must keep to rule 4. Its questions are
// about distinct parts, and in the order of their keys, so that two replicas cannot deadlock.
func NewInspector(inspect func(context.Context, []Question) ([]Finding, error)) *Inspector {
	return &Inspector{inspect: inspect, room: make(chan struct{}, InspectBatch), receiptTurn: make(chan struct{}, 1)}
}

// Ask waits for an inspection. If the context ends first, the inspection still takes place.
func (in *Inspector) Ask(ctx context.Context, q Question) (Finding, error) {
	select {
	case in.room <- struct{}{}:
	case <-ctx.Done():
		return Finding{}, ctx.Err()
	}
	ours := &inquiry{Question: q, done: make(chan struct{})}
	in.mu.Lock()
	in.queue = append(in.queue, ours)
	if !in.running {
		in.running = true
		go in.run()
	}
	in.mu.Unlock()
	select {
	case <-ours.done:
		return ours.finding, ours.err
	case <-ctx.Done():
		return Finding{}, ctx.Err()
	}
}

func (in *Inspector) run() {
	for batch := in.next(); len(batch) > 0; batch = in.next() {
		slices.SortFunc(batch, func(a, b *inquiry) int { return bytes.Compare(Key(a.Part), Key(b.Part)) })
		var questions []Question
		for _, q := range batch {
			questions = append(questions, q.Question)
		}
		questions = slices.Compact(questions)
		ctx, cancel := Bound(context.Background())
		findings, err := in.inspect(ctx, questions)
		cancel()
		i := 0
		for _, q := range batch {
			if q.Question != questions[i] {
				i++
			}
			if q.err = err; err == nil {
				q.finding = findings[i]
			}
			close(q.done)
		}
	}
}

// next takes from the queue the first question about each part, and all that are the same as that.
func (in *Inspector) next() (batch []*inquiry) {
	in.mu.Lock()
	defer in.mu.Unlock()
	taken := map[keelwright.Part]Question{}
	in.queue = slices.DeleteFunc(in.queue, func(q *inquiry) bool {
		if first, ok := taken[q.Part]; ok && first != q.Question {
			return false
		}
		taken[q.Part], batch = q.Question, append(batch, q)
		<-in.room
		return true
	})
	in.running = len(batch) > 0
	return batch
}
