// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"maps"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/quorum"
)

// All the acceptors together can abort a transaction that every service still holds. If it is older than a replacement,
// the old machine may know nothing of that, and look whole. With a member that has lost its disk it would then commit.
// So a client is told of such an abort only once one service has shown that it will never commit, and has not.
//
// The services themselves are told at once, since they hold locks. That is how a witness comes about. But they are told
// that the abort is only presumed, and one whose register has a commit keeps its part until there is a witness.

// witnesses says which aborts need one. doubt.go seeks it.
type witnesses struct {
	*env
	peers  *peers
	ledger *ledger
	binder *binder

	settled map[protocol.SeriesID]settled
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

// olderThanAReplacement reports whether a machine may have been replaced since a series opened.
// That does not matter in an even group, where the old machine is just a slow member of the series that name its disk.
func (ws *witnesses) olderThanAReplacement(s protocol.SeriesID) bool {
	if ws.inherited(s) { // we do not know that group's founding, which its stamps count from
		g, _ := ws.layout.Group(s.Group())
		return !quorum.Even(len(g.Hosts)) && g.Replacements() > 0
	}
	return !ws.even() && ws.peers.own().Era.ReplacedSince(s)
}

// needsOne reports whether a client may be told of an abort only on a service's word. services is nil if they are not known.
func (ws *witnesses) needsOne(id protocol.ID, services []string) bool {
	if !ws.olderThanAReplacement(id.Epoch.Series) || ws.wasSettled(id) {
		return false
	}
	if len(services) == 0 {
		services = ws.firstServices(id)
	}
	// A service that does not exist holds nothing.
	return len(services) > 0 && !slices.ContainsFunc(services, ws.unheardOf) || !ws.knowsEveryService(id.Epoch.Series)
}

// firstServices is those that we know of with the tag that an id has for its first service. Nearly always there is one.
func (ws *witnesses) firstServices(id protocol.ID) []string {
	tag := id.FirstService()
	name, met := ws.peers.tagged[tag]
	if !met {
		name = ws.binder.tagged[tag]
	}
	switch {
	case name != "":
		return []string{name}
	case !met:
		return nil
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(ws.peers.services)), func(name string) bool { return protocol.TagOf(name) != tag })
	return names[:min(len(names), protocol.MaxServices)]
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
