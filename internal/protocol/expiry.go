package protocol

import (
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
	settled  map[string]uint32   // each service holds nothing below this epoch
	examined uint32              // expired lists below this have been looked at once
	kept     map[string][]uint32 // those found to be waiting for a service
	ready    []uint32            // those to look at again
}

func newExpiry() expiry { return expiry{settled: map[string]uint32{}, kept: map[string][]uint32{}} }

const (
	retentionMarks = 64 // a list outlives retention by at most this fraction of it
	listsPerChore  = 2
)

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
	if i := slices.IndexFunc(list.Services, func(name string) bool { return s.settled[name] <= n }); i >= 0 {
		a.stats.ListsKept++
		s.kept[list.Services[i]] = append(s.kept[list.Services[i]], n)
		return
	}
	a.drop(s, only(n))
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

func (a *Acceptor) onSettled(from *session, m Settled) {
	for _, floor := range m.Below {
		s := a.series[floor.Series]
		if s == nil || s.finished() {
			continue
		}
		for _, name := range from.Services {
			s.settle(name, floor.Number)
		}
	}
}

// settle raises a service's floor, and has the lists that were kept for it looked at again.
func (e *expiry) settle(service string, below uint32) {
	if below > e.settled[service] {
		e.settled[service] = below
		e.ready = append(e.ready, e.kept[service]...)
		delete(e.kept, service)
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
