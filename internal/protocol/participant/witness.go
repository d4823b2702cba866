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
}

func (p *Participant) onQuestion(from protocol.Peer, m protocol.Question) {
	q := &p.questions
	if q.askers == nil {
		q.askers = map[protocol.Part][]protocol.Peer{}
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
