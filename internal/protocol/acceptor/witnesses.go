// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"cmp"
	"maps"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// All the acceptors together can abort a transaction that every service still holds. If it is older than a replacement,
// the old machine may know nothing of that, and look whole. With a member that has lost its disk it would then commit.
// So a client is told of such an abort only once one service has shown that it will never commit, and has not.
//
// The services themselves are told at once, since they hold locks. That is how a witness comes about. But they are told
// that the abort is only presumed, and one whose register has a commit keeps its part until there is a witness.

// witnesses is the last step of every abort on its way to a client or a service.
type witnesses struct {
	*env
	peers     *peers
	admission *admission
	ledger    *ledger
	binder    *binder

	settled map[protocol.SeriesID]settled
	sought  map[protocol.ID]*search
	timers  flow.Timers[*search]
}

// settled is the aborts of a series that we knew of before we heard of a replacement. The new machine had no part in
// them, and we would have told them a moment earlier, so they need no witness. It is only in memory.
type settled struct {
	closed protocol.Ranges
	aborts map[protocol.ID]bool // in the epochs that were open, and in memory
}

// noteReplacement follows a change of era. A member that has restarted may have been catching up when it heard.
func (ws *witnesses) noteReplacement(before protocol.Era) {
	for _, s := range ws.ledger.live {
		if before.ReplacedSince(s.ID) || ws.inherited(s.ID) || !ws.peers.runningSince(s) {
			continue
		}
		known := settled{slices.Clone(s.Closed), map[protocol.ID]bool{}}
		for _, e := range s.open {
			for _, digest := range e.LearnedAborts() {
				known.aborts[protocol.ID{Epoch: e.name, Digest: digest}] = true
			}
		}
		ws.settled[s.ID] = known
	}
}

func (ws *witnesses) wasSettled(id protocol.ID) bool {
	known := ws.settled[id.Epoch.Series]
	return known.closed.Has(id.Epoch.Number) || known.aborts[id]
}

func (ws *witnesses) prune() {
	maps.DeleteFunc(ws.settled, func(id protocol.SeriesID, _ settled) bool { return ws.ledger.series[id].finished() })
}

// A search is one round of asking for a witness. A client that it does not answer will ask again.
type search struct {
	flow.Timer
	abort   protocol.Decision
	waiting []protocol.Peer
	asking  map[string]protocol.Message // for each service that has a part, what it has yet to answer
	order   []string
	tries   int
}

// olderThanAReplacement reports whether a machine may have been replaced since a series opened.
func (ws *witnesses) olderThanAReplacement(s protocol.SeriesID) bool {
	if ws.inherited(s) { // we do not know that group's founding, which its stamps count from
		g, _ := ws.layout.Group(s.Group())
		return g.Replacements() > 0
	}
	return ws.peers.own().Era.ReplacedSince(s)
}

// needsOne reports whether a client may be told of an abort only on a service's word. services is nil if they are not known.
func (ws *witnesses) needsOne(id protocol.ID, services []string) bool {
	if !ws.olderThanAReplacement(id.Epoch.Series) || ws.wasSettled(id) {
		return false
	}
	// A service that does not exist holds nothing.
	return !slices.ContainsFunc(ws.candidates(id, services), ws.unheardOf) || !ws.knowsEveryService(id.Epoch.Series)
}

// candidates is the services that are sure to have a part: all of them, or else the first.
func (ws *witnesses) candidates(id protocol.ID, services []string) []string {
	if len(services) == 0 {
		return []string{cmp.Or(ws.peers.tagged[id.FirstService()], ws.binder.tagged[id.FirstService()])}
	}
	return services
}

// tell sends an outcome, or holds it back until there is a witness. services is nil if they are not known.
func (ws *witnesses) tell(p protocol.Peer, d protocol.Decision, services []string) {
	if d.Outcome != protocol.Aborted || !ws.needsOne(d.ID, services) {
		ws.net.Send(p, d)
		return
	}
	services = ws.candidates(d.ID, services)
	to := ws.peers.sessions[p]
	if to != nil && to.Role == protocol.RoleParticipant {
		presumed := d
		presumed.Why.Presumed = true
		if ws.net.Send(p, presumed); ws.expired(d.ID.Epoch) {
			return // a service that has applied its part may no longer have the receipt
		}
	}
	switch x := ws.sought[d.ID]; {
	case to == nil:
	case to.Role != protocol.RoleClient && to.Role != protocol.RoleParticipant:
		ws.net.Send(p, d)
	case x != nil:
		if len(x.waiting) < maxWatchers && !slices.Contains(x.waiting, p) {
			x.waiting = append(x.waiting, p)
		}
	case ws.admission.mayDoubt(to.account):
		x = &search{abort: d, waiting: []protocol.Peer{p}, asking: map[string]protocol.Message{}, order: services}
		for _, name := range services {
			x.asking[name] = protocol.Inquiry{ID: d.ID, Service: name, Account: to.account.tag}
		}
		ws.sought[d.ID] = x
		ws.ask(x)
	case to.Role == protocol.RoleClient:
		ws.admission.reject(to.account, &ws.rationed.Lookups)
	}
}

func (ws *witnesses) expired(e protocol.Epoch) bool {
	s := ws.ledger.series[e.Series]
	return s == nil || e.Number < s.Expired
}

// unheardOf reports whether we have neither met a service, nor been told which store has its name.
func (ws *witnesses) unheardOf(service string) bool {
	_, bound := ws.binder.bindings[service]
	return ws.peers.services[service] == nil && !bound
}

// knowsEveryService reports whether it is for us to say that a service does not exist. A new disk may have yet
// to hear of one, so until it has caught up it leaves that to any other.
func (ws *witnesses) knowsEveryService(id protocol.SeriesID) bool {
	s := ws.ledger.series[id]
	return ws.inherited(id) || s != nil && (!ws.peers.lost(ws.cfg.Self, s) || ws.peers.survivors(s) == 0)
}

// ask is repeated, since a service that holds its part is about to discard it.
func (ws *witnesses) ask(x *search) {
	if x.tries++; x.tries > doubtTries {
		ws.end(x)
		return
	}
	for _, name := range x.order {
		ws.send(x, name)
	}
	ws.timers.Set(x, ws.now+flow.AskInterval/(doubtTries+1))
}

func (ws *witnesses) send(x *search, name string) {
	for _, s := range ws.peers.replicasToAsk(name, x.abort.ID, x.tries-1) {
		ws.net.Send(s.peer, x.asking[name])
	}
}

// onReport takes a report that has come from the service which it names.
func (ws *witnesses) onReport(m protocol.Report) {
	switch x := ws.sought[m.ID]; {
	case x == nil || x.asking[m.Service] == nil:
	case m.State == protocol.PartVetoed:
		ws.found(x)
	case m.State == protocol.PartForgotten: // it will never commit, and only its receipts can say whether it has
		question := protocol.Question{Part: protocol.Part{ID: m.ID, Service: m.Service}}
		if x.asking[m.Service] != protocol.Message(question) {
			x.asking[m.Service] = question
			ws.send(x, m.Service)
		}
	}
}

func (ws *witnesses) onTestimony(from *session, m protocol.Testimony) {
	if x := ws.sought[m.ID]; x != nil && from.has(m.Service) && x.asking[m.Service] == protocol.Message(protocol.Question{Part: m.Part}) && !m.Applied {
		ws.found(x)
	}
}

func (ws *witnesses) found(x *search) {
	ws.end(x)
	for _, p := range x.waiting {
		if ws.peers.sessions[p] != nil {
			ws.net.Send(p, x.abort)
		}
	}
}

func (ws *witnesses) end(x *search) {
	delete(ws.sought, x.abort.ID)
	ws.timers.Cancel(x)
}
