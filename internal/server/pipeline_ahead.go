package server

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	cache "github.com/keelwright/keelwright/internal/spare"
	"github.com/keelwright/keelwright/internal/transport"
)

// A foreseer is a machine that gains from being shown its next few messages; see [acceptor.Acceptor.Foresee].
type foreseer interface {
	Foresee(from protocol.Peer, m protocol.Message)
	ForeseeVote(from protocol.Peer, m *protocol.Vote)
	FetchForeseen()
}

func (p *pipeline) foresee(inputs []input, votes []protocol.Vote) {
	m, ok := p.machine.(foreseer)
	if !ok || len(inputs) < 2 || p.k.mode >= 2 {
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

// A sendForeseer is a network that gains from being told whom it is about to send to; see [node.Node.ForeseeSends].
type sendForeseer interface{ ForeseeSends([]transport.Peer) }

func (s *shard) foresee(outputs []output, prepares []protocol.Prepare) {
	n, ok := s.node.(sendForeseer)
	if !ok || len(outputs) < 2 || transport.NoAhead.Load() {
		return
	}
	peers := s.foreseen[:0]
	for _, o := range outputs {
		if o.message != nil {
			cache.FetchBoxed(o.message, smallMessageBytes)
		}
		if !slices.Contains(peers, transport.Peer(o.to)) {
			peers = append(peers, transport.Peer(o.to))
		}
	}
	cache.FetchAll(prepares)
	n.ForeseeSends(peers)
	for _, o := range outputs {
		if o.message == nil {
			cache.FetchAll(prepares[0].Op.Payload)
			cache.FetchAll(prepares[0].Roster)
			cache.FetchText(prepares[0].Op.Service)
			prepares = prepares[1:]
		}
	}
	for _, p := range peers {
		if r := s.routes[protocol.Peer(p)]; r != nil {
			cache.Fetch(&r.roundTrip)
		}
	}
}

// smallMessageBytes is enough for a [protocol.Decision].
const smallMessageBytes = 96
