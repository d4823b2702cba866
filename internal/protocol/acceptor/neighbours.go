// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/retention"
)

// A floor belongs to a whole store, so it would hide the losses of every service there. A session's neighbours are the others.
// Their own marks cover their commits long before a floor is due. If not, as when one is down, the session is asked to look for
// those commits, and gets the floor once it has. It notes in the store any that is lost, for the neighbour to find.

// neighbourGrace is how long a floor waits for a neighbour's own mark. After a restart all are late at once, and for each
// session to look for all the others' commits would swamp the store.
const neighbourGrace = 10 * time.Second

// neighbourCheck is a session's side of that, in positions of our log.
type neighbourCheck struct {
	wanted  bool   // a floor has waited too long, so the session's lists have its neighbours' commits
	listed  uint64 // the first such list
	checked uint64 // the last that the session's mark has followed
}

// A grace is how long one service's commits have held back its neighbours' floors. It outlasts their sessions, which
// may be short.
type grace struct {
	upTo  uint64 // the commits up to this position have
	since protocol.Time
}

// graceIsOver is asked whenever a service's commits hold back a floor.
func (bd *binder) graceIsOver(service string) bool {
	oldest, _ := bd.commitsOf(service).Oldest()
	if oldest > bd.graces[service].upTo { // the earlier ones have been covered
		bd.graces[service] = grace{bd.log.written, bd.now}
	}
	return bd.now-bd.graces[service].since >= neighbourGrace
}

// moveName follows a change of a binding. A service that is disputed has no neighbours: it needs an operator's word in any case.
func (bd *binder) moveName(service string, from, to protocol.StoreID) {
	if from == to {
		return
	}
	if bd.namesIn[from.Data()] = slices.DeleteFunc(bd.namesIn[from.Data()], func(name string) bool { return name == service }); len(bd.namesIn[from.Data()]) == 0 {
		delete(bd.namesIn, from.Data())
	}
	if to != protocol.Disputed {
		bd.namesIn[to.Data()] = append(bd.namesIn[to.Data()], service)
	}
}

func (bd *binder) neighbours(s *session) []string {
	if len(s.Services) == 0 {
		return nil
	}
	names := bd.namesIn[bd.bindings[s.Services[0]].Store.Data()] // it is sent floors before it has made its claim
	if len(names) <= len(s.Services) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(names), s.has)
}

// holdBackForNeighbours lowers the floors that a session is about to be sent, and reports whether it must look for itself.
func (bd *binder) holdBackForNeighbours(s *session, floors retention.Floors) bool {
	n := &s.neighbours
	if s.post.Covers >= n.listed {
		n.checked = n.listed
	} else if s.post.Covers < n.checked { // its store may have gone back since
		*n = neighbourCheck{}
	}
	n.wanted = false
	passed := func(e protocol.Epoch) bool { return floors.Of(e.Series) > e.Number }
	for _, name := range bd.neighbours(s) {
		if commits := bd.commitsOf(name); slices.ContainsFunc(commits.OldestEpochs(), passed) {
			uncovered := commits.Uncovered(n.checked, s.post.Doubted)
			for _, e := range uncovered.OldestEpochs() {
				n.wanted = passed(e) && bd.graceIsOver(name) || n.wanted
				floors.Withhold(e)
			}
		}
	}
	if !n.wanted {
		n.listed = n.checked
	}
	return n.wanted
}

// releaseFloors follows a post. If that covers the neighbours' commits, the floors go at once, since the next session
// has to look again.
func (bd *binder) releaseFloors(s *session) {
	n := s.neighbours
	if n.listed > n.checked && s.post.Covers >= n.listed {
		pruner := bd.underWay.ledger.pruner
		bd.net.Send(s.peer, pruner.floorsFor(s, pruner.floors()))
	}
}

// neighboursParts returns what a session's list must add. They count as shown, since its own work need not wait for them.
func (bd *binder) neighboursParts(s *session) (parts []protocol.Part) {
	n := &s.neighbours
	if !n.wanted {
		return nil
	}
	if n.listed == n.checked {
		bd.log.append(identity.CoverRecord(s.Services[0], 0, "")) // which changes nothing, but gives this list a position of its own
		n.listed = bd.log.written
	}
	for _, name := range bd.neighbours(s) {
		for id := range bd.commitsOf(name).Uncovered(n.checked, "").All() {
			parts = append(parts, protocol.Part{ID: id, Service: name})
		}
	}
	return parts
}
