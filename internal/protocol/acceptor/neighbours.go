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

	heldUpTo  uint64 // a floor has waited for the commits up to here
	heldSince protocol.Time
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
	first := bd.log.written
	passed := func(e protocol.Epoch) bool { return floors.Of(e.Series) > e.Number }
	for _, name := range bd.neighbours(s) {
		if commits := bd.commitsOf(name); slices.ContainsFunc(commits.OldestEpochs(), passed) {
			uncovered := commits.Uncovered(n.checked, s.post.Doubted)
			if oldest, any := uncovered.Oldest(); any {
				first = min(first, oldest)
			}
			for _, e := range uncovered.OldestEpochs() {
				n.wanted = n.wanted || passed(e)
				floors.Withhold(e)
			}
		}
	}
	if !n.wanted {
		n.heldUpTo = 0
	} else if n.heldUpTo == 0 || first > n.heldUpTo { // those that it waited for have been covered
		n.heldUpTo, n.heldSince = bd.log.written, bd.now
	}
	if n.wanted = n.wanted && bd.now-n.heldSince >= neighbourGrace; !n.wanted {
		n.listed = n.checked
	}
	return n.wanted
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
