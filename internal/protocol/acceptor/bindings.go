// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"maps"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
)

const (
	bindingsPerMessage = 1 << 10

	// maxGenerationStep keeps a stolen credential from using up its service's generations.
	maxGenerationStep = 1 << 10
)

// A binder knows which store has each service's name; see [protocol.Binding].
type binder struct {
	*env
	log    *durableLog
	peers  *peers
	groups *groups

	bindings map[string]protocol.Binding
	tagged   map[protocol.ServiceTag]string  // the names of those
	boards   map[string][]protocol.StoreMark // see marks.go
	written  uint64                          // the index of the last record that an answer rests on

	unshown bool          // some session's board is
	showAt  protocol.Time // and may be shown then
	queue   []*session    // those that wait for their credentials' shares
}

// onClaim takes at most two claims from a session, and so makes at most two writes for it.
func (bd *binder) onClaim(s *session, m protocol.Claim) {
	if m.Store == protocol.Disputed || s.claim.Confirmed || s.claim != (protocol.Claim{}) && !m.Confirmed {
		return
	}
	s.claim = m
	bd.consider(s)
}

// reconsider follows a change of the layout, which may have made it our turn to offer. A claim is not repeated.
func (bd *binder) reconsider() {
	for _, s := range bd.peers.subscribers {
		if s.claim != (protocol.Claim{}) && !s.claim.Confirmed {
			bd.consider(s)
		}
	}
}

// sweep ends what stolen keys have done, and takes in the posts that had to wait.
func (bd *binder) sweep() {
	for name, board := range bd.boards {
		bd.boards[name] = slices.DeleteFunc(board, func(m protocol.StoreMark) bool { return bd.stolen(m.Key) })
	}
	for _, s := range bd.peers.subscribers {
		if s.Role != protocol.RoleParticipant {
			continue
		}
		if s.claim != (protocol.Claim{}) && slices.ContainsFunc(s.Services, bd.lapsed) {
			bd.consider(s)
		} else {
			bd.review(s)
		}
	}
}

// lapsed reports whether a name's binding rests on a key that has been revoked as stolen.
func (bd *binder) lapsed(name string) bool {
	b := bd.bindings[name]
	return b.Key != "" && bd.stolen(b.Key) || b.RivalKey != "" && bd.stolen(b.RivalKey)
}

// heldAgainst reports whether a name's store is another, and is here with a key that is good. A thief's is not, so
// the name is then no newcomer's to take, although that store's own claim may have to wait for the next sweep.
func (bd *binder) heldAgainst(store protocol.StoreID, name string) bool {
	holder, svc := bd.bindings[name].Store, bd.peers.services[name]
	return holder != store && svc != nil && slices.ContainsFunc(svc.sessions, func(s *session) bool {
		return s.claim.Confirmed && s.claim.Store == holder && !bd.revoked(s.Key)
	})
}

func (bd *binder) consider(s *session) {
	m := s.claim
	news, free := make([]protocol.Binding, len(s.Services)), m.Confirmed || bd.makesOffers()
	for i, name := range s.Services {
		news[i] = protocol.Binding{Service: name, Generation: m.Generation, Store: m.Store, Confirmed: m.Confirmed, Key: s.Key}
		b, bound := bd.bindings[name]
		if bd.lapsed(name) && (m.Served || m.Confirmed) && !bd.revoked(s.Key) && !bd.heldAgainst(m.Store, name) {
			news[i].Generation = max(m.Generation, b.Generation+1)
		}
		// All the names are offered or none, so that a store which is turned away keeps none from the right one.
		taken := bound && !m.Confirmed && b.Merge(news[i]).Store != m.Store
		free = free && !taken && m.Generation <= b.Generation+maxGenerationStep
	}
	if free {
		bd.onBindings(news)
	}
	bd.review(s)
}

// makesOffers is true in the oldest active group alone. Otherwise two groups could each give a name to a different store.
// A group that is still joining may not even have heard of the names that are taken.
func (bd *binder) makesOffers() bool {
	i := slices.IndexFunc(bd.layout.Groups, func(g protocol.Group) bool { return g.Stage == protocol.Active })
	return len(bd.layout.Groups) == 0 || i >= 0 && bd.layout.Groups[i].ID == bd.cfg.Group
}

// learn merges bindings into ours, and returns those that have changed.
func (bd *binder) learn(news []protocol.Binding) (changed []protocol.Binding) {
	for _, n := range news {
		b, bound := bd.bindings[n.Service]
		if bound {
			n = b.Merge(n)
		} else {
			bd.tagged[protocol.TagOf(n.Service)] = n.Service
		}
		if !bound || n != b {
			bd.bindings[n.Service], changed = n, append(changed, n)
		}
	}
	return changed
}

// onBindings saves and passes on whatever is news. Every acceptor is also sent it all on connecting.
func (bd *binder) onBindings(news []protocol.Binding) {
	changed := bd.learn(news)
	if len(changed) == 0 {
		return
	}
	bd.save(changed)
	bd.written = bd.log.written
	bd.eachAcceptor(func(to *session) { bd.tell(to, changed) })
	names := make(map[string]bool, len(changed))
	for _, b := range changed {
		names[b.Service] = true
	}
	for _, s := range bd.peers.subscribers {
		if s.Role == protocol.RoleParticipant && slices.ContainsFunc(s.Services, func(name string) bool { return names[name] }) {
			bd.review(s)
		}
	}
}

func (bd *binder) eachAcceptor(f func(*session)) {
	for _, m := range bd.peers.members {
		if m.session != nil {
			f(m.session)
		}
	}
	for _, s := range bd.groups.outsiders {
		f(s)
	}
}

// all returns the bindings in a reproducible order.
func (bd *binder) all() (all []protocol.Binding) {
	for _, name := range slices.Sorted(maps.Keys(bd.bindings)) {
		all = append(all, bd.bindings[name])
	}
	return all
}

func (bd *binder) save(bindings []protocol.Binding) {
	for some := range slices.Chunk(bindings, bindingsPerMessage) {
		bd.log.append(protocol.Bindings{All: some})
	}
}

// tell leaves out our offers. An acceptor that took one over would have it counted twice.
func (bd *binder) tell(to *session, bindings []protocol.Binding) {
	confirmed := slices.DeleteFunc(slices.Clone(bindings), func(b protocol.Binding) bool { return !b.Confirmed })
	for some := range slices.Chunk(confirmed, bindingsPerMessage) {
		bd.net.Send(to.peer, protocol.Bindings{All: some})
	}
}

// review sends work to a participant unless one of its names belongs to another store, and answers its claim.
// One that has yet to claim a name that is bound counts as another store, unless that binding has lapsed.
func (bd *binder) review(s *session) {
	answer, complete, foreign := protocol.Binding{}, true, false
	for _, name := range s.Services {
		b, bound := bd.bindings[name]
		bound = bound && (s.claim != protocol.Claim{} || !bd.lapsed(name))
		complete = complete && bound
		if foreign = bound && (b.Store != s.claim.Store || b.Store == protocol.Disputed); foreign {
			// A group that makes no offers must not stop a store which another is about to give the name back to.
			answer = b
			answer.Confirmed = b.Confirmed && !(s.claim.Served && bd.lapsed(name))
			break
		}
		if b.Generation >= answer.Generation {
			answer = b
		}
	}
	bd.peers.setAttached(s, !foreign)
	if answer.Key, answer.RivalKey = "", ""; s.claim != (protocol.Claim{}) && (complete || foreign) && answer != s.bound.Binding {
		s.bound = protocol.Bound{Version: s.bound.Version + 1, Binding: answer}
		bd.answer(s, s.bound)
	}
	if bd.takePost(s); s.attached && s.taken == 0 {
		bd.showBoard(s)
	}
}

func (bd *binder) answer(s *session, m protocol.Message) {
	if bd.written <= bd.log.synced {
		bd.net.Send(s.peer, m)
	} else { // an offer that a crash could take back might be made twice
		bd.log.onceSynced(func() { bd.net.Send(s.peer, m) })
	}
}
