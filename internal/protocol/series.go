package protocol

import (
	"cmp"
	"slices"
	"time"
)

// Every acceptor opens a series of its own, naming the boots that it can see, and opens another
// whenever one of them changes. That needs no agreement, since series are independent. Within
// a series the opener moves from epoch to epoch as it likes, up to a reach that a majority has
// saved: so any majority knows of every epoch in which an id can exist.

// A series is our knowledge of one series.
type series struct {
	Series
	open      []*epoch
	shelved   Ranges // open too, but in the archive
	reshelved Ranges // those that this boot has put there, as the replay does

	stoppedAt  []Mark // when ids stopped being minted
	advancedAt Time   // when Current last rose
	copiedAt   Time   // when we last took in a list from another member

	reconnectedBy Time // see [Acceptor.reconnectedBy]

	held       []Ranges // for each member, the lists that it has
	gossipedBy []Boot   // and the boot that said so
	fetching   Ranges   // asked for since fetchedAt
	fetchedAt  Time

	expiry expiry
}

// minting is the series that this boot has opened.
type minting struct {
	series   *series
	saved    uint32  // the reach that a majority has saved
	savedBy  members // who has saved series.Reach
	askedAt  Time
	current  uint32
	rolledAt Time
	previous Epoch // serves until the first reach is saved
}

const (
	reachStep = 32
	maxReach  = 1 << 30

	// openerWait is how many epoch lengths an opener may stand still before its series is ended.
	openerWait = 5
)

// epoch is where ids are minted now.
func (m *minting) epoch() (Epoch, bool) {
	if m.saved == 0 {
		return m.previous, m.previous != Epoch{}
	}
	return Epoch{m.series.ID, m.current}, true
}

func (a *Acceptor) seriesNamed(id SeriesID) *series {
	s := a.series[id]
	if s == nil {
		s = &series{
			Series: Series{ID: id}, advancedAt: a.now, copiedAt: a.now,
			held: make([]Ranges, a.cfg.Size), gossipedBy: make([]Boot, a.cfg.Size), expiry: newExpiry(),
		}
		a.series[id] = s
		a.history, a.live = append(a.history, s), append(a.live, s)
	}
	return s
}

// extend raises a series' reach. A series that looked finished may thereby turn out not to be.
func (a *Acceptor) extend(s *series, reach uint32) {
	if s.Reach = reach; !slices.Contains(a.live, s) {
		a.live = append(a.live, s)
	}
}

// changing reports whether some of a series' epochs have yet to close.
func (s *series) changing() bool { return s.Closed.nextGap(0) < s.Reach }

// unclosed is the epochs of a series that have yet to close.
func (s *series) unclosed() Ranges { return Ranges{{0, s.Reach}}.minus(s.Closed) }

// mint keeps a series of ours open, and its epochs short.
func (a *Acceptor) mint() {
	m := &a.minting
	if m.series != nil && !a.active() {
		a.stopMinting(m.series, m.series.Reach)
		*m = minting{}
	}
	if !a.active() || !a.hasMajority() {
		return
	}
	if a.needsNewSeries() {
		a.openSeries()
	}
	s := m.series
	if m.saved == s.Reach && m.current+reachStep/2 >= s.Reach {
		a.extend(s, s.Reach+reachStep)
		m.savedBy, m.askedAt = 0, a.now-retryInterval
	}
	if m.saved < s.Reach && a.now-m.askedAt >= retryInterval {
		m.askedAt = a.now
		a.broadcast(Extend{s.Series}, m.savedBy)
	}
	e := a.epoch(Epoch{s.ID, m.current})
	full := e != nil && (e.size() >= a.cfg.Epochs.Transactions || e.sealed()) || s.Closed.has(m.current)
	if (full || a.now-m.rolledAt >= a.cfg.Epochs.Length) && m.current+1 < m.saved {
		m.current, m.rolledAt = m.current+1, a.now
		a.stopMinting(s, m.current)
	}
}

func (a *Acceptor) needsNewSeries() bool {
	s := a.minting.series
	if s == nil || s.Current > a.minting.current /* the others gave us up */ || s.Reach >= maxReach {
		return true
	}
	for i := range Member(a.cfg.Size) {
		if a.reachable(i) && a.group[i].Boot != s.Seats[i] {
			return true
		}
	}
	return false
}

// openSeries seats each member's latest boot. That of a member who is away may be dead already;
// its successor then takes part as any restarted member does. But if we have lost a disk of our own,
// what we last heard of that member may be from before it was given a new one. So the series also
// names what our peers last heard, or the member's whole disk would count as lost.
func (a *Acceptor) openSeries() {
	previous, _ := a.minting.epoch()
	if old := a.minting.series; old != nil {
		a.stopMinting(old, old.Reach)
	}
	s := a.seriesNamed(SeriesID(a.cfg.Group.Acceptor(a.cfg.Self))<<48 | SeriesID(a.cfg.Rand.Uint64()>>16|1))
	for i := range Member(a.cfg.Size) {
		seat := cmp.Or(a.group[i].Boot, a.disk.lastSeen(i))
		s.Seats = append(s.Seats, seat)
		for _, peer := range a.group {
			if a.reachable(i) || len(peer.Seen) != a.cfg.Size {
				continue
			}
			if b := peer.Seen[i].Boot; b != 0 && b != seat && !slices.Contains(s.Rumoured, b) {
				s.Rumoured = append(s.Rumoured, b)
			}
		}
	}
	a.log(s.record())
	a.minting = minting{series: s, rolledAt: a.now, previous: previous}
}

// stopMinting notes that ids are no longer minted below an epoch, which starts its submit window.
func (a *Acceptor) stopMinting(s *series, below uint32) {
	if below > s.Current {
		s.Current, s.advancedAt = below, a.now
		s.stoppedAt = append(above(s.stoppedAt, s.Closed.nextGap(0)), Mark{below, a.uptime()})
		// Of the marks that are overdue even for the last in rank, only the latest matters.
		overdue := a.uptime() - a.cfg.Epochs.SubmitWindow - time.Duration(a.cfg.Size)*closerWait
		for len(s.stoppedAt) > 1 && s.stoppedAt[1].At <= overdue {
			s.stoppedAt = s.stoppedAt[1:]
		}
	}
}

func (a *Acceptor) onExtend(from Member, m Extend) {
	if a.stage >= Retiring {
		return // we may have told the group that we know of no more epochs; see handover.go
	}
	if s := a.merge(m.Series); s != nil {
		a.log(s.record())
		a.reply(from, Extended{s.ID, m.Series.Reach})
	}
}

// onExtended counts any boot of a member, seated or not. All that rests on the answer is that the
// member's disk holds the reach from now on, and a restart before that takes nothing from it.
func (a *Acceptor) onExtended(from Member, reply Extended) {
	m := &a.minting
	if m.series == nil || reply.Series != m.series.ID || reply.Reach != m.series.Reach {
		return
	}
	if m.savedBy.add(from); a.isMajority(m.savedBy) {
		m.saved = reply.Reach
	}
}

// gossip tells the group what we know of a series. It doubles as the heartbeat.
func (a *Acceptor) gossip(s *series) {
	a.broadcast(s.Series, 1<<a.cfg.Self|^a.reachableMembers())
}

func (a *Acceptor) onSeries(from Member, theirs Series) {
	s := a.merge(theirs)
	if s == nil {
		return
	}
	if m := &a.group[from]; m.introduced {
		s.gossipedBy[from] = m.Boot
	}
	s.held[from] = theirs.Closed.minus(theirs.Dropped).minus(theirs.Missing)
	if s.finished() && theirs.Dropped.nextGap(0) < s.Reach {
		a.send(from, s.Series) // we no longer gossip about it
	}
}

// merge takes in another acceptor's facts about a series. That an epoch is closed is not among
// them: we stop being an acceptor for it only when we have its list, since whoever knows the
// list may die.
func (a *Acceptor) merge(theirs Series) *series {
	if len(theirs.Seats) != a.cfg.Size {
		return nil
	}
	s := a.seriesNamed(theirs.ID)
	a.stopMinting(s, theirs.Current)
	s.Expired = max(s.Expired, theirs.Expired)
	if s.Seats == nil || theirs.Reach > s.Reach {
		s.Seats, s.Rumoured = theirs.Seats, theirs.Rumoured
		a.extend(s, theirs.Reach)
		a.closeInherited(s)
		a.log(s.record())
	}
	if theirs.Ruined && !s.Ruined {
		a.markRuined(s)
	}
	a.drop(s, theirs.Dropped.minus(s.Dropped))
	return s
}

// endIfAbandoned stops all minting in a series whose opener has restarted or gone quiet.
func (a *Acceptor) endIfAbandoned(s *series) {
	opener := s.ID.Opener()
	if s == a.minting.series || int(opener) >= a.cfg.Size {
		return
	}
	restarted := a.reachable(opener) && a.group[opener].Boot != s.Seats[opener]
	if restarted || a.now-max(s.advancedAt, a.isolatedAt) >= openerWait*a.cfg.Epochs.Length {
		a.stopMinting(s, s.Reach)
	}
}
