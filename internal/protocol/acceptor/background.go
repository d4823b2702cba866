// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// This file sets the pace of work that no transaction waits for: copying lists, spilling epochs, and
// telling participants their floors. Each is safe at any time. closing_schedule.go does the same for closings.

// fetchLists copies closed lists from the members that have them, newest first. It is how we
// learn of closings in the ordinary course, and how an empty disk is filled.
func (cu *catchUp) fetchLists(turn []*series) {
	budget := fetchesPerRound
	if len(cu.ledger.incomplete) > 3*cu.cfg.Size {
		budget += min(cu.emptyLists, maxEmptyFetches) // many restarts leave many epochs that were never used
	}
	cu.emptyLists = 0
	for _, s := range slices.Backward(turn) {
		if cu.now-s.fetchedAt >= fetchWait {
			s.fetching, s.fetchedAt = nil, cu.now
		}
		for i := range cu.cfg.Size {
			from := s.ID.Nth(i, cu.cfg.Size)
			for want := cu.listsToFetch(s, from).Minus(s.fetching); len(want) > 0; want = want.Minus(s.fetching) {
				if budget == 0 || s.fetching.Count() >= maxFetching || cu.peers.members[cu.cfg.Self].Stalled {
					return
				}
				budget--
				n := want[len(want)-1].To - 1
				s.fetching = s.fetching.Plus(protocol.Only(n))
				cu.peers.send(from, protocol.Fetch{Epoch: protocol.Epoch{Series: s.ID, Number: n}})
			}
		}
	}
}

// spillOld spills one epoch of a series, if one is overdue and unlikely to close soon.
func (lg *ledger) spillOld(s *series) {
	due, stuck := lg.overdueBelow(s), !lg.peers.canGoWide(s)
	if i := slices.IndexFunc(s.open, func(e *epoch) bool {
		backlogged := lg.now-e.usedAt >= lg.cfg.Epochs.SubmitWindow+closingBacklog
		return e.name.Number < due && (stuck || backlogged || e.wasSpilled) && lg.idle(e)
	}); i >= 0 {
		lg.spill(s.open[i])
	}
}

// countKeptLists notes how many lists each service is keeping past retention.
func (pr *pruner) countKeptLists() {
	for _, svc := range pr.keepers {
		svc.keptLists = 0
	}
	pr.keepers = nil
	for _, s := range pr.ledger.live {
		for name, kept := range s.expiry.KeptLists {
			if svc := pr.peers.services[name]; svc != nil {
				svc.keptLists, pr.keepers = svc.keptLists+kept, append(pr.keepers, svc)
			}
		}
	}
}

// sendFloors tells a few participants in each round of maintenance. To tell hundreds at once would put their
// packets, and their answers, ahead of some transaction's. A participant hears from every group,
// so a round takes longer the more of those there are.
func (pr *pruner) sendFloors() {
	const longestRound = 9 * floorsInterval
	groups := pr.cfg.ImaginedGroups
	for _, g := range pr.layout.Groups {
		if g.Stage != protocol.Retired {
			groups++
		}
	}
	round := min(floorsInterval*time.Duration(1+groups/2), longestRound)
	turns := int(round / maintenanceInterval)
	pr.floorsTurn = (pr.floorsTurn + 1) % turns
	if pr.floorsTurn >= len(pr.peers.subscribers) {
		return
	}
	all := pr.floors()
	for i := pr.floorsTurn; i < len(pr.peers.subscribers); i += turns {
		if s := pr.peers.subscribers[i]; s.Role == protocol.RoleParticipant {
			if floors := pr.floorsFor(s, all); len(floors.Below) > 0 {
				pr.net.Send(s.peer, floors)
			}
		}
	}
}
