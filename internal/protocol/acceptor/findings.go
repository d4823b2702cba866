// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// Disputes, the presumed aborts that have been told, and operators' orders must all outlast a restart, a new disk and a
// retirement, and a dispute or an order must outlast its epoch's list. So each member logs those that it hears of,
// and passes them on to the rest of its group and to its successor. They only add up, so that takes no ballot.

const (
	// maxToldAborts bounds the presumed aborts that are remembered one by one, since anybody can invent an id.
	maxToldAborts = 1 << 14

	// maxDisputes bounds those that are saved on one credential's word. Any more hold only while it repeats them.
	maxDisputes = 1 << 14

	findingsPerPiece = 512
)

// findings is all that we have found or been told of.
type findings struct {
	*env
	ledger *ledger
	log    *durableLog
	peers  *peers

	all      []numberedFinding // oldest first
	latest   uint64
	byID     map[protocol.ID][]protocol.Finding
	told     int
	overflow *toldFilter                  // the aborts that this incarnation has told beyond maxToldAborts
	disputes map[string]int               // by key
	lowest   map[protocol.SeriesID]uint32 // the first epoch with a dispute that is open; nil when out of date
	heard    protocol.Members             // those that have sent us all that they had
}

type numberedFinding struct {
	protocol.Finding
	number uint64
}

// A findingsFeed is how far another acceptor has got with ours, on one session.
type findingsFeed struct {
	begun       bool
	sent, saved uint64
}

func (fd *findings) has(id protocol.ID, kind protocol.FindingKind) bool {
	return slices.ContainsFunc(fd.byID[id], func(f protocol.Finding) bool { return f.Kind == kind })
}

// order is what an operator has had the participants told, or Undecided.
func (fd *findings) order(id protocol.ID) protocol.Outcome {
	switch {
	case fd.has(id, protocol.ForcedCommit):
		return protocol.Committed
	case fd.has(id, protocol.ForcedAbort):
		return protocol.Aborted
	}
	return protocol.Undecided
}

// disputed reports whether a service says that it has applied a transaction whose abort we have not told anybody of.
func (fd *findings) disputed(id protocol.ID) bool {
	believed := func(f protocol.Finding) bool { return f.Kind == protocol.AbortDisputed && !fd.revoked(f.Key) }
	return slices.ContainsFunc(fd.byID[id], believed) && !fd.has(id, protocol.AbortTold)
}

// agreement is what a member of our group saves when an operator wants a disputed abort committed.
func (fd *findings) agreement(id protocol.ID, by protocol.Member) protocol.Finding {
	return protocol.Finding{ID: id, Kind: protocol.CommitAgreed, By: fd.cfg.Group.Acceptor(by)}
}

// agreed reports whether we have agreed to a commit that the rest may agree to, or all of a group before us did. One that has told the abort never will.
func (fd *findings) agreed(id protocol.ID) bool {
	binds := func(f protocol.Finding) bool {
		return f == fd.agreement(id, fd.cfg.Self) || f.Kind == protocol.CommitAgreed && fd.fromAll(f.By.Group(), f)
	}
	return slices.ContainsFunc(fd.byID[id], binds) && !fd.has(id, protocol.AbortTold)
}

func (fd *findings) allAgreed(id protocol.ID) bool {
	return fd.fromAll(fd.cfg.Group, protocol.Finding{ID: id, Kind: protocol.CommitAgreed})
}

// fromAll reports whether every member of a group has made a finding.
func (fd *findings) fromAll(g protocol.GroupID, f protocol.Finding) bool {
	for i := range protocol.Member(fd.cfg.Size) {
		if f.By = g.Acceptor(i); !slices.Contains(fd.byID[f.ID], f) {
			return false
		}
	}
	return true
}

// answersFor reports whether a transaction is our group's, or has come to it by retirements that we know to be over.
func (fd *findings) answersFor(id protocol.ID) bool {
	return fd.layout.Successor(id.Epoch.Series.Group(), protocol.Retired) == fd.cfg.Group
}

// mayTell reports whether it is for us to tell a presumed abort. Once somebody has, anybody may.
func (fd *findings) mayTell(id protocol.ID) bool {
	return !fd.overruled(id) && (fd.answersFor(id) || fd.has(id, protocol.AbortTold))
}

// mayAgree says why another group could tell the abort that an operator wants committed, or returns nil.
//
// A successor tells none until we have retired, and by then it has every agreement that was made before we were
// retiring. A member of a group before us tells none once it has confirmed its retirement, and we have all that it did tell.
func (fd *findings) mayAgree(id protocol.ID) error {
	if fd.stage >= protocol.Retiring || !fd.answersFor(id) {
		return errRetiring
	}
	for g, _ := fd.layout.Group(id.Epoch.Series.Group()); g.Stage == protocol.Retired; g, _ = fd.layout.Group(g.Successor) {
		if late := fd.unconfirmed(g.ID); len(late) > 0 {
			return fmt.Errorf("acceptor %d may not know that its group has retired, and could tell a client that this aborted: start it where this group can reach it, after `keelwright rejoin` if its disk is gone, and try again", late[0])
		}
	}
	return nil
}

// unconfirmed lists the members of a group that have not confirmed its retirement.
func (fd *findings) unconfirmed(g protocol.GroupID) (late []protocol.AcceptorID) {
	for i := range protocol.Member(fd.cfg.Size) {
		if !fd.confirmed(g.Acceptor(i)) {
			late = append(late, g.Acceptor(i))
		}
	}
	return late
}

func (fd *findings) confirmed(who protocol.AcceptorID) bool {
	return slices.Contains(fd.byID[protocol.ID{}], protocol.Finding{Kind: protocol.MemberRetired, By: who})
}

// overruled reports whether there is an order, or may be one that we have yet to hear of.
func (fd *findings) overruled(id protocol.ID) bool {
	return fd.order(id) != protocol.Undecided || fd.agreed(id)
}

// firstDisputed is a series' first epoch with a dispute that waits for an operator.
func (fd *findings) firstDisputed(s protocol.SeriesID) (n uint32, ok bool) {
	if fd.lowest == nil {
		fd.lowest = map[protocol.SeriesID]uint32{}
		for _, f := range fd.all {
			e := f.ID.Epoch
			if n, ok := fd.lowest[e.Series]; (!ok || e.Number < n) && fd.disputed(f.ID) && fd.order(f.ID) == protocol.Undecided {
				fd.lowest[e.Series] = e.Number
			}
		}
	}
	n, ok = fd.lowest[s]
	return n, ok
}

// caughtUp reports whether we have a majority's findings. Until then a new disk may lack a dispute.
func (fd *findings) caughtUp() bool { return fd.peers.isMajority(fd.heard | 1<<fd.cfg.Self) }

// saveDispute and saveTold keep within the bounds. A finding of another member's is within that member's.
func (fd *findings) saveDispute(id protocol.ID, service, key string) {
	if fd.disputes[key] < maxDisputes {
		fd.save(protocol.Finding{ID: id, Kind: protocol.AbortDisputed, Service: service, Key: key})
	}
}

func (fd *findings) saveTold(id protocol.ID) {
	// One that ends a dispute has room of its own, but not without end: a service can dispute and then veto what it has invented.
	if fd.told < maxToldAborts || fd.disputed(id) && fd.told < 2*maxToldAborts || fd.has(id, protocol.AbortTold) {
		fd.save(protocol.Finding{ID: id, Kind: protocol.AbortTold})
	} else {
		fd.saveOverflow(id)
	}
}

func (fd *findings) save(f protocol.Finding) {
	if fd.add(f) {
		fd.log.append(f)
	}
}

// add reports whether a finding is new. Of two opposite orders, the first stands.
func (fd *findings) add(f protocol.Finding) bool {
	isOrder := f.Kind == protocol.ForcedCommit || f.Kind == protocol.ForcedAbort
	if slices.Contains(fd.byID[f.ID], f) || isOrder && fd.order(f.ID) != protocol.Undecided {
		return false
	}
	// Whoever has one of these from us is then sure to be sent the end of it too; see prune.
	if (f.Kind == protocol.AbortDisputed || f.Kind == protocol.CommitAgreed) && fd.has(f.ID, protocol.AbortTold) {
		return false
	}
	fd.latest++
	fd.all = append(fd.all, numberedFinding{f, fd.latest})
	fd.index(f)
	return true
}

func (fd *findings) index(f protocol.Finding) {
	if fd.byID == nil {
		fd.byID, fd.disputes = map[protocol.ID][]protocol.Finding{}, map[string]int{}
	}
	fd.byID[f.ID], fd.lowest = append(fd.byID[f.ID], f), nil
	switch f.Kind {
	case protocol.AbortDisputed:
		fd.disputes[f.Key]++
	case protocol.AbortTold:
		fd.told++
	}
}

// prune forgets the disputes that have ended, and what was told of epochs that have been dropped. Orders are kept for good.
// What was told waits until every member has saved it, or one that was away could bring back a dispute that has ended.
// What was told beyond the bound ends no dispute, so it is kept for good too.
func (fd *findings) prune() {
	before, everywhere := len(fd.all), fd.savedByAll()
	fd.all = slices.DeleteFunc(fd.all, func(f numberedFinding) bool {
		switch s := fd.ledger.series[f.ID.Epoch.Series]; f.Kind {
		case protocol.AbortDisputed, protocol.CommitAgreed:
			return f.Kind == protocol.AbortDisputed && fd.revoked(f.Key) || fd.has(f.ID, protocol.AbortTold) || fd.order(f.ID) != protocol.Undecided
		case protocol.AbortTold:
			if f.number > everywhere {
				return false
			}
			// A successor may lack it yet, and keeps the list for longer.
			return s != nil && s.Dropped.Has(f.ID.Epoch.Number) && fd.stage < protocol.Retiring
		}
		return false
	})
	if len(fd.all) < before {
		fd.byID, fd.disputes, fd.told, fd.lowest = nil, nil, 0, nil
		for _, f := range fd.all {
			fd.index(f.Finding)
		}
	}
}

// savedByAll is how far every member is known to have got with our findings.
func (fd *findings) savedByAll() uint64 {
	upTo := fd.latest
	for i, m := range fd.peers.members {
		if m.session != nil {
			upTo = min(upTo, m.session.findings.saved)
		} else if protocol.Member(i) != fd.cfg.Self {
			return 0
		}
	}
	return upTo
}

// feed sends another acceptor the next piece of what it lacks, once it has saved the last.
func (fd *findings) feed(to *session) {
	x := &to.findings
	if x.begun && (x.saved < x.sent || x.sent == fd.latest) {
		return
	}
	i, _ := slices.BinarySearchFunc(fd.all, x.sent+1, func(f numberedFinding, n uint64) int { return cmp.Compare(f.number, n) })
	piece, m := fd.all[i:], protocol.Findings{UpTo: fd.latest, Last: true}
	if len(piece) > findingsPerPiece {
		piece = piece[:findingsPerPiece]
		m.UpTo, m.Last = piece[len(piece)-1].number, false
	}
	for _, f := range piece {
		m.All = append(m.All, f.Finding)
	}
	x.begun, x.sent = true, m.UpTo
	if slices.ContainsFunc(m.All, func(f protocol.Finding) bool { return f.Kind == protocol.CommitAgreed }) {
		fd.log.onceSynced(func() { fd.net.Send(to.peer, m) }) // it is a promise
		return
	}
	fd.net.Send(to.peer, m)
}

// feedMembers runs periodically.
func (fd *findings) feedMembers() {
	for i := range fd.peers.members {
		if s := fd.peers.members[i].session; s != nil {
			fd.feed(s)
		}
	}
}

func (fd *findings) onFindings(from *session, m protocol.Findings) {
	for _, f := range m.All {
		fd.save(f)
	}
	if m.Last && from.Group == fd.cfg.Group {
		fd.heard.Add(from.Member)
	}
	if m.UpTo > 0 {
		fd.log.onceSynced(func() { fd.net.Send(from.peer, protocol.FindingsSaved{UpTo: m.UpTo}) })
	}
}
