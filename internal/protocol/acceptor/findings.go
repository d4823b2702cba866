// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/dispute"
)

// Disputes, the presumed aborts that have been told, and operators' orders must all outlast a restart, a new disk and a
// retirement, and a dispute or an order must outlast its epoch's list. So each member logs those that it hears of,
// and passes them on to the rest of its group and to its successor. Package dispute says what they mean.

const findingsPerPiece = 512

// findings saves and passes on what we have found or been told of.
type findings struct {
	*env
	dispute.Findings
	ledger *ledger
	log    *durableLog
	peers  *peers

	heard protocol.Members // those that have sent us all that they had
}

// A findingsFeed is how far another acceptor has got with ours, on one session.
type findingsFeed struct {
	begun       bool
	sent, saved uint64
}

func (fd *findings) allAgreed(id protocol.ID) bool {
	return len(fd.Lacking(fd.cfg.Group, protocol.Finding{ID: id, Kind: protocol.CommitAgreed})) == 0
}

// answersFor reports whether a transaction is our group's, or has come to it by retirements that we know to be over.
func (fd *findings) answersFor(id protocol.ID) bool {
	return fd.layout.Successor(id.Epoch.Series.Group(), protocol.Retired) == fd.cfg.Group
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
func (fd *findings) unconfirmed(g protocol.GroupID) []protocol.AcceptorID {
	return fd.Lacking(g, protocol.Finding{Kind: protocol.MemberRetired})
}

func (fd *findings) confirmed(who protocol.AcceptorID) bool {
	return fd.Has(protocol.Finding{Kind: protocol.MemberRetired, By: who})
}

// caughtUp reports whether we have a majority's findings. Until then a new disk may lack a dispute.
func (fd *findings) caughtUp() bool { return fd.peers.isMajority(fd.heard | 1<<fd.cfg.Self) }

// saveDispute keeps within a credential's share. Any more disputes hold only while it repeats them.
func (fd *findings) saveDispute(id protocol.ID, service, key string) {
	if f := (protocol.Finding{ID: id, Kind: protocol.AbortDisputed, Service: service, Key: key}); fd.HasRoomFor(f) {
		fd.save(f)
	}
}

// saveTold reports whether it is saved that an abort was told. It is not beyond the asker's share, so a flood of invented
// ids leaves only its own credential unanswered.
func (fd *findings) saveTold(id protocol.ID, asker *account) bool {
	if f := (protocol.Finding{ID: id, Kind: protocol.AbortTold, Key: strconv.FormatUint(uint64(asker.tag), 16)}); fd.HasRoomFor(f) {
		fd.save(f)
	}
	return fd.Case(id).Told
}

func (fd *findings) save(f protocol.Finding) {
	if fd.Add(f) {
		fd.log.append(f)
	}
}

func (fd *findings) prune() {
	fd.Prune(fd.savedByAll(), func(e protocol.Epoch) bool {
		// A successor may lack what was told, and keeps the list for longer.
		s := fd.ledger.series[e.Series]
		return s != nil && s.Dropped.Has(e.Number) && fd.stage < protocol.Retiring
	})
}

// savedByAll is how far every member is known to have got with our findings.
func (fd *findings) savedByAll() uint64 {
	upTo := fd.Latest()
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
	if x.begun && (x.saved < x.sent || x.sent == fd.Latest()) {
		return
	}
	piece, m := fd.After(x.sent), protocol.Findings{UpTo: fd.Latest(), Last: true}
	if len(piece) > findingsPerPiece {
		piece = piece[:findingsPerPiece]
		m.UpTo, m.Last = piece[len(piece)-1].Number, false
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
