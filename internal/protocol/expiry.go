package protocol

import (
	"math/bits"
	"slices"
	"time"
)

// A closed list is kept for clients until retention has passed, and for participants until each
// service named in it has said that it durably holds nothing in that epoch. Then it is dropped.
// So a participant that still holds a transaction of a dropped epoch knows that it aborted, and
// one that stays away pins only the few lists that it appears in.

// expiry is the part of a series that decides when its lists go.
type expiry struct {
	closedAt []Mark
	settled  map[string]ServiceFloor
	examined uint32              // expired lists below this have been looked at once
	kept     map[string][]uint32 // those found to be waiting for a service
	keptFor  string              // the service for which the latest was kept
	ready    []uint32            // those to look at again
}

func newExpiry() expiry {
	return expiry{settled: map[string]ServiceFloor{}, kept: map[string][]uint32{}}
}

const (
	retentionMarks = 64 // a list outlives retention by at most this fraction of it
	listsPerChore  = 2

	// Each rangesPerDoubling gaps in a series' dropped lists double the spacing of further ones.
	rangesPerDoubling = 8

	// maxKeptLists is how many lists a service may keep past retention before it is given no more
	// transactions. At 2,048 commits each they take 2 GiB.
	maxKeptLists = 1 << 16
)

// claimRate is far above what a service's replicas need, since each repeats its claim every 2 s.
var claimRate = rate{burst: 64, interval: 20 * time.Millisecond}

func (a *Acceptor) expire(s *series) {
	closed, uptime := s.Closed.nextGap(0), a.uptime()
	last := Mark{Below: s.Expired, At: uptime - a.cfg.Retention}
	if n := len(s.closedAt); n > 0 {
		last = s.closedAt[n-1]
	}
	if closed > last.Below && uptime-last.At >= a.cfg.Retention/retentionMarks {
		s.closedAt = append(s.closedAt, Mark{closed, uptime})
	}
	s.Expired = max(s.Expired, reached(s.closedAt, uptime-a.cfg.Retention))
	s.closedAt = above(s.closedAt, s.Expired)

	for range listsPerChore {
		n := s.Dropped.nextGap(s.examined)
		switch {
		case len(s.ready) > 0:
			n, s.ready = s.ready[0], s.ready[1:]
		case n < min(s.Expired, closed) && !s.Missing.has(n):
			s.examined = n + 1
		default:
			return
		}
		a.dropIfSettled(s, n)
	}
}

func (a *Acceptor) dropIfSettled(s *series, n uint32) {
	if s.Dropped.has(n) {
		return // a peer got there first
	}
	list, ok := a.list(Epoch{s.ID, n})
	if !ok {
		s.examined = min(s.examined, n)
		return
	}
	needs := func(name string) bool { return a.settledBelow(s, name) <= n }
	if i := slices.IndexFunc(list.Services, needs); i >= 0 {
		s.keptFor = list.Services[i]
	} else if !s.wouldFragment(n) || !needs(s.keptFor) {
		a.drop(s, only(n))
		return
	}
	a.stats.ListsKept++
	s.kept[s.keptFor] = append(s.kept[s.keptFor], n)
}

// wouldFragment reports whether a list that nobody needs should be kept with the one before it.
// Every gap in Dropped is gossiped and logged for as long as it lasts, and a service that never
// settles could leave one in every other epoch. So the more gaps there are, the fewer the places at
// which another may end, and their number grows only with the logarithm of the series' length.
func (s *series) wouldFragment(n uint32) bool {
	kept := s.kept[s.keptFor]
	return len(kept) > 0 && kept[len(kept)-1] == n-1 && bits.TrailingZeros32(n) < len(s.Dropped)/rangesPerDoubling
}

// settledBelow is the epoch below which a service holds nothing. The word of a credential that has
// since been revoked does not count, and its successor will say again what was true of it.
func (a *Acceptor) settledBelow(s *series, service string) uint32 {
	if floor := s.settled[service]; !a.revoked(floor.Key) {
		return floor.Below
	}
	return 0
}

func (a *Acceptor) revoked(key string) bool { return a.cfg.Revoked != nil && a.cfg.Revoked(key) }

// countKeptLists notes how many lists each service is keeping past retention.
func (a *Acceptor) countKeptLists() {
	for _, svc := range a.services {
		svc.keptLists = 0
	}
	for _, s := range a.live {
		for name, kept := range s.kept {
			if svc := a.services[name]; svc != nil {
				svc.keptLists += len(kept)
			}
		}
	}
}

// drop forgets lists that we or a peer found to be needed by nobody.
func (a *Acceptor) drop(s *series, numbers Ranges) {
	if len(numbers) == 0 {
		return
	}
	a.stats.ListsDropped += uint64(numbers.count())
	s.Dropped, s.Closed, s.Missing = s.Dropped.plus(numbers), s.Closed.plus(numbers), s.Missing.minus(numbers)
	s.shelved = s.shelved.minus(numbers)
	a.freeDropped(s)
	a.log(SeriesRecord{Series: s.Series, StoppedAt: s.stoppedAt, ClosedAt: s.closedAt, Shelved: s.shelved})
	a.onceSynced(func() {
		for _, r := range numbers {
			a.storage.DropLists(s.ID, r)
		}
	})
	if s.finished() {
		a.gossip(s)
	}
}

// freeDropped frees the epochs that closed and were dropped while we were not looking.
func (a *Acceptor) freeDropped(s *series) {
	for _, e := range slices.Clone(s.open) {
		if s.Dropped.has(e.name.Number) {
			a.free(e, func(Digest) Outcome { return Expired })
		}
	}
	if s.finished() {
		s.bury()
	}
}

// onSettled believes a claim only as far as the series is closed. An honest one can go further only
// if its sender has heard from another member first, and it will be repeated.
func (a *Acceptor) onSettled(from *session, m Settled) {
	acct := from.account
	if acct.claims.left(a.now, claimRate) <= 0 {
		a.turnAway(acct, &a.rationed.Claims)
		return
	}
	acct.claims.spend(a.now, claimRate, 1)
	seen := map[SeriesID]bool{}
	for _, floor := range m.Below {
		s := a.series[floor.Series]
		if s == nil || s.finished() || seen[s.ID] {
			continue
		}
		seen[s.ID] = true
		below := min(floor.Number, s.Closed.nextGap(0))
		for _, name := range from.Services {
			a.settle(s, ServiceFloor{name, below, from.Key})
		}
	}
}

// settle raises a service's floor, and has the lists that this frees looked at again. An equal
// floor is taken too, so that a new credential takes over from the one that it replaces.
func (a *Acceptor) settle(s *series, floor ServiceFloor) {
	name := floor.Service
	if old := s.settled[name]; floor.Below < old.Below && !a.revoked(old.Key) {
		return
	}
	s.settled[name] = floor
	if kept, ok := s.kept[name]; ok {
		s.kept[name] = slices.DeleteFunc(kept, func(n uint32) bool {
			if n < floor.Below {
				s.ready = append(s.ready, n)
			}
			return n < floor.Below
		})
		if len(s.kept[name]) == 0 {
			delete(s.kept, name)
		}
	}
}

// floors lists how far each series is closed. Nobody needs to hear of a finished one, however long
// they were away: a list is dropped only once every service in it has raised its floor past it.
func (a *Acceptor) floors() (m Floors) {
	for _, s := range a.live {
		if below := s.Closed.nextGap(0); below > 0 {
			m.Below = append(m.Below, Epoch{s.ID, below})
		}
	}
	return m
}

// sendFloors tells a few participants in each chore. To tell hundreds at once would put their
// packets, and their answers, ahead of some transaction's. A participant hears from every group,
// so a round takes longer the more of those there are.
func (a *Acceptor) sendFloors() {
	const longestRound = 9 * floorsInterval
	groups := 0
	for _, g := range a.layout.Groups {
		if g.Stage != Retired {
			groups++
		}
	}
	round := min(floorsInterval*time.Duration(1+groups/2), longestRound)
	turns := int(round / choreInterval)
	a.floorsTurn = (a.floorsTurn + 1) % turns
	for i := a.floorsTurn; i < len(a.audience); i += turns {
		if s := a.audience[i]; s.Role == RoleParticipant {
			if floors := a.floors(); len(floors.Below) > 0 {
				a.net.Send(s.peer, floors)
			}
		}
	}
}
