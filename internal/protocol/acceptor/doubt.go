// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// A list aborts whatever no acceptor had a record of, and after a majority has restarted they may all have lost the
// record of a commit; see unrecorded.go. So in such a series nobody is told of an abort that has no reason until the
// transaction's services have been asked, as far as they are known and in reach. They keep their records of duplicates
// for this; see [pruner.floors].
//
// If one says that it has applied its part, the abort is disputed, and nobody is told anything. We cannot say that it
// committed, since that service may be lying about an abort that was saved. The parts that are still held wait for an
// operator, and a lookup waits until it expires.

const (
	// doubtWait is how long the services get to answer. It is spent from the 5 s in which locks are released.
	doubtWait = 500 * time.Millisecond

	// disputeMemory is how long a dispute outlasts the last request for its outcome. Whoever holds a part asks each member in turn.
	disputeMemory = time.Minute
)

// A doubt is an abort that waits for the services' word.
type doubt struct {
	flow.Timer
	id       protocol.ID
	waiting  []protocol.Peer
	asked    map[string]bool   // in this round; true until the service has answered
	complete bool              // we know whom to ask: every service, or for a client the first
	applied  map[string]string // the key of each credential that says so, by service
}

// The doubter holds back those aborts.
type doubter struct {
	*env
	coordinator *coordinator
	ledger      *ledger
	peers       *peers
	admission   *admission

	doubts map[protocol.ID]*doubt
	timers flow.Timers[*doubt]
}

// inDoubt reports whether a decision must be held back.
func (db *doubter) inDoubt(to *session, d protocol.Decision) bool {
	if to == nil || d.Outcome == protocol.Committed {
		return false
	}
	if d.Outcome == protocol.Expired {
		return to.Role == protocol.RoleParticipant && db.disputed(d.ID)
	}
	s := db.ledger.series[d.ID.Epoch.Series]
	return d.Why == protocol.Why{} && s != nil && db.peers.majorityRestarted(s)
}

// holdBack asks the services, which are nil if they are not known, and tells the abort unless one disputes it.
func (db *doubter) holdBack(to *session, id protocol.ID, services []string) {
	x := db.doubts[id]
	if x == nil {
		x = &doubt{id: id, applied: map[string]string{}}
		if !db.admission.mayDoubt(to.account) {
			// A client asks again. But a participant holds locks, and with whole disks those must not wait.
			if db.admission.reject(to.account, &db.rationed.Lookups); to.Role == protocol.RoleParticipant {
				x.waiting = []protocol.Peer{to.peer}
				db.release(x, false)
			}
			return
		}
		db.doubts[id] = x
	}
	if x.asked == nil {
		x.asked, x.complete = map[string]bool{}, true
		db.timers.Set(x, db.now+doubtWait)
	}
	if len(x.waiting) < maxWatchers && !slices.Contains(x.waiting, to.peer) {
		x.waiting = append(x.waiting, to.peer)
	}
	// A participant that has only just found its part asks again, with the roster.
	x.complete = services != nil || x.complete && to.Role == protocol.RoleClient
	if first := db.peers.tagged[id.FirstService()]; services == nil && to.Role == protocol.RoleClient && (len(to.Services) == 0 || to.has(first)) {
		services = []string{first}
	}
	for _, name := range slices.Concat(services, slices.Sorted(maps.Keys(x.applied))) {
		db.ask(x, name, to)
	}
	db.endIfAnswered(x)
}

func (db *doubter) ask(x *doubt, name string, onBehalfOf *session) {
	svc := db.peers.services[name]
	if _, asked := x.asked[name]; asked || svc == nil {
		return
	}
	if replica := svc.routeUnderWay(db.now, x.id); replica != nil {
		x.asked[name] = true
		db.net.Send(replica.peer, protocol.Inquiry{ID: x.id, Service: name, Account: onBehalfOf.account.tag})
	}
}

// onReport takes a report that has come from the service which it names.
func (db *doubter) onReport(from *session, m protocol.Report) {
	x := db.doubts[m.ID]
	if x == nil {
		return
	}
	if _, asked := x.asked[m.Service]; !asked {
		return
	}
	x.asked[m.Service] = false
	if _, again := x.applied[m.Service]; m.State == protocol.PartCommitted && !again {
		db.noteUnrecorded(Unrecorded{ID: m.ID, Outcome: protocol.Aborted, AppliedBy: m.Service})
	}
	if delete(x.applied, m.Service); m.State == protocol.PartCommitted {
		x.applied[m.Service] = from.Key
	}
	if m.State == protocol.PartVetoed {
		db.release(x, true) // it can never have committed
	} else {
		db.endIfAnswered(x)
	}
}

func (db *doubter) endIfAnswered(x *doubt) {
	for _, awaited := range x.asked {
		if awaited {
			return
		}
	}
	if x.complete && len(x.applied) == 0 {
		db.release(x, false)
	}
}

// wake ends a round of asking, or forgets a dispute that nobody asks about any more.
func (db *doubter) wake(x *doubt) {
	maps.DeleteFunc(x.applied, func(_, key string) bool { return db.revoked(key) })
	if x.asked == nil || len(x.applied) == 0 {
		db.release(x, false)
		return
	}
	x.asked, x.waiting = nil, nil
	db.timers.Set(x, db.now+disputeMemory)
}

// release tells those who wait that the transaction has aborted.
func (db *doubter) release(x *doubt, vetoed bool) {
	delete(db.doubts, x.id)
	db.timers.Cancel(x)
	for _, p := range x.waiting {
		if to := db.peers.sessions[p]; to != nil {
			if !vetoed && db.ledger.epoch(x.id.Epoch) == nil {
				db.coordinator.noteAbortByList(to, x.id)
			}
			db.net.Send(p, protocol.Decision{ID: x.id, Outcome: protocol.Aborted})
		}
	}
}

// disputed reports whether a service says that it has applied a transaction that we have as aborted.
func (db *doubter) disputed(id protocol.ID) bool {
	x := db.doubts[id]
	return x != nil && len(x.applied) > 0
}

// disputedSeries is those that have such a transaction.
func (db *doubter) disputedSeries() (all []protocol.SeriesID) {
	for _, x := range db.timers.Scheduled() {
		if len(x.applied) > 0 && !slices.Contains(all, x.id.Epoch.Series) {
			all = append(all, x.id.Epoch.Series)
		}
	}
	return all
}
