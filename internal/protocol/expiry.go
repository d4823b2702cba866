package protocol

import (
	"maps"
	"math/bits"
	"slices"
	"time"
)

// A closed list is kept for clients until retention has passed, and for participants until each
// service named in it has said that it durably holds nothing in that epoch. Then it is dropped.
// So a participant that still holds a transaction of a dropped epoch knows that it aborted, and
// one that stays away pins only the few lists that it appears in.

// An expiry decides when the lists of one series go.
type expiry struct {
	closedAt []Mark
	settled  map[string]ServiceFloor
	examined uint32              // expired lists below this have been looked at once
	kept     map[string][]uint32 // those found to be waiting for a service
	keptFor  string              // the service for which the latest was kept
	ready    []uint32            // those to look at again
}

// newExpiry returns the state of a series in which nothing has closed.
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

// advance notes which epochs have closed by now, and returns the first whose retention has not passed.
func (x *expiry) advance(s *Series, uptime, retention Time) (expired uint32) {
	closed := s.Closed.nextGap(0)
	last := Mark{Below: s.Expired, At: uptime - retention}
	if n := len(x.closedAt); n > 0 {
		last = x.closedAt[n-1]
	}
	if closed > last.Below && uptime-last.At >= retention/retentionMarks {
		x.closedAt = append(x.closedAt, Mark{closed, uptime})
	}
	expired = max(s.Expired, reached(x.closedAt, uptime-retention))
	x.closedAt = above(x.closedAt, expired)
	return expired
}

// nextCandidate returns an epoch whose retention has passed, and whose list is due for a look.
func (x *expiry) nextCandidate(s *Series) (n uint32, ok bool) {
	n = s.Dropped.nextGap(x.examined)
	switch {
	case len(x.ready) > 0:
		n, x.ready = x.ready[0], x.ready[1:]
	case n < min(s.Expired, s.Closed.nextGap(0)) && !s.Missing.has(n):
		x.examined = n + 1
	default:
		return 0, false
	}
	return n, true
}

// putBack has a candidate offered again, because its list could not be read.
func (x *expiry) putBack(n uint32) { x.examined = min(x.examined, n) }

// mayDrop reports whether nobody needs a candidate's list. Otherwise the list is kept, and offered
// again once the service that needs it has settled. revoked says whose word no longer counts.
func (x *expiry) mayDrop(s *Series, n uint32, list List, revoked func(key string) bool) bool {
	assert(n < s.Expired && s.Closed.has(n), "a list is kept for the whole retention")
	needs := func(name string) bool { return x.settledBelow(name, revoked) <= n }
	if i := slices.IndexFunc(list.Services, needs); i >= 0 {
		x.keptFor = list.Services[i]
	} else if !x.wouldFragment(s, n) || !needs(x.keptFor) {
		return true
	}
	x.kept[x.keptFor] = append(x.kept[x.keptFor], n)
	return false
}

// keptLists yields each service that keeps lists past retention, and how many.
func (x *expiry) keptLists(yield func(service string, lists int) bool) {
	for name, kept := range x.kept {
		if !yield(name, len(kept)) {
			return
		}
	}
}

// marks says when the epochs that have yet to expire were closed.
func (x *expiry) marks() []Mark { return x.closedAt }

// settledFloors says how far each service has settled, in the order of their names.
func (x *expiry) settledFloors() (floors []ServiceFloor) {
	for _, name := range slices.Sorted(maps.Keys(x.settled)) {
		floors = append(floors, x.settled[name])
	}
	return floors
}

// restore takes in the marks and floors from a record of the log.
func (x *expiry) restore(r SeriesRecord) {
	x.closedAt = r.ClosedAt
	for _, floor := range r.Settled {
		x.settled[floor.Service] = floor
	}
}

func (a *Acceptor) expire(s *series) {
	s.Expired = s.expiry.advance(&s.Series, a.uptime(), a.cfg.Retention)
	for range listsPerChore {
		n, ok := s.expiry.nextCandidate(&s.Series)
		if !ok {
			return
		}
		a.dropIfSettled(s, n)
	}
}

func (a *Acceptor) dropIfSettled(s *series, n uint32) {
	if s.Dropped.has(n) {
		return // a peer got there first
	}
	switch list, ok := a.list(Epoch{s.ID, n}); {
	case !ok:
		s.expiry.putBack(n)
	case s.expiry.mayDrop(&s.Series, n, list, a.revoked):
		a.drop(s, only(n))
	default:
		a.stats.ListsKept++
	}
}

// wouldFragment reports whether a list that nobody needs should be kept with the one before it.
// Every gap in Dropped is gossiped and logged for as long as it lasts, and a service that never
// settles could leave one in every other epoch. So the more gaps there are, the fewer the places at
// which another may end, and their number grows only with the logarithm of the series' length.
func (x *expiry) wouldFragment(s *Series, n uint32) bool {
	kept := x.kept[x.keptFor]
	return len(kept) > 0 && kept[len(kept)-1] == n-1 && bits.TrailingZeros32(n) < len(s.Dropped)/rangesPerDoubling
}

// settledBelow is the epoch below which a service holds nothing. The word of a credential that has
// since been revoked does not count, and its successor will say again what was true of it.
func (x *expiry) settledBelow(service string, revoked func(key string) bool) uint32 {
	if floor := x.settled[service]; !revoked(floor.Key) {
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
		for name, kept := range s.expiry.keptLists {
			if svc := a.services[name]; svc != nil {
				svc.keptLists += kept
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
	a.log(SeriesRecord{Series: s.Series, StoppedAt: s.stoppedAt, ClosedAt: s.expiry.marks(), Shelved: s.shelved})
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
			s.expiry.settle(ServiceFloor{name, below, from.Key}, a.revoked)
		}
	}
}

// settle raises a service's floor, and has the lists that this frees looked at again. An equal
// floor is taken too, so that a new credential takes over from the one that it replaces.
func (x *expiry) settle(floor ServiceFloor, revoked func(key string) bool) {
	name := floor.Service
	if old := x.settled[name]; floor.Below < old.Below && !revoked(old.Key) {
		return
	}
	x.settled[name] = floor
	if kept, ok := x.kept[name]; ok {
		x.kept[name] = slices.DeleteFunc(kept, func(n uint32) bool {
			if n < floor.Below {
				x.ready = append(x.ready, n)
			}
			return n < floor.Below
		})
		if len(x.kept[name]) == 0 {
			delete(x.kept, name)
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
