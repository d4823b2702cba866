// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
	"github.com/keelwright/keelwright/internal/protocol/retention"
)

// An epoch cannot close unless all acceptors can talk, and one of them may be away for
// hours. So an epoch that is overdue is spilled: its state moves from memory and the log to the
// archive, and comes back when somebody asks. No other party can tell the difference.

// overdueBelow is the first epoch of a series whose submit window has yet to end.
func (lg *ledger) overdueBelow(s *series) uint32 {
	return retention.Reached(s.stoppedAt, lg.uptime()-lg.cfg.Epochs.SubmitWindow)
}

func (lg *ledger) idle(e *epoch) bool {
	return e.coordinations.len() == 0 && e.closing == nil && lg.now-e.usedAt >= spillAfter && !lg.peers.own().Stalled
}

func (lg *ledger) spill(e *epoch) {
	lg.stats.EpochsSpilled++
	lg.keptNotes.add(e.name, e.notes)
	r := e.Record(e.name)
	r.Spilled = true
	lg.write(r)
}

// reload returns nil if the archive has lost the epoch. The incarnation then ends; see [Storage].
func (lg *ledger) reload(name protocol.Epoch) *epoch {
	r, ok := lg.storage.Spilled(name)
	if !ok {
		return nil
	}
	lg.stats.EpochsReloaded++
	r.Spilled = false
	lg.write(r)
	e := lg.epoch(name)
	e.wasSpilled = true
	return e
}

// writeClosed records an epoch's list. Once that is durable, no replay can need what was spilled.
func (lg *ledger) writeClosed(m protocol.Closed) {
	e := lg.epoch(m.Epoch)
	wasSpilled := e != nil && e.wasSpilled || lg.series[m.Epoch.Series].spilled.Has(m.Epoch.Number)
	lg.write(m)
	if s := lg.series[m.Epoch.Series]; m.List.Doubtful && !lg.inherited(s.ID) && lg.peers.isMajority(lg.peers.unrestarted(s)) {
		s.closedUnrestarted = s.closedUnrestarted.Plus(protocol.Only(m.Epoch.Number))
	}
	lg.awaitSync(lg.series[m.Epoch.Series], protocol.Only(m.Epoch.Number))
	if wasSpilled {
		lg.closer.backlog.Spend(lg.now, lg.closer.backlogRate(), len(m.List.Committed))
		lg.log.onceSynced(func() { lg.storage.DropSpilled(m.Epoch) })
	}
}

// peekAtEpoch returns an open epoch's state, or a copy of it if it is spilled, or nil.
func (lg *ledger) peekAtEpoch(name protocol.Epoch) *epoch {
	if s := lg.series[name.Series]; s != nil && s.spilled.Has(name.Number) {
		if r, ok := lg.storage.Spilled(name); ok {
			e := &epoch{Instances: paxos.NewInstances(nil)}
			e.Restore(r)
			return e
		}
	}
	return lg.epoch(name)
}

// peekAtOutcome is [ledger.outcome] for an epoch that may be spilled.
func (lg *ledger) peekAtOutcome(id protocol.ID) (protocol.Outcome, protocol.Why) {
	if e := lg.peekAtEpoch(id.Epoch); e != nil {
		return e.Outcome(id.Digest)
	}
	return lg.outcome(id)
}

// applyEpochRecord replaces an epoch's state. The record of a spill holds all of it too, since
// the archive is not durable until the log is trimmed.
func (lg *ledger) applyEpochRecord(r protocol.EpochRecord) {
	s := lg.seriesNamed(r.Epoch.Series)
	if e := lg.epoch(r.Epoch); e != nil {
		lg.forget(e)
	}
	if r.Spilled {
		lg.storage.Spill(r)
		s.spilled, s.respilled = s.spilled.Plus(protocol.Only(r.Epoch.Number)), s.respilled.Plus(protocol.Only(r.Epoch.Number))
		return
	}
	s.spilled = s.spilled.Minus(protocol.Only(r.Epoch.Number))
	lg.newEpoch(s, r.Epoch).Restore(r)
}
