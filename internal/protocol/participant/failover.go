// Safety: a mistake in this file can give a wrong answer.

package participant

import "github.com/keelwright/keelwright/internal/protocol"

// A process was admitted for what one database server had. Another that takes its place may lack the last commits, so the
// process is admitted afresh, as if it had restarted. Nothing that the new server has done is sent before that.

type failover struct {
	rechecking bool           // from a failover until the process has been admitted again
	renewing   bool           // and its new mark waits for the running look
	former     protocol.Epoch // its last mark before, whose count it may not have posted
}

// CountsFailovers promises that [Participant.FailedOver] will be called.
func (p *Participant) CountsFailovers() { p.sharing.counted = true }

// OwnsItsData also promises that nobody else can write to the store. It is then not asked about every commit; see watch.go.
func (p *Participant) OwnsItsData() { p.sharing.counted, p.sharing.private = true, true }

// FailedOver says that the store's calls have begun to reach another server. It must come before the result of any that did.
func (p *Participant) FailedOver() {
	if s := p.sharing; s != nil {
		s.rechecking, s.renewing, s.changed = true, true, true
		// What the old server has said, and we have yet to send, waits for the check.
		p.failedOverAt = p.Now + 1
		p.unsynced.prepared = append(p.unsynced.prepared, p.syncing.prepared...)
		p.unsynced.reports = append(p.unsynced.reports, p.syncing.reports...)
		p.syncing.clear()
		p.withdrawShowings()
		for i := range p.unsynced.reports {
			p.unsynced.reports[i].withdrawVote()
		}
	}
}

// withdrawVote keeps a report from saying that a part is held. The inquiry is answered when it is repeated.
func (f *pendingReport) withdrawVote() {
	if f.State == protocol.PartHeld {
		f.askers = 0
	}
}

// mayVoteFor follows a Prepare that has succeeded. One that began before a failover may have run on the old server, so
// its part is looked for, or votes no if the check is over.
func (p *Participant) mayVoteFor(part *localPart) bool {
	if part.beganAt >= p.failedOverAt {
		return true
	}
	if s := p.sharing; s.rechecking {
		s.unchecked, s.changed = append(s.unchecked, part.part()), true
	}
	return p.Rechecking()
}

// Rechecking reports whether the store has failed over, and has yet to show that it lacks nothing.
func (p *Participant) Rechecking() bool { return p.sharing != nil && p.sharing.rechecking }

func (p *Participant) renewMark() {
	s := p.sharing
	if s.admitted && !p.isOutdated() {
		s.former = s.own.Floor()
	}
	s.renewing = false
	clear(s.others) // what was found of their marks was found elsewhere
	s.begin()
	p.checkPartsInHand()
}

// checkPartsInHand has them looked for in the store, since no acceptor need have their votes yet.
func (p *Participant) checkPartsInHand() {
	s := p.sharing
	for _, tx := range p.schedule.Scheduled() {
		for _, part := range tx.parts {
			if part.state == syncing || part.state >= waiting && (part.vote == nil || part.vote.Prepared) {
				s.unchecked = append(s.unchecked, part.part())
			}
		}
	}
}

// noteReturn follows an outage of the store. A server that is resumed from a snapshot is no other server, so no count shows it.
// Only keys wait for this check: maintenance fails a review too, and may be waiting for a part that needs our vote.
func (p *Participant) noteReturn() {
	if s := p.sharing; s != nil && s.admitted {
		for _, w := range s.others {
			w.Sought = 0
		}
		clear(s.seen)
		s.checkAfresh()
		p.checkPartsInHand()
		s.returned, s.changed, s.explainAt = true, true, p.Now+checkWait
	}
}
