// Progress: a mistake in this file can only cost time.

package participant

import (
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/protocol/flow/routing"
)

// The vote deadline is the coordinator's. But only a participant can tell a slow handler from a slow store, and its
// veto aborts in ballot 0, which needs neither every acceptor nor, on long links, the coordinator. So where an abort
// would be short of time, the participant stops a late handler by itself.

// storeLag is how long the store has lately taken.
type storeLag struct {
	syncs, recoveries peak
	syncAskedAt       protocol.Time
}

// A peak is the longest of some recent waits.
type peak struct{ forgottenAt protocol.Time }

func (k *peak) note(now protocol.Time, wait time.Duration) {
	k.forgottenAt = max(k.forgottenAt, now+min(wait, maxStoreLag)*lagMemory)
}

func (k *peak) at(now protocol.Time) time.Duration { return max(k.forgottenAt-now, 0) / lagMemory }

// vetoTime is how long a veto may take: a Recover, the sync that is under way, and its own.
func (p *Participant) vetoTime() time.Duration {
	sync := p.syncs.at(p.Now)
	if p.inSync {
		sync = max(sync, p.Now-p.syncAskedAt)
	}
	return p.recoveries.at(p.Now) + 2*sync
}

// handlerDeadline is when a part's handler must have returned.
func (p *Participant) handlerDeadline(s *localPart) protocol.Time {
	tx := s.tx
	var distance time.Duration
	if tx.At != routing.Nobody {
		distance = p.Net.Distance(p.Peer(tx.At))
	}
	limit := flow.VoteTime(distance, 0) - distance // the coordinator's own includes the way here and back
	// An acceptor may go away at any time, and then no abort can do without our store.
	limit = min(limit, max(limit-p.vetoTime(), slowHandlerTime))
	return max(tx.since-tx.earlier+limit, s.beganAt+flow.MinVoteTime)
}

// limitHandlers interrupts those of a transaction that are late, or sees to it that we wake in time to.
func (p *Participant) limitHandlers(tx *transaction) {
	for _, s := range tx.parts {
		if s.state != preparing || s.interrupted {
			continue
		}
		if deadline := p.handlerDeadline(s); p.Now >= deadline {
			s.late = true
			p.interrupt(s)
		} else if deadline < tx.Due() {
			tx.askAt = max(tx.askAt, tx.Due())
			p.schedule.Set(tx, deadline)
		}
	}
}
