// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"cmp"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/membership"
)

// A wide quorum that cannot vouch for its series only presumes its aborts, and for the whole retention those need the
// services. That must not depend on who happens to answer first. So its phase 1 waits a moment for a member that could
// vouch: one that is in reach, or that may still connect in the series' own wait; see stand_in.go.

// A voucherWait is that moment. It starts once for a transaction or a closing, so new ballots cannot prolong it.
type voucherWait struct{ endsAt protocol.Time }

func (w *voucherWait) begun() bool { return w.endsAt != 0 }

// goesOn reports whether a phase 1 that has a wide quorum should wait for more answers.
func (w *voucherWait) goesOn(ps *peers, t membership.Tally, s *series) bool {
	if !ps.answers(t, s).Unvouched() || ps.presumesAborts(s) {
		return false
	}
	w.endsAt = cmp.Or(w.endsAt, ps.now+vouchWait)
	inReach := !ps.answersFrom(t.Heard()|ps.workingMembers(), s).Unvouched()
	return ps.now < w.endsAt && (inReach || !ps.awaitedVouchers(s))
}
