// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// A retiring group opens no more epochs, and closes those that it has in the ordinary way. What
// is left are facts: lists, floors, findings, and how far each service has settled. Those it copies to its
// successor. No live transaction moves, and the successor never votes in an epoch of another group.
//
//	member --HandoverOffer--> each of the successor's members, which fetch the lists that they lack
//	member <--HandoverAck-- what one of them has on disk, given only while its own group is active
//	member --HandoverDone---> its own group: all that I know of is closed, and all of the successor have it
//
// HandoverDone from every member retires the group, and nothing is lost. An id exists only in an epoch that
// a majority saved before they were retiring, and at least one of those members still knows of it.
// By the same argument, a successor that later retires hands on whatever it acknowledged.
//
// A member that has not heard of the retirement goes on telling presumed aborts, since locks must not wait for it. So
// each confirms that it has heard, with a last finding, and until all have the successor commits no dispute.

// handover is both sides of a group's retirement.
type handover struct {
	*env
	ledger   *ledger
	log      *durableLog
	groups   *groups
	findings *findings

	successor protocol.GroupID
	acks      map[protocol.SeriesID][]protocol.Ranges // from each of the successor's members
	done      protocol.Members
	offerDue  protocol.Time
	offers    []offer // made to us, and not yet copied
}

// An offer is where an inherited series' lists can be fetched.
type offer struct {
	series *series
	from   protocol.Peer
	lists  protocol.Ranges
}

// handOver is a retiring member's periodic task.
func (ho *handover) handOver() {
	hasFindings := ho.handOverFindings()
	if self := ho.cfg.Group.Acceptor(ho.cfg.Self); ho.stage == protocol.Retired && hasFindings && !ho.findings.confirmed(self) {
		// Only once the retirement is on disk, so that no restart can make us tell a presumed abort again.
		ho.log.onceSynced(func() { ho.findings.save(protocol.Finding{Kind: protocol.MemberRetired, By: self}) })
	}
	hasStores := ho.handOverStores()
	if ho.stage != protocol.Retiring || ho.now < ho.offerDue {
		return
	}
	ho.offerDue = ho.now + offerInterval
	if successor := ho.layout.Successor(ho.cfg.Group, protocol.Retiring); successor != ho.successor {
		ho.successor, ho.acks, ho.done = successor, map[protocol.SeriesID][]protocol.Ranges{}, 0
	}
	pending, offered := 0, 0
	for _, s := range ho.ledger.history {
		switch {
		case len(s.closable()) > 0, ho.ledger.inDoubtInLostEpochs(s) > 0:
			pending++
		case ho.unacknowledged(s) > 0:
			pending++
			if offered++; offered <= maxOffersAtOnce {
				ho.offerSeries(s)
			}
		}
	}
	if pending > 0 || !hasFindings || !hasStores {
		ho.done = 0 // what was said before we learned of these may not cover them
		return
	}
	// As a reply, so that no restart can make us forget that we are retiring.
	for m := range protocol.Member(ho.cfg.Size) {
		ho.log.reply(m, protocol.HandoverDone{Successor: ho.successor})
	}
}

// handOverStores passes on the stores' records once we can accept nothing more, and reports whether each of the successor's
// members has saved them. It too goes on after we have retired, in each new session.
func (ho *handover) handOverStores() bool {
	if ho.stage < protocol.Retiring || slices.ContainsFunc(ho.ledger.live, func(s *series) bool { return len(s.closable()) > 0 }) {
		return false
	}
	return len(ho.ledger.binder.bindings) == 0 || ho.savedBySuccessor(ho.ledger.binder.bequeath)
}

// savedBySuccessor calls give for each of the successor's members in reach, and reports whether all have saved what that gives.
func (ho *handover) savedBySuccessor(give func(*session) (saved bool)) bool {
	var saved protocol.Members
	successor := ho.layout.Successor(ho.cfg.Group, protocol.Retiring)
	for _, to := range ho.groups.outsiders {
		if to.Group == successor && give(to) {
			saved.Add(to.Member)
		}
	}
	return saved.Count() >= ho.sizeOf(successor)
}

// handOverFindings reports whether each of the successor's members has saved all of ours. It goes on after we
// have retired, since an operator may give an order at the last moment.
func (ho *handover) handOverFindings() bool {
	if ho.stage < protocol.Retiring || len(ho.findings.After(0)) == 0 {
		return true
	}
	return ho.savedBySuccessor(func(to *session) bool {
		ho.findings.feed(to)
		return to.findings.saved == ho.findings.Latest()
	})
}

// unacknowledged counts the lists of a series that the successor has yet to save. It is 0 only once each
// of its members has them all.
func (ho *handover) unacknowledged(s *series) int {
	fewest, complete := s.has().Count(), 0
	for _, theirs := range ho.acks[s.ID] {
		if n := s.has().Minus(theirs).Count(); n == 0 {
			complete++
		} else {
			fewest = min(fewest, n)
		}
	}
	if complete >= ho.sizeOf(ho.successor) {
		return 0
	}
	return fewest
}

func (ho *handover) offerSeries(s *series) {
	m := protocol.HandoverOffer{Series: s.Series, Settled: s.expiry.SettledFloors(), Unrestarted: s.closedUnrestarted}
	for _, to := range ho.groups.outsiders {
		if to.Group == ho.successor {
			ho.net.Send(to.peer, m)
		}
	}
}

func (ho *handover) onHandoverAck(from protocol.Identity, m protocol.HandoverAck) {
	if ho.stage != protocol.Retiring || ho.acks == nil || from.Group != ho.successor || int(from.Member) >= ho.sizeOf(ho.successor) || ho.ledger.series[m.Series] == nil {
		return
	}
	if ho.acks[m.Series] == nil {
		ho.acks[m.Series] = make([]protocol.Ranges, ho.sizeOf(ho.successor))
	}
	theirs := &ho.acks[m.Series][from.Member]
	*theirs = theirs.Plus(m.Has)
}

// onHandoverDone retires the group on the word of every member. Unlike a ballot it never makes do with a
// bare majority, in which an old disk may be the only one that knew of a series. No lock waits for
// a retirement, but one in a series that was left behind would be held for ever.
func (ho *handover) onHandoverDone(from protocol.Member, m protocol.HandoverDone) {
	if ho.stage != protocol.Retiring || m.Successor != ho.successor {
		return
	}
	ho.done.Add(from)
	if ho.done.Count() >= ho.cfg.Size {
		own, _ := ho.layout.Group(ho.cfg.Group)
		own.Stage, own.Successor = protocol.Retired, ho.successor
		ho.groups.onLayout(protocol.Layout{Groups: []protocol.Group{own}})
	}
}

// stranger is an incarnation that no disk has had, since those that are drawn are odd.
const stranger protocol.Incarnation = 2

// onHandoverOffer takes a series in. Its retention starts again here, since uptimes do not compare.
func (ho *handover) onHandoverOffer(from protocol.Peer, m protocol.HandoverOffer) {
	if !ho.active() || m.Series.ID.Group() >= ho.cfg.Group || m.Series.Closed.NextGap(0) < m.Series.Reach && !m.Series.Unrecoverable || len(ho.log.unsynced) >= maxUnsynced {
		return
	}
	// Its seats are another group's, and there may be more or fewer than ours. It names none of our disks.
	m.Series.Incarnations, m.Series.Unconfirmed = slices.Repeat([]protocol.Incarnation{stranger}, ho.cfg.Size), nil
	m.Series.LeftOut = 0
	s := ho.ledger.merge(m.Series)
	if s == nil {
		return
	}
	s.closedUnrestarted = s.closedUnrestarted.Plus(m.Unrestarted)
	for _, floor := range m.Settled {
		if !s.finished() {
			s.expiry.Settle(floor, ho.revoked)
		}
	}
	if lists := m.Series.Closed.Minus(m.Series.Missing); len(lists.Minus(s.has())) > 0 {
		ho.noteOffer(offer{s, from, lists})
	} else {
		ho.log.append(s.record())
	}
	receipt := protocol.HandoverAck{Series: s.ID, Has: s.has()}
	ho.log.onceSynced(func() { ho.net.Send(from, receipt) })
}

// closeInherited keeps us from ever acting as an acceptor in another group's epochs. They are all
// closed or lost, or the series would not have been offered; we only lack their lists.
func (ho *handover) closeInherited(s *series) {
	if ho.inherited(s.ID) {
		added := s.unclosed()
		s.Closed, s.Missing = s.Closed.Plus(added), s.Missing.Plus(added)
	}
}

func (ho *handover) noteOffer(o offer) {
	for i := range ho.offers {
		if ho.offers[i].series == o.series {
			ho.offers[i] = o
			return
		}
	}
	ho.offers = append(ho.offers, o)
}

// fetchOffered is the successor's periodic task. It keeps to the pace of [catchUp.fetchLists].
func (ho *handover) fetchOffered() {
	budget, kept := fetchesPerRound, ho.offers[:0]
	for _, o := range ho.offers {
		s := o.series
		want := o.lists.Minus(s.has())
		if len(want) == 0 {
			continue
		}
		kept = append(kept, o)
		for want = want.Minus(s.fetching); len(want) > 0 && budget > 0 && s.fetching.Count() < maxFetching; want = want.Minus(s.fetching) {
			budget--
			s.fetching = s.fetching.Plus(protocol.Only(want[0].From))
			ho.net.Send(o.from, protocol.Fetch{Epoch: protocol.Epoch{Series: s.ID, Number: want[0].From}})
		}
	}
	ho.offers = kept
}

// awaitsConfirmation reports whether a member of a retired group has a last finding to give us.
func (ho *handover) awaitsConfirmation(from protocol.AcceptorID) bool {
	return ho.layout.Successor(from.Group(), protocol.Retiring) == ho.cfg.Group && !ho.findings.confirmed(from)
}

// unconfirmedRetirements lists the members that have yet to confirm, of the retired groups whose series we keep.
func (ho *handover) unconfirmedRetirements() (late []protocol.AcceptorID) {
	for _, g := range ho.layout.Groups {
		if g.Stage != protocol.Retired {
			continue
		}
		theirs := ho.findings.unconfirmed(g.ID)
		if len(theirs) > 0 && ho.awaitsConfirmation(theirs[0]) && slices.ContainsFunc(ho.ledger.history, func(s *series) bool { return s.ID.Group() == g.ID }) {
			late = append(late, theirs...)
		}
	}
	return late
}

// Handover is how much a retiring member has left to do.
type Handover struct {
	EpochsToClose int
	ListsToCopy   int
	InDoubt       int // transactions in epochs that can never close
}

func (ho *handover) handoverLeft() (left Handover) {
	if ho.stage != protocol.Retiring {
		return left
	}
	for _, s := range ho.ledger.history {
		left.EpochsToClose += s.closable().Count()
		left.InDoubt += ho.ledger.inDoubtInLostEpochs(s)
		left.ListsToCopy += ho.unacknowledged(s)
	}
	return left
}
