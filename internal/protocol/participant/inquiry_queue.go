// Progress: a mistake in this file can only cost time.

package participant

import "github.com/keelwright/keelwright/internal/protocol"

// Any service can invent transactions that name another, and have that one asked about thousands at
// once. A store may take milliseconds over each, and works in order. So an inquiry about a part that
// the participant knows nothing of waits here, where the parts that it does know can pass it. Some of
// those inquiries are real, and other services hold locks for them, so the credentials take turns.

// An inquiryQueue is the parts that wait to be recovered, by the account that asked about them.
type inquiryQueue struct {
	parts   map[uint32][]protocol.Part // oldest first
	turns   []uint32                   // the accounts that have any
	total   int
	running int
}

func (q *inquiryQueue) hasRoom(account uint32) bool {
	return q.total < maxPending && len(q.parts[account]) < maxQueuedInquiries
}

func (q *inquiryQueue) push(account uint32, part protocol.Part) {
	if q.parts == nil {
		q.parts = map[uint32][]protocol.Part{}
	}
	if len(q.parts[account]) == 0 {
		q.turns = append(q.turns, account)
	}
	q.parts[account], q.total = append(q.parts[account], part), q.total+1
}

// pop takes the oldest part of the account whose turn it is.
func (q *inquiryQueue) pop() protocol.Part {
	account := q.turns[0]
	parts := q.parts[account]
	if q.turns, q.total = q.turns[1:], q.total-1; len(parts) == 1 {
		delete(q.parts, account)
	} else {
		q.parts[account], q.turns = parts[1:], append(q.turns, account)
	}
	return parts[0]
}

// enqueue takes an inquiry about a part that we know nothing of.
func (p *Participant) enqueue(part protocol.Part, m protocol.Inquiry, askers protocol.Members) {
	if p.keptOut(part.ID) {
		p.recover(part, m.Raise, askers)
		return
	}
	if p.recovering[part] == nil {
		if !p.inquiries.hasRoom(m.Account) {
			return
		}
		p.inquiries.push(m.Account, part)
	}
	p.request(part, m.Raise, askers).account = m.Account
	p.serveInquiries()
}

func (p *Participant) serveInquiries() {
	for q := &p.inquiries; q.total > 0 && q.running < maxUnknownRecoveries; {
		part := q.pop()
		if job := p.recovering[part]; job != nil && job.queued { // or else its Prepare came, and it went ahead
			job.limited, q.running = true, q.running+1
			p.startRecovery(part, job)
		}
	}
}
