// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"maps"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

// keepsUp reports whether a peer has time for messages that it can do without. To one that is short of
// CPU, the direct path would be four messages for each outcome, and the slower way. Such a peer works in
// long turns, and owes us nothing just after one, so its round trip counts too.
func (ev *env) keepsUp(p protocol.Peer) bool {
	return max(ev.net.Behind(ev.now, p), ev.net.RoundTrip(p)-ev.net.Distance(p)) < backedUp
}

// A votePath is the choice between relaying the votes and the direct path.
type votePath struct {
	direct   bool
	spare    bool          // a majority has time for the extra messages
	crowded  bool          // the services have none
	swamped  bool          // and so little that any of them may seem slow
	promptAt protocol.Time // when a majority's links last had only short queues
}

// A coalescing network knows for how long it holds messages back, to spare services that are short of CPU.
// The direct path would wake each of them for every acceptor.
type coalescing interface{ Coalescing() protocol.Time }

// reviewVotePath chooses the direct path if relaying the votes would cost a long round trip, and the
// acceptors have time for the extra messages. Distance leaves out queues, so load alone never makes us send more.
func (ps *peers) reviewVotePath() {
	var near, keepingUp, prompt protocol.Members
	near.Add(ps.cfg.Self)
	keepingUp.Add(ps.cfg.Self)
	prompt.Add(ps.cfg.Self)
	for i, m := range ps.members {
		if m.session == nil || m.session.suspect {
			continue
		}
		member, distance := protocol.Member(i), ps.net.Distance(m.session.peer)
		if distance < farAway {
			near.Add(member)
		}
		if ps.keepsUp(m.session.peer) {
			keepingUp.Add(member)
		}
		if ps.net.RoundTrip(m.session.peer)-distance < distance/2 {
			prompt.Add(member)
		}
	}
	if ps.isMajority(prompt) {
		ps.path.promptAt = ps.now
	}
	ps.path.spare = ps.isMajority(keepingUp)
	if net, ok := ps.net.(coalescing); ok { // relaying shortens the interval, so it goes on until that is far shorter
		ps.path.crowded = net.Coalescing() > ps.distance() || ps.path.crowded && net.Coalescing() > ps.distance()/8
		ps.path.swamped = net.Coalescing() > swampedCoalescing
	}
	ps.path.direct = !ps.isMajority(near) && ps.path.spare && !ps.path.crowded && ps.now-ps.path.promptAt < standingQueue
}

// chooseVotePath has every acceptor gather a transaction's votes, if that is the quicker way, or if a service is
// so slow that the others would have no time to collect them again.
func (co *collector) chooseVotePath(c *coordination, submitter *session) {
	slow := co.peers.path.spare && !co.peers.path.swamped && slices.ContainsFunc(c.parts, func(p part) bool { return p.service.latency >= lateVote })
	if c.direct = (co.peers.path.direct || slow) && co.keepsUp(submitter.peer); c.direct {
		m := protocol.Gather{ID: c.id, Services: c.Services(), Client: submitter.clientName(), Results: c.stepped != nil}
		co.peers.broadcast(m, ^co.peers.reachableMembers())
	}
}

func (s *session) clientName() protocol.ClientName {
	return protocol.ClientName{Account: s.account.tag, Replica: s.replica}
}

// nameClient takes a client's Introduce. Its latest session has the name.
func (ps *peers) nameClient(s *session, m protocol.Introduce) {
	if s.replica == 0 && m.Replica != 0 {
		s.replica = m.Replica
		ps.clients[s.clientName()] = s
	}
}

// recent is a map that bounds itself by forgetting its oldest entries.
type recent[V any] struct{ newer, older map[protocol.ID]V }

func (r *recent[V]) get(id protocol.ID) (V, bool) {
	v, ok := r.newer[id]
	if !ok {
		v, ok = r.older[id]
	}
	return v, ok
}

// put keeps at least the latest few entries, and at most twice as many.
func (r *recent[V]) put(id protocol.ID, v V, few int) {
	if r.newer == nil || len(r.newer) >= few {
		r.newer, r.older = map[protocol.ID]V{}, r.newer
	}
	r.newer[id] = v
}

func (r *recent[V]) remove(id protocol.ID) {
	delete(r.newer, id)
	delete(r.older, id)
}

func (r *recent[V]) removeIf(is func(protocol.ID, V) bool) {
	maps.DeleteFunc(r.newer, is)
	maps.DeleteFunc(r.older, is)
}
