package protocol

import "time"

// A retiring group opens no more epochs, and closes those that it has in the ordinary way. What
// is left are facts: lists, floors, and how far each service has settled. Those it copies to its
// heir. No live transaction moves, and the heir never votes in an epoch of another group.
//
//	member --Bequest--> each of the heir's members, which fetch the lists that they lack
//	member <--Receipt-- what one of them has on disk, given only while its own group is active
//	member --Handed---> its own group: all that I know of is closed, and all of the heir have it
//
// Handed from every member retires the group, and nothing is lost. An id exists only in an epoch that
// a majority saved before they were retiring, and at least one of those members still knows of it.
// By the same argument, an heir that later retires hands on whatever it gave receipts for.

type (
	// Bequest offers a series whose epochs are all closed, or never can be.
	Bequest struct {
		Series  Series
		Settled []ServiceFloor
	}

	// Receipt answers a Bequest with the lists that the sender has, or knows to be dropped.
	Receipt struct {
		Series SeriesID
		Has    Ranges
	}

	// Handed is a retiring member's word that an heir has all that it knows.
	Handed struct{ Heir GroupID }
)

func (Bequest) message() {}
func (Receipt) message() {}
func (Handed) message()  {}

// An offer is where an inherited series' lists can be fetched.
type offer struct {
	series *series
	from   Peer
	lists  Ranges
}

const (
	offerInterval   = 200 * time.Millisecond
	maxOffersAtOnce = 64
)

func (a *Acceptor) inherited(s SeriesID) bool { return s.Group() != a.cfg.Group }

// handOver is a retiring member's chore.
func (a *Acceptor) handOver() {
	if a.stage != Retiring || a.now < a.offerDue {
		return
	}
	a.offerDue = a.now + offerInterval
	if heir := a.layout.Successor(a.cfg.Group, Retiring); heir != a.heir {
		a.heir, a.receipts, a.handed = heir, map[SeriesID][]Ranges{}, 0
	}
	pending, offered := 0, 0
	for _, s := range a.history {
		switch {
		case len(s.closable()) > 0, s.inDoubtInRuins() > 0:
			pending++
		case a.unreceipted(s) > 0:
			pending++
			if offered++; offered <= maxOffersAtOnce {
				a.bequeath(s)
			}
		}
	}
	if pending > 0 {
		a.handed = 0 // what was said before we learned of these may not cover them
		return
	}
	// As a reply, so that no restart can make us forget that we are retiring.
	for m := range Member(a.cfg.Size) {
		a.reply(m, Handed{a.heir})
	}
}

// unreceipted counts the lists of a series that the heir has yet to save. It is 0 only once each
// of its members has them all.
func (a *Acceptor) unreceipted(s *series) int {
	fewest, complete := s.has().count(), 0
	for _, theirs := range a.receipts[s.ID] {
		if n := s.has().minus(theirs).count(); n == 0 {
			complete++
		} else {
			fewest = min(fewest, n)
		}
	}
	if complete >= a.cfg.Size {
		return 0
	}
	return fewest
}

func (a *Acceptor) bequeath(s *series) {
	m := Bequest{s.Series, s.expiry.settledFloors()}
	for _, to := range a.outsiders {
		if to.Group == a.heir {
			a.net.Send(to.peer, m)
		}
	}
}

func (a *Acceptor) onReceipt(from Identity, m Receipt) {
	if a.stage != Retiring || a.receipts == nil || from.Group != a.heir || int(from.Member) >= a.cfg.Size || a.series[m.Series] == nil {
		return
	}
	if a.receipts[m.Series] == nil {
		a.receipts[m.Series] = make([]Ranges, a.cfg.Size)
	}
	theirs := &a.receipts[m.Series][from.Member]
	*theirs = theirs.plus(m.Has)
}

// onHanded retires the group on the word of every member. Unlike a ballot it never makes do with a
// bare majority, in which an old disk may be the only one that knew of a series. No lock waits for
// a retirement, but one in a series that was left behind would be held for ever.
func (a *Acceptor) onHanded(from Member, m Handed) {
	if a.stage != Retiring || m.Heir != a.heir {
		return
	}
	a.handed.add(from)
	if a.handed.count() >= a.cfg.Size {
		own, _ := a.layout.Group(a.cfg.Group)
		own.Stage, own.Heir = Retired, a.heir
		a.onLayout(Layout{[]Group{own}})
	}
}

// onBequest takes a series in. Its retention starts again here, since uptimes do not compare.
func (a *Acceptor) onBequest(from Peer, m Bequest) {
	if !a.active() || m.Series.ID.Group() >= a.cfg.Group || m.Series.Closed.nextGap(0) < m.Series.Reach && !m.Series.Ruined || len(a.unsynced) >= maxUnsynced {
		return
	}
	s := a.merge(m.Series)
	if s == nil {
		return
	}
	for _, floor := range m.Settled {
		if !s.finished() {
			s.expiry.settle(floor, a.revoked)
		}
	}
	if lists := m.Series.Closed.minus(m.Series.Missing); len(lists.minus(s.has())) > 0 {
		a.noteOffer(offer{s, from, lists})
	} else {
		a.log(s.record())
	}
	receipt := Receipt{s.ID, s.has()}
	a.onceSynced(func() { a.net.Send(from, receipt) })
}

// closeInherited keeps us from ever acting as an acceptor in another group's epochs. They are all
// closed or lost, or the series would not have been bequeathed; we only lack their lists.
func (a *Acceptor) closeInherited(s *series) {
	if a.inherited(s.ID) {
		added := s.unclosed()
		s.Closed, s.Missing = s.Closed.plus(added), s.Missing.plus(added)
	}
}

func (a *Acceptor) noteOffer(o offer) {
	for i := range a.offers {
		if a.offers[i].series == o.series {
			a.offers[i] = o
			return
		}
	}
	a.offers = append(a.offers, o)
}

// fetchBequests is the heir's chore. It keeps to the pace of [Acceptor.fetchLists].
func (a *Acceptor) fetchBequests() {
	budget, kept := fetchesPerChore, a.offers[:0]
	for _, o := range a.offers {
		s := o.series
		want := o.lists.minus(s.has())
		if len(want) == 0 {
			continue
		}
		kept = append(kept, o)
		for want = want.minus(s.fetching); len(want) > 0 && budget > 0 && s.fetching.count() < maxFetching; want = want.minus(s.fetching) {
			budget--
			s.fetching = s.fetching.plus(only(want[0].From))
			a.net.Send(o.from, Fetch{Epoch{s.ID, want[0].From}})
		}
	}
	a.offers = kept
}

// Handover is how much a retiring member has left to do.
type Handover struct {
	EpochsToClose int
	ListsToCopy   int
	InDoubt       int // transactions in epochs that can never close
}

func (a *Acceptor) handoverLeft() (left Handover) {
	if a.stage != Retiring {
		return left
	}
	for _, s := range a.history {
		left.EpochsToClose += s.closable().count()
		left.InDoubt += s.inDoubtInRuins()
		left.ListsToCopy += a.unreceipted(s)
	}
	return left
}
