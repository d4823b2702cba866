package server

import (
	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/history"
	"github.com/keelwright/keelwright/internal/printable"
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/steps"
)

// noteDecided is on the commit path.
func (s *server) noteDecided(d *acceptor.Decided) {
	d.Key = keyIn(d.Instructions)
	s.history.Add(&d.Try)
	noteOrigin(d)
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
	q := history.Query{Outcome: outcomes[f.Outcome], Service: f.Service, Key: f.Key, ID: protocol.IDFromBytes(f.ID), AtLeast: f.SlowerThan}
	decided, reach := s.history.Search(q, admin.MaxRecent)
	told, toldReach := s.telemetry.tries.Search(q, admin.MaxRecent)
	out := admin.Recent{Reach: min(reach, toldReach)}
	for _, e := range append(decided, told...) {
		out.Newest = append(out.Newest, s.describe(e))
	}
	return out
}

func (s *server) describe(e history.Entry) admin.Decided {
	d := admin.Decided{
		ID: e.ID.Bytes(), Coordinator: s.profile.Identity.Acceptor, Age: e.Age, Took: e.Took, Retries: int(e.Retries),
		Outcome: keelwright.Outcome(e.Outcome).String(), Key: printable.String(string(e.Key)), Client: e.Client,
		Stages: admin.Stages{
			EarlierTries: e.Stages[protocol.EarlierTries], Queued: e.Stages[protocol.Queued], Calling: e.Stages[protocol.Calling],
			Deciding: e.Stages[protocol.Deciding], Concluding: e.Stages[protocol.Concluding],
		},
	}
	times := &d.Votes
	if e.Client != "" {
		times, d.Coordinator = &d.Calls, uint16(e.ID.Epoch.Series.OpeningAcceptor())
	}
	for i, name := range e.Services {
		if d.Services = append(d.Services, printable.String(name)); i < len(e.Times) {
			*times = append(*times, admin.ServiceTime{Service: d.Services[i], Took: e.Times[i]})
		}
	}
	// A coordinator has a reason ready in case it aborts, which says nothing of a commit.
	if e.Why != (protocol.Why{}) && (e.Outcome == protocol.Aborted || e.Client != "") {
		d.Cause, d.Service, d.Reason = e.Why.Cause.String(), printable.String(e.Why.Service), printable.String(e.Why.Public().Reason)
	}
	return d
}
