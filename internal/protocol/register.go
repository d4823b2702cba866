package protocol

// A participant's store has a register for each part, with which the participant can promise and
// accept as an acceptor does. It also makes a "no" final, by vetoing a part that is not held. Like
// a vote, nothing that the store says of either is sent before a sync has covered it.

// A PartState is what a store knows of a part.
type PartState uint8

// The states. All but the first are final.
const (
	PartHeld      PartState = iota + 1
	PartCommitted           // applied
	PartVetoed              // not held, and it never will be
	PartForgotten           // not held, and below the store's floor
)

// A Register is the highest ballot that a participant has promised, and the highest proposal that
// it has been sent. The two rise separately, which is easier for a store than a comparison of one
// with the other. To record a proposal below the promise does no harm: it was safe in its own
// ballot, and the coordinator does not count it, since it sees the higher promise.
type Register struct {
	Promised, Accepted Ballot
	Outcome            Outcome // proposed in Accepted
}

// Max returns the higher promise and the higher proposal of two registers.
func (r Register) Max(other Register) Register {
	if r.Promised = higher(r.Promised, other.Promised); r.Accepted.Less(other.Accepted) {
		r.Accepted, r.Outcome = other.Accepted, other.Outcome
	}
	return r
}

// A Record is the result of [Store.Recover].
type Record struct {
	State    PartState
	Roster   Roster   // of a held part
	Register Register // likewise
}

// A recoveryJob is the running [Store.Recover] of a part, and the one to follow it. Any number of
// requests that arrive meanwhile share that one.
type recoveryJob struct {
	askers  members
	queued  bool   // it has not begun; see inquiry_queue.go
	account uint32 // in whose line it waits
	limited bool   // it counts against maxUnknownRecoveries

	again      bool
	nextRaise  Register
	nextAskers members
}

// A finding is a record that waits for a sync.
type finding struct {
	Record
	part   Part
	askers members
}

func (p *Participant) onInquiry(from AcceptorID, m Inquiry) {
	part := Part{m.ID, m.Service}
	if len(p.unsynced.findings) >= maxPending {
		return // it will be asked again
	}
	s := p.find(part)
	if s == nil {
		p.enqueue(part, m, 1<<from.Member())
		return
	}
	if s.state == preparing {
		p.interrupt(s) // the store cannot answer for a part that is half prepared
	}
	p.recover(part, m.Raise, 1<<from.Member())
}

// recover has the store recover a part at once, or as soon as its running job has ended.
func (p *Participant) recover(part Part, raise Register, askers members) {
	job := p.request(part, raise, askers)
	if job.queued {
		p.startRecovery(part, job)
	}
}

// request notes what the next job for a part is to do.
func (p *Participant) request(part Part, raise Register, askers members) *recoveryJob {
	job := p.recovering[part]
	if job == nil {
		job = &recoveryJob{queued: true}
		p.recovering[part] = job
	}
	job.again, job.nextRaise, job.nextAskers = true, job.nextRaise.Max(raise), job.nextAskers|askers
	return job
}

func (p *Participant) startRecovery(part Part, job *recoveryJob) {
	raise := job.nextRaise
	*job = recoveryJob{askers: job.nextAskers, account: job.account, limited: job.limited}
	p.store.Recover(part, raise)
}

// Recovered takes the result of [Store.Recover].
func (p *Participant) Recovered(now Time, part Part, r Record, ok bool) {
	p.now = now
	job := p.recovering[part]
	askers := job.askers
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
	s := p.find(part)
	if s != nil && s.tx.roster == nil && len(r.Roster) > 0 {
		if s.tx.roster = r.Roster; s.tx.at != nobody {
			p.send(s.tx.at, p.ask(s.tx))
		}
	}
	p.doubted = p.doubted || !ok
	switch vetoing := s != nil && s.state == vetoing; {
	case ok && (vetoing || askers != 0):
		p.unsynced.findings = append(p.unsynced.findings, finding{r, part, askers})
	case vetoing:
		p.castNo(s, false) // a "no" that is not final still has the transaction aborted, only later
	}
}

// report sends a finding that is durable.
func (p *Participant) report(f finding) {
	s := p.find(f.part)
	if s != nil && s.state == vetoing {
		p.castNo(s, f.State == PartVetoed)
	}
	if f.askers == 0 {
		return
	}
	// To say that a part is held is to vote prepared, perhaps for the first time.
	known := s != nil && (s.tx.outcome != Undecided || s.vote != nil && s.vote.Prepared)
	if f.State == PartHeld && !known && p.onVote != nil {
		p.onVote(f.part, true)
	}
	p.sendToEach(f.askers, f.part.ID, Report{f.part.ID, f.part.Service, f.State, f.Register, f.Roster})
}
