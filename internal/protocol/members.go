package protocol

import (
	"math/bits"
	"slices"
	"time"
)

// members is a set of the members of a group.
type members uint16

// MaxMembers is the size of the largest group.
const MaxMembers = 15

// has reports whether a member is in the set.
func (s members) has(m Member) bool { return s&(1<<m) != 0 }

// add puts a member in the set.
func (s *members) add(m Member) { *s |= 1 << m }

// count is the size of the set.
func (s members) count() int { return bits.OnesCount16(uint16(s)) }

// A member is what we know of an acceptor in our group.
type member struct {
	memberDisk
	session    *session // nil while disconnected, and for ourselves
	introduced bool     // its Standing came from this session

	untold  []*series // those whose tombstones it may lack
	catalog catalog

	answeredAt   Time // when it last answered one of our phases
	answeredUpTo Time // when the latest phase that it has answered began
}

// A memberDisk is what a member last said of its boot and its disk. It is kept while the member is away.
type memberDisk struct {
	Standing
	bootNumber uint64 // how many boots of all members we had heard of, once we had heard of this one
}

// update takes in what the member says. bootsKnown counts the boots of all members that we have heard
// of, and its new value is returned.
func (m *memberDisk) update(said Standing, bootsKnown uint64) uint64 {
	if m.Boot != said.Boot {
		bootsKnown++
		m.bootNumber = bootsKnown
	}
	m.Standing = said
	return bootsKnown
}

// greet begins a session with a member.
func (a *Acceptor) greet(s *session) {
	m := &a.group[s.Member]
	m.session, m.introduced, m.untold, m.catalog = s, false, nil, catalog{}
	a.net.Send(s.peer, a.standing())
	a.net.Send(s.peer, a.tombstones())
}

func (a *Acceptor) onStanding(from Member, standing Standing) {
	if len(standing.Seen) == a.cfg.Size {
		a.compareDisk(standing.Seen[a.cfg.Self])
	}
	m := &a.group[from]
	if m.introduced && standing.Version <= m.Version {
		return
	}
	if !m.introduced {
		a.beginCatalog(from, standing.Informed)
	}
	a.bootsKnown, m.introduced = m.update(standing, a.bootsKnown), true
	if a.disk.noteBoot(from, standing.Boot) {
		a.log(a.diskRecord())
		a.restate()
	}
	a.retrySoon()
}

func (a *Acceptor) reachable(i Member) bool {
	m := &a.group[i]
	return i == a.cfg.Self || m.session != nil && m.introduced && !m.session.suspect
}

// isAlive reports whether a boot is that of another member whom we can reach.
func (a *Acceptor) isAlive(boot Boot) bool {
	i := slices.IndexFunc(a.group, func(m member) bool { return m.Boot == boot })
	return i >= 0 && Member(i) != a.cfg.Self && a.reachable(Member(i))
}

func (a *Acceptor) reachableMembers() (set members) {
	for i := range Member(a.cfg.Size) {
		if a.reachable(i) {
			set.add(i)
		}
	}
	return set
}

// workingMembers leaves out those whose disks have stopped answering.
func (a *Acceptor) workingMembers() (set members) {
	for i := range Member(a.cfg.Size) {
		if a.reachable(i) && !a.group[i].Stalled {
			set.add(i)
		}
	}
	return set
}

// recentlyReachableMembers adds those that have only just fallen silent. A member whose session has
// ended is known to be gone, so it gets no such benefit of the doubt.
func (a *Acceptor) recentlyReachableMembers() (set members) {
	for i := range Member(a.cfg.Size) {
		m := &a.group[i]
		if a.reachable(i) || m.session != nil && m.introduced && a.now-m.session.suspectSince < isolationWait {
			set.add(i)
		}
	}
	return set
}

// hadMajorityJustNow reports whether our majority has only fallen silent, and only just.
func (a *Acceptor) hadMajorityJustNow() bool {
	return a.now-a.majorityAt < isolationWait && a.isMajority(a.recentlyReachableMembers())
}

func (a *Acceptor) isMajority(set members) bool { return set.count() > a.cfg.Size/2 }

func (a *Acceptor) hasMajority() bool { return a.isMajority(a.reachableMembers()) }

// nth is the member with the given rank for a series. Clients, participants and acceptors all
// turn to the members in this order, so they tend to meet at the same one.
func (s SeriesID) nth(rank, size int) Member {
	return Member((int(s.Opener()) + rank) % size)
}

// rank is how many reachable members come before us in a series' order.
func (a *Acceptor) rank(s SeriesID) (rank int) {
	for i := range a.cfg.Size {
		m := s.nth(i, a.cfg.Size)
		if m == a.cfg.Self {
			break
		}
		if a.reachable(m) {
			rank++
		}
	}
	return rank
}

// roundTrip is that of the furthest member connected.
func (a *Acceptor) roundTrip() (longest time.Duration) {
	for _, m := range a.group {
		if m.session != nil {
			longest = max(longest, a.net.RoundTrip(m.session.peer))
		}
	}
	return longest
}
