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

func (s members) has(m Member) bool { return s&(1<<m) != 0 }
func (s *members) add(m Member)     { *s |= 1 << m }
func (s members) count() int        { return bits.OnesCount16(uint16(s)) }

// A member is what we know of an acceptor in our group.
type member struct {
	session    *session  // nil while disconnected, and for ourselves
	introduced bool      // Standing came from this session
	Standing             // the latest heard, kept while it is away
	position   Position  // the highest that it reported for that boot
	untold     []*series // those whose tombstones it may lack

	answeredAt   Time // when it last answered one of our phases
	answeredUpTo Time // when the latest phase that it has answered began
}

func (m *member) descendsFrom(seat Boot) bool { return slices.Contains(m.Lineage, seat) }

// greet begins a session with a member.
func (a *Acceptor) greet(s *session) {
	m := &a.group[s.Member]
	m.session, m.introduced, m.untold = s, false, nil
	a.net.Send(s.peer, Witness{a.disk.witness.all()})
	a.net.Send(s.peer, a.group[a.cfg.Self].Standing)
	for _, known := range a.live {
		a.net.Send(s.peer, known.Series)
	}
	a.net.Send(s.peer, a.tombstones())
}

func (a *Acceptor) onStanding(from Member, standing Standing) {
	m := &a.group[from]
	if m.introduced && standing.Version <= m.Version {
		return
	}
	m.Standing, m.introduced = standing, true
	a.disk.witness.note(Position{Member: from, Boot: standing.Boot})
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
