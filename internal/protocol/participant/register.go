// Safety: a mistake in this file can give a wrong answer.

package participant

import (
	"cmp"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow/routing"
)

// A participant's store has a register for each part, with which the participant can promise and
// accept as an acceptor does. It also makes a "no" final, by vetoing a part that is not held. Like
// a vote, nothing that the store says of either is sent before a sync has covered it.

// A recoveryJob is the running [Store.Recover] of a part, and the one to follow it. Any number of
// requests that arrive meanwhile share that one.
type recoveryJob struct {
	askers  protocol.Members
	raise   protocol.Register
	beganAt protocol.Time
	queued  bool   // it has not begun; see inquiry_queue.go
	account uint32 // in whose line it waits
	limited bool   // it counts against maxUnknownRecoveries

	finished *localPart // the part, if its outcome was applied while the job ran

	again      bool
	nextRaise  protocol.Register
	nextAskers protocol.Members
}

// A pendingReport is a record that waits for a sync.
type pendingReport struct {
	protocol.Record
	part   protocol.Part
	askers protocol.Members
	local  *localPart // the one that the record speaks of, if any; a late Prepare may since have replaced it
}

func (p *Participant) onInquiry(from protocol.AcceptorID, m protocol.Inquiry) {
	part := protocol.Part{ID: m.ID, Service: m.Service}
	if len(p.unsynced.reports) >= maxPending {
		return // it will be asked again
	}
	s := p.find(part)
	if s == nil {
		p.enqueue(part, m, 1<<from.Member())
		return
	}
	if s.tx.outcome == protocol.Committed && m.Raise == (protocol.Register{}) { // of a presumed abort, which "held" would not dispute
		p.Send(from, protocol.Testimony{Part: part, Applied: true})
		return
	}
	if p.showOurselves(s); s.state == preparing {
		s.late = s.late || m.Raise == protocol.Register{} // its coordinator presses for the vote
		p.interrupt(s)                                    // the store cannot answer for a part that is half prepared
	}
	if !m.Raise.Promised.IsZero() {
		s.leaders.Add(from.Member())
		if s.vote != nil && s.vote.Vetoed { // which is durable, and answers every ballot
			p.Send(from, protocol.Report{ID: m.ID, Service: m.Service, State: protocol.PartVetoed})
			return
		}
	}
	if job := p.recovering[part]; job != nil && !job.queued && job.askers.Has(from.Member()) && job.raise == m.Raise {
		return // to run the job again would only hold up the next phase
	}
	p.recover(part, m.Raise, 1<<from.Member())
}

// recover has the store recover a part at once, or as soon as its running job has ended.
func (p *Participant) recover(part protocol.Part, raise protocol.Register, askers protocol.Members) {
	job := p.request(part, raise, askers)
	if job.queued {
		p.startRecovery(part, job)
	}
}

// request notes what the next job for a part is to do.
func (p *Participant) request(part protocol.Part, raise protocol.Register, askers protocol.Members) *recoveryJob {
	job := p.recovering[part]
	if job == nil {
		job = &recoveryJob{queued: true}
		p.recovering[part] = job
	}
	job.again, job.nextRaise, job.nextAskers = true, job.nextRaise.Max(raise), job.nextAskers|askers
	return job
}

func (p *Participant) startRecovery(part protocol.Part, job *recoveryJob) {
	raise := job.nextRaise
	// A commit that has been outbid would not count, but it would keep the part from an abort; see
	// [Participant.abortUnlessAccepted]. To leave it out is as if its message had been lost.
	if s := p.find(part); s != nil && raise.Outcome == protocol.Committed && raise.Accepted.Less(s.promised) {
		raise = protocol.Register{Promised: protocol.Higher(raise.Promised, s.promised)}
	}
	*job = recoveryJob{askers: job.nextAskers, raise: raise, beganAt: p.Now, account: job.account, limited: job.limited}
	p.store.Recover(part, raise)
}

// Recovered takes the result of [Store.Recover].
func (p *Participant) Recovered(now protocol.Time, part protocol.Part, r protocol.Record, ok bool) {
	p.Now = now
	job := p.recovering[part]
	beganAt, askers, local := job.beganAt, job.askers, cmp.Or(job.finished, p.find(part))
	if ok && local != nil {
		local.tx.reported = true
		local.promised = protocol.Higher(local.promised, r.Register.Promised)
	}
	p.recoveries.note(now, now-job.beganAt)
	p.noteAnswer(0)
	if job.limited {
		job.limited = false
		p.inquiries.running--
	}
	switch {
	case !job.again:
		delete(p.recovering, part)
	case p.find(part) == nil: // it waits its turn again, or a few that keep failing could take all the room
		job.queued = true
		p.inquiries.push(job.account, part)
	default:
		p.startRecovery(part, job)
	}
	p.serveInquiries()
	p.testify(part, r, ok)
	s := p.find(part)
	if s != nil && s.tx.roster == nil && len(r.Roster) > 0 {
		if s.tx.roster = r.Roster; s.tx.At != routing.Nobody {
			p.Send(s.tx.At, p.ask(s.tx))
		}
	}
	p.jobFailed = p.jobFailed || !ok
	switch vetoing := s != nil && s.state == vetoing; {
	case ok && (vetoing || askers != 0):
		report := pendingReport{r, part, askers, local}
		if beganAt < p.failedOverAt {
			report.withdrawVote()
		}
		p.unsynced.reports = append(p.unsynced.reports, report)
	case vetoing:
		p.castNo(s, false) // a "no" that is not final still has the transaction aborted, only later
	}
	if ok && s != nil && s.barsAbort && s.tx.outcome == protocol.Undecided {
		p.judgeAbort(s, r)
	}
}

// abortUnlessAccepted takes an abort that no service is known to have made final. A replaced machine may have committed
// the transaction behind its group's back, but only by way of every service's register; see acceptor/witnesses.go.
// With at most F bad disks only an outbid commit can be there, which we try not to record, so then this costs just a read.
// We go on asking meanwhile, and once a commit is found each answer has the store read again, since a replica may raise
// a register too. Until then an answer undoes no read, or two parts in a busy store would never both be clear.
func (p *Participant) abortUnlessAccepted(tx *transaction) {
	tx.lookBegun = true
	looking := !tx.commitFound && slices.ContainsFunc(tx.parts, func(s *localPart) bool { return s.barsAbort && s.state == waiting })
	for _, s := range tx.parts {
		if !looking {
			s.barsAbort = s.state == waiting && (s.vote == nil || !s.vote.Vetoed)
		}
		if job := p.recovering[s.part()]; s.barsAbort && (job == nil || job.queued) {
			p.recover(s.part(), protocol.Register{}, 0)
		}
	}
	p.abortUnlessBarred(tx)
}

func (p *Participant) judgeAbort(s *localPart, r protocol.Record) {
	if r.State == protocol.PartCommitted || r.State == protocol.PartHeld && r.Register.Outcome == protocol.Committed {
		s.tx.commitFound = true
		p.keepInDoubt(s.tx)
		return
	}
	if r.State == protocol.PartForgotten && s.state == waiting && len(s.tx.parts) > 1 {
		p.remove(s) // a replica may have applied it since the others were read, so the look begins again
		for _, other := range s.tx.parts {
			other.barsAbort = false
		}
		p.abortUnlessAccepted(s.tx)
		return
	}
	s.barsAbort = false
	p.abortUnlessBarred(s.tx)
}

func (p *Participant) abortUnlessBarred(tx *transaction) {
	if !slices.ContainsFunc(tx.parts, func(s *localPart) bool { return s.barsAbort }) {
		p.obey(tx, protocol.Aborted)
	}
}

// report sends a store's record, once it is durable.
func (p *Participant) report(f pendingReport) {
	s := p.find(f.part)
	if s != nil && s.state == vetoing {
		if p.castNo(s, f.State == protocol.PartVetoed); s.vote.Vetoed {
			f.askers |= s.leaders // their own jobs would only say the same, a sync later
		}
	}
	if f.askers == 0 {
		return
	}
	// To say that a part is held is to vote prepared, perhaps for the first time. If it is too late for
	// that, the inquiry is answered when it is repeated.
	if f.State == protocol.PartHeld && (s.discarding() || f.local.discarding()) {
		return
	}
	// A register that took a commit after we had looked in it must not count, for the part is being discarded.
	if f.State == protocol.PartHeld && f.Register.Outcome == protocol.Committed && (s.aborted() || f.local.aborted()) {
		return
	}
	if f.State == protocol.PartHeld && s.aborted() {
		p.retract(s)
	}
	if f.State == protocol.PartHeld && p.holdsBack(f) {
		return
	}
	if f.State == protocol.PartHeld && !s.pastFirstVote() && !f.local.pastFirstVote() && p.onVote != nil {
		p.onVote(f.part, true)
	}
	m := protocol.Report{ID: f.part.ID, Service: f.part.Service, State: f.State, Register: f.Register, Roster: f.Roster}
	series := m.ID.Epoch.Series
	for _, g := range append(p.Successors(series), series.Group()) { // any of them may be the one that asked
		for i := range protocol.Member(p.SizeOf(g)) {
			if _, online := slices.BinarySearch(p.Online, g.Acceptor(i)); online && f.askers.Has(i) {
				p.Send(g.Acceptor(i), m)
			}
		}
	}
}

// retractAll follows each new session, which may be to an acceptor that has lost its last writes.
func (p *Participant) retractAll() {
	for _, tx := range p.schedule.Scheduled() {
		for _, s := range tx.parts {
			if s.aborted() {
				p.retract(s)
			}
		}
	}
}

// retract keeps the acceptors from committing an aborted part on the ground that it is held; see acceptor/unrecorded.go.
func (p *Participant) retract(s *localPart) {
	for _, a := range p.Online {
		if a.Group() == s.tx.id.Epoch.Series.Group() {
			p.Send(a, protocol.Retraction{Part: s.part()})
		}
	}
}

// pastFirstVote reports whether a part, which may be nil, has voted prepared or has its outcome.
func (s *localPart) pastFirstVote() bool {
	return s != nil && (s.tx.outcome != protocol.Undecided || s.leftToCoordinator || s.vote != nil && s.vote.Prepared)
}

// aborted reports whether a part, which may be nil, has learned of an abort.
func (s *localPart) aborted() bool { return s != nil && s.tx.outcome == protocol.Aborted }

// discarding reports whether a part, which may be nil, has learned of an abort and is about to be released.
// One that the store fails to release must not keep the others waiting, so it is reported, and retracted.
func (s *localPart) discarding() bool { return s.aborted() && s.state != stuck }
