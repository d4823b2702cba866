package protocol

import (
	"slices"
	"time"
)

// A closed list never changes, so it needs no ballot to travel: any member that has one gives it
// to any that asks.

const (
	fetchesPerChore = 2
	maxFetching     = 8
	fetchWait       = 500 * time.Millisecond
)

// has is the epochs whose lists we hold, or know that nobody needs.
func (s *series) has() Ranges { return s.Closed.minus(s.Missing) }

// wanted is the lists that a member has and we lack.
func (a *Acceptor) wanted(s *series, from Member) Ranges {
	if from == a.cfg.Self || !a.reachable(from) {
		return nil
	}
	return s.held[from].minus(s.has())
}

// fetchLists copies closed lists from the members that have them, newest first. It is how we
// learn of closings in the ordinary course, and how an empty disk is filled.
func (a *Acceptor) fetchLists() {
	budget := fetchesPerChore
	for _, s := range slices.Backward(a.live) {
		if a.now-s.fetchedAt >= fetchWait {
			s.fetching, s.fetchedAt = nil, a.now
		}
		for i := range a.cfg.Size {
			from := s.ID.nth(i, a.cfg.Size)
			for want := a.wanted(s, from).minus(s.fetching); len(want) > 0; want = want.minus(s.fetching) {
				if budget == 0 || s.fetching.count() >= maxFetching || a.group[a.cfg.Self].Stalled {
					return
				}
				budget--
				n := want[len(want)-1].To - 1
				s.fetching = s.fetching.plus(only(n))
				a.send(from, Fetch{Epoch{s.ID, n}})
			}
		}
	}
}

// list reads the list of an epoch that is closed here.
func (a *Acceptor) list(name Epoch) (List, bool) {
	s, n := a.series[name.Series], name.Number
	if s == nil || !s.archived(n) {
		return List{}, false
	}
	list, ok := a.recentList(name)
	if ok {
		return list, true
	}
	if list, ok = a.storage.List(name); ok {
		a.keepAtHand(name, list)
	}
	return list, ok
}

func (a *Acceptor) sendList(to Member, name Epoch) {
	if list, ok := a.list(name); ok {
		a.send(to, Closed{name, list})
	}
}

func (a *Acceptor) onClosed(m Closed) {
	s, n := a.series[m.Epoch.Series], m.Epoch.Number
	if s == nil {
		return
	}
	s.fetching = s.fetching.minus(only(n))
	if !s.Closed.has(n) || s.Missing.has(n) {
		a.stats.ListsCopied++
		s.copiedAt = a.now
		a.write(m)
	}
}
