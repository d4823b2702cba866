// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
	"github.com/keelwright/keelwright/internal/protocol/retention"
)

// An epoch cannot close unless all acceptors can talk, and one of them may be away for
// hours. So an epoch that is overdue is shelved: its state moves from memory and the log to the
// archive, and comes back when somebody asks. No other party can tell the difference.

// shelveAfter is how long an overdue epoch stays in memory after it was last used.
const shelveAfter = time.Second

// overdueBelow is the first epoch of a series whose submit window has yet to end.
func (lg *ledger) overdueBelow(s *series) uint32 {
	return retention.Reached(s.stoppedAt, lg.uptime()-lg.cfg.Epochs.SubmitWindow)
}

func (lg *ledger) idle(e *epoch) bool {
	return len(e.coordinations) == 0 && e.closing == nil && lg.now-e.usedAt >= shelveAfter && !lg.peers.own().Stalled
}

func (lg *ledger) shelve(e *epoch) {
	lg.stats.EpochsShelved++
	r := e.Record(e.name)
	r.Shelved = true
	lg.write(r)
}

// unshelve returns nil if the archive has lost the epoch. The incarnation then ends; see [Storage].
func (lg *ledger) unshelve(name protocol.Epoch) *epoch {
	r, ok := lg.storage.Shelved(name)
	if !ok {
		return nil
	}
	lg.stats.EpochsUnshelved++
	r.Shelved = false
	lg.write(r)
	e := lg.epoch(name)
	e.wasShelved = true
	return e
}

// writeClosed records an epoch's list. Once that is durable, no replay can need what was shelved.
func (lg *ledger) writeClosed(m protocol.Closed) {
	e := lg.epoch(m.Epoch)
	wasShelved := e != nil && e.wasShelved || lg.series[m.Epoch.Series].shelved.Has(m.Epoch.Number)
	if lg.write(m); wasShelved {
		lg.log.onceSynced(func() { lg.storage.DropShelved(m.Epoch) })
	}
}

// peekAtEpoch returns an open epoch's state, or a copy of it if it is shelved, or nil.
func (lg *ledger) peekAtEpoch(name protocol.Epoch) *epoch {
	if s := lg.series[name.Series]; s != nil && s.shelved.Has(name.Number) {
		if r, ok := lg.storage.Shelved(name); ok {
			e := &epoch{Instances: paxos.NewInstances(nil)}
			e.Restore(r)
			return e
		}
	}
	return lg.epoch(name)
}

// applyEpochRecord replaces an epoch's state. The record of a shelving holds all of it too, since
// the archive is not durable until the log is trimmed.
func (lg *ledger) applyEpochRecord(r protocol.EpochRecord) {
	s := lg.seriesNamed(r.Epoch.Series)
	if e := lg.epoch(r.Epoch); e != nil {
		lg.forget(e)
	}
	if r.Shelved {
		lg.storage.Shelve(r)
		s.shelved, s.reshelved = s.shelved.Plus(protocol.Only(r.Epoch.Number)), s.reshelved.Plus(protocol.Only(r.Epoch.Number))
		return
	}
	s.shelved = s.shelved.Minus(protocol.Only(r.Epoch.Number))
	lg.newEpoch(s, r.Epoch).Restore(r)
}
