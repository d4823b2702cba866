package protocol

import (
	"slices"

	"github.com/keelwright/keelwright/internal/quorum"
)

// This file applies packages membership and quorum to what we know of our group.

// A tally is the acceptors that have answered in one phase of one ballot. A member counts once,
// however many of its boots answer.
type tally struct {
	heard  members
	seated members // answered from the very boot that the series names
	lost   members // answered from a boot that is known to have lost writes

	// The rule allows for F bad disks at a time, but a phase can outlast that: an early answer may be
	// from a disk that has since gone bad and been repaired, and a later one from a further bad disk.
	// So the answer of a boot that we first heard of during the phase is late, and does not count.
	late       members
	bootsKnown uint64 // how many we had heard of when the phase began

	unchecked members // answered before we knew the series' seats, which show whose disks are lost
}

// void is the members whose answers do not count, and who must be asked again in a new ballot.
func (t tally) void(s *Series) members {
	if s.Seats == nil {
		return t.late
	}
	return t.late | t.unchecked
}

// emptyTally begins the count for a phase, given how many boots we have heard of so far.
func emptyTally(bootsKnown uint64) tally { return tally{bootsKnown: bootsKnown} }

// heardFrom is the members that have answered, whether or not their answers count.
func (t tally) heardFrom() members { return t.heard }

// seatedMembers is those that answered from the very boot that the series names.
func (t tally) seatedMembers() members { return t.seated }

func (a *Acceptor) newTally() tally { return emptyTally(a.bootsKnown) }

// add counts an answer from a member, as what that member is now.
func (t *tally) add(s *Series, from Member, m *memberDisk) {
	if t.heard.add(from); s.Seats == nil {
		t.unchecked.add(from)
	}
	switch {
	case s.Seats != nil && m.Boot == s.Seats[from]:
		t.seated.add(from)
	case m.bootNumber > t.bootsKnown:
		t.late.add(from)
	case m.lostIn(s, from):
		t.lost.add(from)
	}
}

func (a *Acceptor) count(t *tally, s *series, from Member) {
	t.add(&s.Series, from, &a.group[from].memberDisk)
}

// answers sorts the answers that count, in a group of the given size.
func (t tally) answers(s *Series, size int) quorum.Answers {
	counted := t.heard&^t.void(s) | t.seated
	seated, lost := t.seated.count(), (t.lost & counted &^ t.seated).count()
	assert(counted>>size == 0, "only members of the group are counted")
	return quorum.Answers{
		Size: size, UnknownSeries: s.Seats == nil,
		Seated: seated, Unseated: counted.count() - seated - lost, Lost: lost,
	}
}

func (a *Acceptor) answers(t tally, s *series) quorum.Answers {
	return t.answers(&s.Series, a.cfg.Size)
}

// answersFrom is what we would have if some members answered now.
func (a *Acceptor) answersFrom(set members, s *series) quorum.Answers {
	t := a.newTally()
	for i := range Member(a.cfg.Size) {
		if set.has(i) {
			a.count(&t, s, i)
		}
	}
	return a.answers(t, s)
}

// canGoWide reports whether the acceptors are likely to make a quorum without any participant.
func (a *Acceptor) canGoWide(s *series) bool { return a.answersFrom(a.workingMembers(), s).Wide() }

// canDecideIn reports whether ballot 0 is likely to find a quorum in a series. It is not if our
// majority includes a member that has restarted since, and then a newer series serves better.
func (a *Acceptor) canDecideIn(s *series) bool {
	return a.answersFrom(a.recentlyReachableMembers(), s).InBallotZero()
}

// lostIn reports whether the member, whose number is i, is known to have lost writes since a
// series opened. It has not if its disk holds any boot that the opener had heard of, for
// then the disk is older than the series.
func (m *memberDisk) lostIn(s *Series, i Member) bool {
	switch {
	case m.Boot == 0:
		return false // we have yet to hear from it
	case s.Seats == nil:
		return !m.Informed
	}
	return !m.holds(s.Seats[i]) && !slices.ContainsFunc(s.Rumoured, m.holds)
}

// lost reports whether a member is known to have lost writes since a series opened.
func (a *Acceptor) lost(i Member, s *series) bool { return a.group[i].lostIn(&s.Series, i) }

// survivors is the members that are not known to have lost writes since a series opened.
func (a *Acceptor) survivors(s *series) (set members) {
	for i := range Member(a.cfg.Size) {
		if !a.lost(i, s) {
			set.add(i)
		}
	}
	return set
}

// ruined reports whether a series has lost a majority of its disks; see operator.go.
func (a *Acceptor) ruined(s *series) bool { return !a.isMajority(a.survivors(s)) }
