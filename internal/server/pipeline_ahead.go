package server

import "github.com/keelwright/keelwright/internal/protocol"

// A foreseer is a machine that gains from being shown its next few messages; see [acceptor.Acceptor.Foresee].
type foreseer interface {
	Foresee(from protocol.Peer, m protocol.Message)
	ForeseeVote(from protocol.Peer, m *protocol.Vote)
	FetchForeseen()
}

func (p *pipeline) foresee(inputs []input, votes []protocol.Vote) {
	m, ok := p.machine.(foreseer)
	if !ok || len(inputs) < 2 {
		return
	}
	for _, in := range inputs {
		if in.message != nil {
			m.Foresee(in.from, in.message)
		} else if in.news == nil {
			m.ForeseeVote(in.from, &votes[0])
			votes = votes[1:]
		}
	}
	m.FetchForeseen()
}
