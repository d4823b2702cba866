package server

import (
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/history"
	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/steps"
)

// noteDecided is on the commit path.
func (s *server) noteDecided(d *acceptor.Decided) {
	s.history.Add(&history.Entry{ID: d.ID, Outcome: d.Outcome, Why: d.Why, Took: d.Took, Services: d.Services, Key: keyIn(d.Instructions)})
}

// keyIn returns a transaction's idempotency key, or nil.
func keyIn(instructions [][]byte) []byte {
	for _, instruction := range instructions {
		if key := steps.KeyIn(instruction); len(key) > 0 {
			return key[:min(len(key), admin.MaxKeyBytes)]
		}
	}
	return nil
}

// Recent implements [admin.Source]. It takes no turn, so a search never holds up a commit.
func (s *server) Recent(f admin.Filter) admin.Recent {
	outcomes := map[string]protocol.Outcome{protocol.Committed.String(): protocol.Committed, protocol.Aborted.String(): protocol.Aborted}
	found, reach := s.history.Search(history.Query{Outcome: outcomes[f.Outcome], Service: f.Service, Key: f.Key}, admin.MaxRecent)
	out := admin.Recent{Reach: reach}
	for _, e := range found {
		d := admin.Decided{
			ID: e.ID.Bytes(), Coordinator: s.profile.Identity.Acceptor, Age: e.Age, Took: e.Took,
			Outcome: e.Outcome.String(), Services: e.Services, Key: printable.String(string(e.Key)),
		}
		if e.Outcome == protocol.Aborted && e.Why != (protocol.Why{}) {
			d.Cause, d.Service, d.Reason = e.Why.Cause.String(), printable.String(e.Why.Service), printable.String(e.Why.Reason)
		}
		out.Newest = append(out.Newest, d)
	}
	return out
}
