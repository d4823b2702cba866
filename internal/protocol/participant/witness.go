// Safety: a mistake in this file can give a wrong answer.

package participant

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// An acceptor that presumes an abort may ask whether we have applied a part, though we may have had none in that
// transaction; see acceptor/doubt.go. Unlike an inquiry, that changes nothing in the store. It needs no sync
// either: a commit that a power loss takes back was a commit all the same.

// questions is those that wait for the store.
type questions struct {
	askers  map[protocol.Part][]protocol.Peer
	queue   []protocol.Part
	running int

	ofPending map[protocol.Part][]protocol.Peer // those that wait for [Store.Recover]
}

func (p *Participant) onQuestion(from protocol.Peer, m protocol.Question) {
	q := &p.questions
	if q.askers == nil {
		q.askers, q.ofPending = map[protocol.Part][]protocol.Peer{}, map[protocol.Part][]protocol.Peer{}
	}
	if s := p.find(m.Part); s != nil {
		p.questionPending(from, s)
		return
	}
	if len(q.queue) >= maxQueuedInquiries || len(q.askers[m.Part]) >= 2*protocol.MaxMembers || slices.Contains(q.askers[m.Part], from) {
		return
	}
	if q.askers[m.Part] == nil {
		q.queue = append(q.queue, m.Part)
	}
	q.askers[m.Part] = append(q.askers[m.Part], from)
	p.serveQuestions()
}

// questionPending is for a part that we know of. [Store.Confirm] says nothing of one that is held.
func (p *Participant) questionPending(from protocol.Peer, s *localPart) {
	q, part := &p.questions, s.part()
	if s.tx.outcome == protocol.Committed { // though the store may take long to apply it
		p.Net.Send(from, protocol.Testimony{Part: part, Applied: true})
		return
	}
	if len(q.ofPending[part]) < 2*protocol.MaxMembers && !slices.Contains(q.ofPending[part], from) {
		q.ofPending[part] = append(q.ofPending[part], from)
	}
	if s.state == preparing {
		p.interrupt(s)
	}
	p.recover(part, protocol.Register{}, 0)
}

// testify answers those questions from the store's record.
func (p *Participant) testify(part protocol.Part, r protocol.Record, ok bool) {
	if ok && r.State != protocol.PartForgotten {
		for _, to := range p.questions.ofPending[part] {
			p.Net.Send(to, protocol.Testimony{Part: part, Applied: r.State == protocol.PartCommitted || r.State == protocol.PartHeld && r.Register.Outcome == protocol.Committed})
		}
	}
	delete(p.questions.ofPending, part)
}

func (p *Participant) serveQuestions() {
	for q := &p.questions; len(q.queue) > 0 && q.running < maxUnknownRecoveries; {
		part := q.queue[0]
		q.queue, q.running = q.queue[1:], q.running+1
		p.store.Confirm(part)
	}
}

// Confirmed takes the result of [Store.Confirm]. If the store could not tell, we say nothing, and are asked again.
func (p *Participant) Confirmed(now protocol.Time, part protocol.Part, applied, ok bool) {
	if p.Now = now; ok {
		for _, to := range p.questions.askers[part] {
			p.Net.Send(to, protocol.Testimony{Part: part, Applied: applied})
		}
	}
	delete(p.questions.askers, part)
	p.questions.running--
	p.serveQuestions()
}
