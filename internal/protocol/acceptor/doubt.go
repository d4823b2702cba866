// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"maps"
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// After a majority has restarted, the acceptors may all have lost the record of a commit; see unrecorded.go. An abort
// that they then choose for want of a record, with no veto to show for it, is only presumed. Nobody is
// told of it until the services have answered, as far as they are in reach. They keep their records of duplicates for
// this; see [pruner.floors]. Silence is no answer: only a service that is away is passed over, so that it keeps no locks.
//
// So it is in a series that is older than a replacement, where the old machine may commit behind our backs; see witnesses.go.
// That takes every service's register, so whoever still holds a part is a witness too. To save the abort as told would end that,
// so it is saved only for a service that has a part, or once there is the witness without which no client would be told.
//
// If one says that it has applied its part, or accepted its commit, the abort is disputed, and nobody is told anything. We cannot say that it
// committed, since that service may be lying. The parts that are still held wait for an operator, and a lookup waits
// until it expires.
//
// Otherwise we save that the abort was told, and only then tell it. An operator's commit is carried out only once every member
// has saved that it has told nobody, and will not. So with whole disks no lie can have an abort overruled that anybody has heard of.
// [findings.mayAgree] carries that across a retirement.

const (
	// doubtWait is how long an answer may still come from a service that has gone away. It is spent from the 5 s in which locks are released.
	doubtWait = 500 * time.Millisecond

	// lookupDoubtWait is the same if only clients wait. Their lookups hold no locks, but can come by the thousand.
	lookupDoubtWait = 1500 * time.Millisecond

	// doubtTries is how often a silent service is asked in that time. Its store may fail a call, or a replica may die.
	doubtTries = 4

	// A round that still lacks an answer after maxRound tells nobody anything. Whoever waits asks again.
	maxRound = 6 * time.Second

	// maxUnpaidDoubts bounds the rounds that a service has under way beyond its share.
	maxUnpaidDoubts = 1 << 12
)

// A doubt is one round of asking the services about a presumed abort.
type doubt struct {
	flow.Timer
	id       protocol.ID
	payer    *account
	unpaid   bool // it is beyond the payer's share, so it may leave no veto in any store
	endsBy   protocol.Time
	began    protocol.Time
	askedAt  protocol.Time
	wait     time.Duration
	waiting  []protocol.Peer
	services []string        // nil until somebody has shown us the roster
	asked    map[string]bool // with an inquiry; true until the service has answered
	polled   map[string]bool // likewise with a question, which a report can answer too
	applied  []string        // the services that say so
	forgot   []string        // those whose floors have passed it
	lateAsks int             // how often they have been asked since the wait ran out
	urgent   bool            // one of its services has asked, and may hold locks
}

// The doubter holds back presumed aborts.
type doubter struct {
	*env
	ledger    *ledger
	log       *durableLog
	peers     *peers
	admission *admission
	findings  *findings
	witnesses *witnesses

	startedAt protocol.Time
	doubts    map[protocol.ID]*doubt
	timers    flow.Timers[*doubt]
}

// holdBack asks the services, which are nil if they are not known, and tells the abort unless one disputes it.
func (db *doubter) holdBack(to *session, id protocol.ID, services []string) {
	x, hasPart := db.doubts[id], to.Role == protocol.RoleParticipant && slices.ContainsFunc(services, to.has)
	switch {
	case x != nil:
	case db.findings.has(id, protocol.AbortTold):
		db.tell([]protocol.Peer{to.peer}, id, services)
		return
	case db.admission.mayDoubt(to.account):
		x = db.begin(id, to.account)
	case hasPart && to.account.unpaidDoubts < maxUnpaidDoubts: // it holds locks, which must not wait for its share
		x = db.begin(id, to.account)
		x.unpaid = true
		to.account.unpaidDoubts++
	default:
		db.admission.reject(to.account, &db.rationed.Lookups)
		return
	}
	if len(x.waiting) < maxWatchers && !slices.Contains(x.waiting, to.peer) {
		x.waiting = append(x.waiting, to.peer)
	}
	if x.services == nil {
		x.services = services
	}
	x.urgent = x.urgent || to.Role == protocol.RoleParticipant && slices.ContainsFunc(db.known(x), to.has)
	if hasPart {
		x.wait = min(x.wait, db.now-x.began+doubtWait)
	}
	db.advance(x)
}

func (db *doubter) begin(id protocol.ID, payer *account) *doubt {
	x := &doubt{
		id: id, payer: payer, began: db.now, askedAt: db.now, endsBy: db.now + maxRound, wait: lookupDoubtWait,
		asked: map[string]bool{}, polled: map[string]bool{},
	}
	db.doubts[id] = x
	return x
}

// known is the services that are sure to have a part: all of them, or else perhaps the first.
func (db *doubter) known(x *doubt) []string {
	if first := db.peers.tagged[x.id.FirstService()]; x.services == nil && first != "" {
		return []string{first}
	}
	return x.services
}

// advance asks whoever has yet to be asked, and ends the round once nobody is worth waiting for.
func (db *doubter) advance(x *doubt) {
	if db.now >= x.repeatAt(db.now) {
		db.repeat(x)
	}
	awaited, answered, owed := false, false, false
	for _, name := range db.known(x) {
		if !x.unpaid {
			db.ask(x, name, x.asked, x.inquiry(name))
		}
		if x.unpaid || db.now-x.began >= x.wait/2 { // a report waits for a sync, and a testimony does not
			db.poll(x, name)
		}
		waits, asked := x.asked[name]
		_, polled := x.polled[name]
		awaited, answered, owed = awaited || waits || x.polled[name], answered || asked && !waits, owed || db.owes(x, name)
		if !asked && !polled && db.now < db.startedAt+reconnectWait {
			awaited, x.began = true, db.now // it may not have found us yet
		}
	}
	// An id names only its first service. If that one is silent, any of the others may be the witness.
	if x.services == nil && !answered && (!awaited || db.now-x.began >= x.wait/2) {
		for _, name := range slices.Sorted(maps.Keys(db.peers.services)) {
			if db.poll(x, name) {
				db.admission.chargeDoubt(x.payer)
			}
			awaited, owed = awaited || x.polled[name], owed || db.owes(x, name)
		}
	}
	switch next := min(x.repeatAt(db.now), db.now+flow.RetryInterval); {
	// A dispute uses up the round, so that those who keep asking do not have the services asked as often.
	case db.now < x.began+x.wait && (awaited || db.contradicted(x) || !db.findings.caughtUp()):
		db.timers.Set(x, min(x.began+x.wait, next))
	case !owed || db.findings.has(x.id, protocol.AbortTold):
		db.conclude(x)
	case db.now < x.endsBy:
		db.timers.Set(x, next)
	default:
		db.end(x)
	}
}

// owes reports whether a service is there, and has yet to say whether it has applied its part.
func (db *doubter) owes(x *doubt, name string) bool {
	waits, polled := x.polled[name]
	return (waits || !polled) && db.peers.mayYetAnswer(name)
}

// repeatAt is later for a service that has let the whole wait go by, since it has enough to do.
func (x *doubt) repeatAt(now protocol.Time) protocol.Time {
	if now >= x.began+x.wait {
		return x.askedAt + x.wait
	}
	return x.askedAt + x.wait/doubtTries
}

// ask sends a service a message, unless it is away or among those that have been sent one, and reports whether it did.
func (db *doubter) ask(x *doubt, name string, sent map[string]bool, m protocol.Message) bool {
	if _, again := sent[name]; again || !db.send(x, name, m) {
		return false
	}
	sent[name] = true
	return true
}

// repeat asks again whoever has been asked, and has not answered.
func (db *doubter) repeat(x *doubt) {
	if x.askedAt = db.now; db.now >= x.began+x.wait {
		x.lateAsks++
	}
	for _, name := range slices.Sorted(maps.Keys(x.asked)) {
		if x.asked[name] {
			db.send(x, name, x.inquiry(name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(x.polled)) {
		if x.polled[name] {
			db.send(x, name, x.question(name))
		}
	}
}

func (db *doubter) send(x *doubt, name string, m protocol.Message) bool {
	replicas := db.peers.replicasToAsk(name, x.id, x.lateAsks)
	for _, s := range replicas {
		db.net.Send(s.peer, m)
	}
	return len(replicas) > 0
}

// poll asks in a way that leaves no veto in the service's store, and that can see below its floor.
func (db *doubter) poll(x *doubt, name string) bool {
	return db.ask(x, name, x.polled, x.question(name))
}

func (x *doubt) inquiry(service string) protocol.Inquiry {
	return protocol.Inquiry{ID: x.id, Service: service, Account: x.payer.tag}
}

func (x *doubt) question(service string) protocol.Question {
	return protocol.Question{Part: protocol.Part{ID: x.id, Service: service}}
}

// onReport takes a report that has come from the service which it names, and the services in its roster, if any.
func (db *doubter) onReport(from *session, m protocol.Report, services []string) {
	x := db.doubts[m.ID]
	if x == nil || !x.asked[m.Service] {
		return
	}
	if x.asked[m.Service] = false; x.services == nil {
		x.services = services
	}
	if m.State != protocol.PartForgotten {
		x.polled[m.Service] = false
	}
	switch m.State {
	case protocol.PartVetoed:
		if slices.Contains(db.known(x), m.Service) { // it can never have committed
			db.end(x)
			db.tell(x.waiting, x.id, x.services)
			return
		}
	case protocol.PartCommitted:
		db.noteApplied(x, m.Service, from.Key)
	case protocol.PartHeld:
		if m.Outcome == protocol.Committed { // a majority accepted that first, so we should have had a record
			db.noteApplied(x, m.Service, from.Key)
		}
	case protocol.PartForgotten: // the disks may have lost an earlier list, too
		x.forgot = append(x.forgot, m.Service)
		db.poll(x, m.Service)
	}
	db.advance(x)
}

func (db *doubter) onTestimony(from *session, m protocol.Testimony) {
	if x := db.doubts[m.ID]; x != nil && from.has(m.Service) && (x.polled[m.Service] || x.asked[m.Service] && m.Applied) {
		if x.polled[m.Service] = false; m.Applied {
			db.noteApplied(x, m.Service, from.Key)
		}
		db.advance(x)
	}
}

func (db *doubter) noteApplied(x *doubt, service, key string) {
	if slices.Contains(x.applied, service) {
		return
	}
	if x.applied = append(x.applied, service); !db.findings.disputed(x.id) {
		db.noteUnrecorded(Unrecorded{ID: x.id, Outcome: protocol.Aborted, AppliedBy: service})
	}
	if slices.Contains(db.known(x), service) {
		db.findings.saveDispute(x.id, service, key)
	}
}

// contradicted reports whether a service says that it has applied its part. The word of one that may have no part
// holds only for this round, and only until the roster is known: it keeps no lock, and gives an operator no say.
func (db *doubter) contradicted(x *doubt) bool {
	return db.findings.disputed(x.id) || db.findings.overruled(x.id) ||
		slices.ContainsFunc(x.applied, func(name string) bool { return x.services == nil || slices.Contains(x.services, name) })
}

// conclude ends a round in which no service has vetoed. Whoever is not told will ask again.
func (db *doubter) conclude(x *doubt) {
	if db.end(x); db.contradicted(x) || !db.findings.caughtUp() || !db.findings.mayTell(x.id) {
		return
	}
	if !db.findings.has(x.id, protocol.AbortTold) {
		if !x.urgent && !x.hasWitness() && db.witnesses.needsOne(x.id, x.services) {
			return
		}
		db.noteUnrecorded(Unrecorded{ID: x.id, Outcome: protocol.Aborted})
	}
	db.tell(x.waiting, x.id, x.services)
}

// hasWitness reports whether a service that can no longer commit its part has said whether it did.
func (x *doubt) hasWitness() bool {
	return slices.ContainsFunc(x.forgot, func(name string) bool {
		waits, polled := x.polled[name]
		return polled && !waits
	})
}

func (db *doubter) end(x *doubt) {
	if delete(db.doubts, x.id); x.unpaid {
		x.payer.unpaidDoubts--
	}
	db.timers.Cancel(x)
}

// tell says that a transaction has aborted, once it is on our disk that we did.
func (db *doubter) tell(waiting []protocol.Peer, id protocol.ID, services []string) {
	if !db.findings.mayTell(id) || len(db.log.unsynced) >= maxUnsynced {
		return
	}
	db.findings.saveTold(id)
	db.log.onceSynced(func() {
		for _, p := range waiting {
			if db.peers.sessions[p] != nil {
				db.witnesses.tell(p, protocol.Decision{ID: id, Outcome: protocol.Aborted}, services)
			}
		}
	})
}
