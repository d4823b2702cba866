// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/retention"
)

// A series whose lists have all been dropped leaves a tombstone: its name, its reach and its services.
// That is kept for good. Without it a late question would go unanswered, and a member back from a long absence
// could have the epochs decided afresh. Each restart leaves a few, so they must cost little:
// maintenance skips them, and they travel only to a member that seems to lack some, at a steady pace.

// finished reports whether nothing is left of a series but its tombstone.
func (s *series) finished() bool { return s.Dropped.NextGap(0) >= s.Reach }

// compact frees what only served to close and drop a series' epochs.
func (s *series) compact() { s.stoppedAt, s.expiry = nil, retention.NewExpiry() }

// tombstones sums up our tombstones, and relies on ids being random. Equal sums by accident would cost an
// answer, as a lost message does, and never change one: a tombstone only ever says "expired".
func (cu *catchUp) tombstones() (m protocol.Tombstones) {
	for _, s := range cu.ledger.history {
		if s.finished() {
			m.Sum += uint64(s.ID) * uint64(s.Reach)
		}
	}
	return m
}

func (cu *catchUp) onTombstones(from protocol.Member, theirs protocol.Tombstones) {
	if theirs != cu.tombstones() {
		cu.peers.members[from].untold = cu.ledger.history
	}
}

// sendTombstones goes from the newest, which are the likeliest to be missing and to be asked about.
func (cu *catchUp) sendTombstones() {
	for i := range protocol.Member(cu.cfg.Size) {
		m := &cu.peers.members[i]
		if !cu.peers.reachable(i) || m.Stalled {
			continue
		}
		for room := tombstonesPerRound; room > 0 && len(m.untold) > 0; m.untold = m.untold[:len(m.untold)-1] {
			s := m.untold[len(m.untold)-1]
			if room -= s.weight(); s.finished() {
				cu.peers.send(i, s.report())
			}
		}
	}
}
