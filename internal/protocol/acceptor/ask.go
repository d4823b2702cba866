// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// The responder hears from those who ask about a transaction, and begins its recovery if nobody knows the outcome.
type responder struct {
	*env
	underWay  *underWay
	announcer *announcer
	takeover  *takeover
	ledger    *ledger
	peers     *peers
	admission *admission
	reader    *archiveReader
}

func (rs *responder) onAsk(from *session, m protocol.Ask) {
	if !rs.reader.awaitRead(from, m) {
		rs.answer(from, m)
	}
	if from.Role == protocol.RoleClient && len(m.Roster) == 0 && rs.awaitsAStranger(from, m.ID) {
		rs.net.Send(from.peer, protocol.UnknownService{ID: m.ID})
	}
}

// awaitsAStranger reports whether a lookup by id alone needs its first service, and we know of none with that tag.
// A client that is restricted to some services learns that only of those.
func (rs *responder) awaitsAStranger(from *session, id protocol.ID) bool {
	db, s := rs.announcer.doubter, rs.ledger.series[id.Epoch.Series]
	isFirst := func(name string) bool { return protocol.TagOf(name) == id.FirstService() }
	if !rs.peers.hasRecord() || len(db.witnesses.firstServices(id)) > 0 || len(from.Services) > 0 && !slices.ContainsFunc(from.Services, isFirst) {
		return false
	}
	return s == nil || db.doubts[id] != nil || !s.Closed.Has(id.Epoch.Number) && !rs.peers.canGoWide(s)
}

// answer tells the outcome, or else sees to it that the transaction gets one.
func (rs *responder) answer(from *session, m protocol.Ask) {
	if delete(from.account.strays, m.ID); rs.announcer.tell(from, m.ID, m.Roster) {
		return
	}
	c, services := rs.underWay.find(m.ID), from.certify(m.ID, m.Roster)
	if c == nil {
		if c = rs.admission.admitRecovery(from, m.ID, services); c == nil {
			rs.noteUnknownEpoch(from, m, services)
			rs.noteStray(from, m, services)
			return
		}
		c.graceUntil = rs.now + min(4*rs.peers.roundTrip(), flow.MaxQueueTime) + resubmitGrace*time.Duration(1+rs.peers.rank(m.ID.Epoch.Series))
		c.graceUntil = max(c.graceUntil, rs.now+rs.takeover.headStart(c))
		rs.takeover.probe(c)
	}
	rs.join(c, from, services)
	if from.Role == protocol.RoleParticipant && slices.ContainsFunc(c.Services(), from.has) {
		rs.noteAge(c, m.Age)
	}
}

// join adds somebody who waits for the outcome, and who may have told us the participants.
func (rs *responder) join(c *coordination, from *session, services []string) {
	c.watch(from.peer)
	c.seconded = c.seconded || from.account != c.asker
	if c.wantedAt = rs.now; from.Role == protocol.RoleParticipant {
		c.heldUntil = rs.now + unwantedAfter
	}
	if len(c.Services()) == 0 {
		c.SetServices(services)
	}
	if first := rs.peers.tagged[c.id.FirstService()]; from.Role == protocol.RoleParticipant && from.has(first) || from.Role == protocol.RoleClient && (len(from.Services) == 0 || from.has(first)) {
		c.first = first
	}
}
