// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A closed list never changes, so it needs no ballot to travel: any member that has one gives it
// to any that asks.

// has is the epochs whose lists we hold, or know that nobody needs.
func (s *series) has() protocol.Ranges { return s.Closed.Minus(s.Missing) }

// listsToFetch is the lists that a member has and we lack.
func (cu *catchUp) listsToFetch(s *series, from protocol.Member) protocol.Ranges {
	if from == cu.cfg.Self || !cu.peers.reachable(from) {
		return nil
	}
	return s.held[from].Minus(s.has())
}

// list reads the list of an epoch that is closed here.
func (lg *ledger) list(name protocol.Epoch) (protocol.List, bool) {
	s, n := lg.series[name.Series], name.Number
	if s == nil || !s.archived(n) {
		return protocol.List{}, false
	}
	list, ok := lg.cachedList(name)
	if ok {
		return list, true
	}
	if list, ok = lg.storage.List(name); ok {
		lg.cacheList(name, list)
	}
	return list, ok
}

func (cu *catchUp) sendList(to protocol.Member, name protocol.Epoch) {
	if list, ok := cu.ledger.list(name); ok {
		cu.peers.send(to, protocol.Closed{Epoch: name, List: list})
	}
}

func (cu *catchUp) onClosed(m protocol.Closed) {
	s, n := cu.ledger.series[m.Epoch.Series], m.Epoch.Number
	if s == nil || n >= maxEpochs {
		return
	}
	s.fetching = s.fetching.Minus(protocol.Only(n))
	if !s.Closed.Has(n) || s.Missing.Has(n) {
		cu.stats.ListsCopied++
		if s.copiedAt = cu.now; len(m.List.Committed)+len(m.List.Aborted) == 0 {
			cu.emptyLists++
		}
		cu.ledger.writeClosed(m)
	}
}

// archived reports whether an epoch's list should be in our archive.
func (s *series) archived(n uint32) bool {
	return s.Closed.Has(n) && !s.Dropped.Has(n) && !s.Missing.Has(n)
}

func (lg *ledger) cachedList(name protocol.Epoch) (protocol.List, bool) {
	for _, c := range lg.cachedLists {
		if c.Epoch == name {
			return c.List, true
		}
	}
	return protocol.List{}, false
}

func (lg *ledger) cacheList(name protocol.Epoch, list protocol.List) {
	if len(lg.cachedLists) == maxCachedLists {
		lg.cachedLists = slices.Delete(lg.cachedLists, 0, 1)
	}
	lg.cachedLists = append(lg.cachedLists, protocol.Closed{Epoch: name, List: list})
}
