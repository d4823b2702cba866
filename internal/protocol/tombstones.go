package protocol

import "slices"

// A series whose lists have all been dropped leaves a tombstone: its name and reach. That is kept
// for good. Without it a late question would go unanswered, and a member back from a long absence
// could have the epochs decided afresh. Each restart leaves a few, so they must cost little: the
// chores skip them, and they travel only to a member that seems to lack some, at a steady pace.

// Tombstones is the sum of the sender's, so that members who have the same ones need send none.
type Tombstones struct{ Sum uint64 }

func (Tombstones) message() {}

const tombstonesPerChore = 16

// finished reports whether nothing is left of a series but its tombstone.
func (s *series) finished() bool { return s.Dropped.nextGap(0) >= s.Reach }

// bury frees what only served to close and drop a series' epochs.
func (s *series) bury() { s.stoppedAt, s.expiry = nil, newExpiry() }

// tombstones relies on ids being random. Equal sums by accident would cost an answer, as a lost
// message does, and never change one: a tombstone only ever says "expired".
func (a *Acceptor) tombstones() (m Tombstones) {
	for _, s := range a.history {
		if s.finished() {
			m.Sum += uint64(s.ID) * uint64(s.Reach)
		}
	}
	return m
}

func (a *Acceptor) onTombstones(from Member, theirs Tombstones) {
	if theirs != a.tombstones() {
		a.group[from].untold = a.history
	}
}

// sendTombstones goes from the newest, which are the likeliest to be missing and to be asked about.
func (a *Acceptor) sendTombstones() {
	for i := range Member(a.cfg.Size) {
		m := &a.group[i]
		if !a.reachable(i) || m.Stalled {
			continue
		}
		rest := max(0, len(m.untold)-tombstonesPerChore)
		for _, s := range slices.Backward(m.untold[rest:]) {
			if s.finished() {
				a.send(i, s.Series)
			}
		}
		m.untold = m.untold[:rest]
	}
}
