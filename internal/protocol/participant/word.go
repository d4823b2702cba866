// Safety: a mistake in this file can give a wrong answer.

package participant

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/identity"
	"github.com/keelwright/keelwright/internal/protocol/retention"
)

// An operator's word gives up what the store lacked then, and nothing that it loses later. An acceptor cannot tell the two
// apart, since a recovery may bring it an old commit in the very form of a new one. So they are kept in different epochs:
// each process says in its mark in which epochs it prepares nothing, and no part is looked for in those that all have named.
// The first to serve on a word names all that have gone by, and the others repeat that.

// passOverGivenUp takes out of the unchecked parts those that a word has given up. It needs a majority's boards.
func (p *Participant) passOverGivenUp(view identity.View) {
	s, first := p.sharing, p.isFirstOnAWord(view)
	if s.admitted {
		s.current = nil
	} else {
		p.giveUpEpochs(view, first)
	}
	givenUp := s.own.GivenUp
	if givenUp == "" {
		return
	}
	if givenUp = givenUp.Intersection(view.GivenUp()); givenUp != s.givenUp && s.admitted && !s.complete {
		s.checkAfresh() // another group has shown us a process of which we did not know
	}
	s.givenUp = givenUp
	passOver := func(part protocol.Part) bool {
		if p.isNeighbours(part) || !first && !givenUp.Has(part.ID.Epoch) { // the first may have had no room for its series
			return false
		}
		delete(s.seen, part)
		return true
	}
	s.unchecked, s.watch.due = slices.DeleteFunc(s.unchecked, passOver), slices.DeleteFunc(s.watch.due, passOver)
}

// giveUpEpochs decides what our mark says. Once we have posted that we serve, that can only grow.
func (p *Participant) giveUpEpochs(view identity.View, first bool) {
	s, past := p.sharing, view.GivenUp()
	if past == "" && !first {
		return
	}
	var ends retention.Floors // with those of the listed parts first
	for _, part := range s.unchecked {
		ends.Raise(protocol.Epoch{Series: part.ID.Epoch.Series, Number: part.ID.Epoch.Number + 1})
	}
	for _, e := range s.current {
		ends.Raise(e)
	}
	s.current = ends
	switch asking := s.own.State == protocol.Asking; {
	case first:
		s.own.GivenUp = s.own.GivenUp.Union(protocol.PastBelow(s.current))
	case asking && p.everyGroupHas(s.hasListedWhole):
		s.own.GivenUp = past.InSeriesOf(s.current) // so the marks are short again once the acceptors have dropped the rest
	case asking:
		s.own.GivenUp = past
	default:
		s.own.GivenUp = s.own.GivenUp.Union(past.InSeriesOf(s.current))
	}
}

// isFirstOnAWord is true until we, or anybody else, have served in the generation that an operator has given us.
func (p *Participant) isFirstOnAWord(view identity.View) bool {
	return p.claim.word > 0 && p.sharing.own.Count > 0 && !p.sharing.veteran && view.IsUnserved()
}

// enoughHaveListed reports whether a newcomer may go on. A word waits for every group, since it gives up only the epochs that
// it has been told of, and any other could stop the service again for the same loss.
func (p *Participant) enoughHaveListed(view identity.View) bool {
	return p.anyMajority(p.sharing.hasListed) && (!p.isFirstOnAWord(view) || p.everyGroupHas(p.sharing.hasListed))
}

// everyGroupHas reports whether a majority of each group has given a list of some kind.
func (p *Participant) everyGroupHas(listed func(protocol.AcceptorID) bool) bool {
	_, found := p.uncheckedGroup(func(g protocol.GroupID) bool { return p.majorityOf(g, listed) })
	return !found
}

// refusesAsGivenUp reports whether a Prepare would reach the store in an epoch that our mark names. local may be nil.
func (p *Participant) refusesAsGivenUp(part protocol.Part, local *localPart) bool {
	return p.sharing != nil && p.sharing.own.GivenUp.Has(part.ID.Epoch) && (local == nil || local.state == waiting && local.vote == nil)
}
