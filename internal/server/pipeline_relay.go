package server

import (
	"sync"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/acceptor"
	"github.com/keelwright/keelwright/internal/transport"
)

// Shards pass ordinary calls and replies straight to each other; see [acceptor.Shortcut]. Anything unusual goes to the state
// machine, which refuses, counts and rations it. journal/steps-in-a-crowd.md has the measurements.

// A shard that has so many messages still to send is passed no more calls. Their clients repeat them.
const maxQueuedOutputs = 1 << 14

// shortcuts is what the state machine has published for that. Only its rounds write here.
type shortcuts struct {
	byService sync.Map // to *acceptor.Shortcut, which may be nil
	routes    sync.Map // from protocol.Peer to *route
}

func (sc *shortcuts) publish(service string, to *acceptor.Shortcut) { sc.byService.Store(service, to) }

func loadOrNil[V any, K comparable](m *sync.Map, key K) *V {
	found, _ := m.Load(key)
	v, _ := found.(*V)
	return v
}

// relay reports whether it has taken a message.
func (s *shard) relay(from protocol.Peer, m protocol.Message) bool {
	sc := &s.pipe.shortcuts
	switch m := m.(type) {
	case protocol.Request:
		who := &s.routes[from].who
		to := loadOrNil[acceptor.Shortcut](&sc.byService, m.Service).Request(who, &m)
		if m.Client, m.From = who.Holder, from; loadOrNil[route](&sc.routes, to).hasRoomFor(m.Body) {
			s.relayed = append(s.relayed, output{to, m})
			return true
		}
	case protocol.Response:
		to := loadOrNil[route](&sc.routes, m.To)
		if to.hasRoomFor(m.Body) && loadOrNil[acceptor.Shortcut](&sc.byService, m.Service).PassesResponse(from, &to.who, m.Service) {
			s.relayed = append(s.relayed, output{m.To, protocol.Response{Tag: m.Tag, Service: m.Service, Body: m.Body}})
			return true
		}
	}
	return false
}

func (r *route) hasRoomFor(body []byte) bool {
	return r != nil && len(body) <= transport.MaxUnfragmented && !acceptor.IsRationed(r.behind.read())
}

// passOn gives the other shards what this turn has relayed. It comes before any wait for the machine.
func (s *shard) passOn() {
	if len(s.relayed) == 0 {
		return
	}
	p, owed := s.pipe, shardSet(0)
	p.mu.Lock()
	for _, o := range s.relayed {
		to := p.shards[transport.Peer(o.to).Shard(len(p.shards))]
		if to.outputs.len() == 0 { // or else it has been told already
			owed |= to.bit
		}
		if to.outputs.len() < maxQueuedOutputs {
			to.outputs.add(o)
		}
	}
	p.mu.Unlock()
	s.relayed = emptied(s.relayed)
	p.alert(owed&^s.bit, link.Wake)
}
