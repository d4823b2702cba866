// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// The stores' record is the names, the marks, the commits that no mark covers, and which services exist. A member that
// lacks some of it cannot tell, so its silence is no evidence. Three kinds of disk are therefore partial:
//
//	a new one
//	one that is found to be old
//	one whose machine has regained its seat, since another disk has counted in majorities for that seat meanwhile
//
// A partial disk votes, and lists what it has. But its list lets no store begin work, and it never says that a service
// does not exist. That lasts until the others have handed it the record; see [identity.Handed].
//
// Any other disk may have been away, or be silently old. It is handed whatever no closing will bring it.

// A seating is the generation of our seat in the log's last layout.
type seating struct {
	logged     bool
	generation uint64
}

func (e *env) seatingIn(l protocol.Layout) seating {
	if g, _ := l.Group(e.cfg.Group); int(e.cfg.Self) < len(g.Hosts) {
		return seating{true, g.Hosts[e.cfg.Self].Generation}
	}
	return seating{}
}

// hasRegainedSeat follows the replay. Every start logs the layout, so the disk last ran in the generation that it has there,
// unless it heard that it was replaced. It has then saved that it is partial.
func (cu *catchUp) hasRegainedSeat() bool {
	return cu.seating.logged && cu.seating.generation < cu.seatingIn(cu.cfg.Layout).generation
}

// hasRecord reports whether our silence about a store or a service is evidence.
func (ps *peers) hasRecord() bool { return !ps.own().Partial }

// noteDiskChanged saves what our disk is now worth, and tells the members and the stores that may be waiting for that.
func (cu *catchUp) noteDiskChanged() {
	cu.log.append(cu.diskRecord())
	cu.broadcastHello()
	for _, svc := range cu.peers.numbered {
		cu.ledger.binder.showBoards([]string{svc.name.Value()}, true)
	}
}

// loseRecord is for a disk that has turned out to be old, or to have lost its seat.
func (cu *catchUp) loseRecord() {
	if cu.peers.hasRecord() {
		cu.peers.own().Partial = true
		cu.noteDiskChanged()
	}
}

// reviewRecord follows whatever may have completed a handover. One counts only with its sender's layout, since a store's check
// must reach every group.
func (cu *catchUp) reviewRecord() {
	for i := range protocol.Member(cu.cfg.Size) {
		if s := cu.peers.members[i].session; s != nil && s.handed && (s.toldLayout || len(cu.layout.Groups) == 0) {
			cu.handed.Add(i, s.handedWhole)
		}
	}
	if cu.peers.hasRecord() || cu.superseded || !cu.handed.Suffices(cu.cfg.Size) {
		return
	}
	cu.peers.own().Partial = false
	for i := range cu.peers.members {
		if m := &cu.peers.members[i]; m.session != nil && m.introduced && m.Partial { // what we gave it did not count
			m.session.bequeathed = false
			cu.ledger.binder.bequeath(m.session)
		}
	}
}

// noteCatalog stands in for the last piece of a handover, which version 6 does not mark. It sends its catalog after the
// names, and hands an informed disk nothing.
func (cu *catchUp) noteCatalog(from *session, m protocol.Catalog) {
	if !from.Speaks(protocol.Version7) {
		from.handed, from.handedWhole = true, m.Informed
	}
}

// bequeath gives the whole record to a member of our successor, or to one of our own whose disk is partial, and reports
// whether that has saved it.
func (bd *binder) bequeath(to *session) (saved bool) {
	if !to.bequeathed {
		for some := range slices.Chunk(passable(bd.all()), bindingsPerMessage) {
			bd.entrust(to, protocol.Entrust{Bindings: some})
		}
		for some := range slices.Chunk(bd.allMarks(), bindingsPerMessage) {
			bd.entrust(to, protocol.Entrust{Marks: some})
		}
		bd.entrustServices(to)
		bd.entrustRecords(to, bd.records(bd.log.written, anyID), protocol.Entrust{Last: true, Whole: bd.peers.hasRecord()})
		to.bequeathed, to.bequestEnd = true, to.piecesSaved+uint64(len(to.pieces))
	}
	return len(to.pieces) == 0
}

func anyID(protocol.ID) bool { return true }

// entrustMissed begins a session with a member whose disk looks whole. It is sent the names and the marks in any case, and
// the commits of an open epoch when that closes; see [binder.passOn]. A service that is at work has no others.
func (bd *binder) entrustMissed(to *session) {
	bd.entrustServices(to)
	var last protocol.Epoch
	pastClosing := true
	records := bd.records(bd.log.written, func(id protocol.ID) bool {
		if id.Epoch != last {
			e := bd.underWay.ledger.epoch(id.Epoch)
			last, pastClosing = id.Epoch, e == nil || e.ClosingBegun()
		}
		return pastClosing
	})
	if len(records) > 0 {
		bd.entrustRecords(to, records, protocol.Entrust{})
	}
}

// entrustServices tells an acceptor of the services that have connected to some acceptor. A profile names the rest.
func (bd *binder) entrustServices(to *session) {
	if bd.cfg.MetServices == nil || !to.Speaks(protocol.Version7) {
		return
	}
	for some := range slices.Chunk(bd.cfg.MetServices(), bindingsPerMessage) {
		bd.entrust(to, protocol.Entrust{Services: some})
	}
}

func (bd *binder) learnServices(told []protocol.MetService) {
	for _, s := range told {
		if bd.cfg.AdoptService != nil && bd.cfg.AdoptService(s) && bd.peers.services[s.Name] == nil {
			bd.peers.service(s.Name).detachedAt = bd.now
		}
	}
}

// whyUnknown explains a refusal of a service that we do not know.
func (ps *peers) whyUnknown(service string) protocol.Why {
	if !ps.hasRecord() {
		return protocol.Why{Cause: protocol.Unreachable, Service: service}
	}
	return protocol.Why{Cause: protocol.Invalid, Service: service, Reason: noSuchService}
}
