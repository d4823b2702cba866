// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/spare"
)

// Nearly all of a busy coordinator's time goes to cache misses, and each message has a chain of them: from its epoch
// to its coordination, and from there to a service, a session and an account. So its owner may show it the next few
// messages first. It then follows all their chains side by side, one link at a time. That changes nothing but the
// cache. journal/runs.md has the measurements.

// Ahead is about how many messages to show at once.
const Ahead = 24

// hashedBytes is about the size of a [Hashed].
const hashedBytes = 192

// foresight is the messages that have been shown, and what they lead to.
type foresight struct {
	messages []foreseenMessage
	votes    []foreseenVote

	submits  []foreseenSubmit
	answers  []protocol.RunAccepted
	answered []foreseen
	parts    []foreseenPart
}

// foreseen is a transaction that a message is about.
type foreseen struct {
	in   *byDigest // nil if we coordinate nothing in its epoch
	hash uint64
	c    *coordination
}

type (
	foreseenMessage struct {
		protocol.Message
		from protocol.Peer
	}
	foreseenVote struct {
		foreseen
		*protocol.Vote
		from protocol.Peer
	}
	foreseenSubmit struct {
		ops   []protocol.Op
		payer *account
	}
	foreseenPart struct {
		*service
		payer *account
		isNew bool
	}
)

// Foresee shows the acceptor a message that it is about to be given.
func (a *Acceptor) Foresee(from protocol.Peer, m protocol.Message) {
	spare.FetchBoxed(m, hashedBytes)
	a.ahead.messages = append(a.ahead.messages, foreseenMessage{m, from})
}

// ForeseeVote is like Foresee. The vote must not change before [Acceptor.FetchForeseen].
func (a *Acceptor) ForeseeVote(from protocol.Peer, m *protocol.Vote) {
	spare.Fetch(m)
	a.ahead.votes = append(a.ahead.votes, foreseenVote{Vote: m, from: from})
}

// FetchForeseen begins to load what those messages will need.
func (a *Acceptor) FetchForeseen() {
	f := &a.ahead
	a.fetchContents(f)
	a.fetchCoordinations(f)
	a.fetchParts(f)
	f.fetchSessions()
	f.messages, f.votes, f.submits = cleared(f.messages), cleared(f.votes), cleared(f.submits)
	f.answers, f.answered, f.parts = cleared(f.answers), cleared(f.answered), cleared(f.parts)
}

func cleared[T any](items []T) []T {
	clear(items)
	return items[:0]
}

func (a *Acceptor) fetchContents(f *foresight) {
	for _, in := range f.messages {
		switch m := in.Message.(type) {
		case *Hashed:
			if s := a.peers.sessions[in.from]; s != nil {
				spare.FetchAll(m.Ops)
				if a.foresee(&m.ID).in != nil {
					spare.Fetch(a.ledger.epoch(m.ID.Epoch).Place(m.ID.Digest))
				}
				f.submits = append(f.submits, foreseenSubmit{m.Ops, s.account})
			}
		case protocol.Run:
			spare.FetchAll(m.Commits)
		case protocol.RunAccepted:
			spare.FetchAll(m.Digests)
			f.answers = append(f.answers, m)
		}
	}
	for i := range f.votes {
		v := &f.votes[i]
		v.foreseen = a.foresee(&v.ID)
		if s := a.peers.sessions[v.from]; s != nil {
			s.fetch()
		}
	}
}

func (s *session) fetch() { spare.FetchBefore(s, &s.Holder) }

func (a *Acceptor) foresee(id *protocol.ID) foreseen {
	e := a.ledger.epoch(id.Epoch)
	if e == nil || e.coordinations.len() == 0 {
		return foreseen{}
	}
	t := foreseen{in: &e.coordinations, hash: hashOf(&id.Digest)}
	spare.Fetch(t.in.slot(t.hash))
	return t
}

// find goes by the hash alone, since to read the coordination would be to wait for it.
func (t *foreseen) find() bool {
	if t.in != nil {
		t.c = t.in.slot(t.in.seek(t.hash, nil)).c
	}
	return t.c != nil
}

func (a *Acceptor) fetchCoordinations(f *foresight) {
	for _, m := range f.answers {
		for _, d := range m.Digests {
			f.answered = append(f.answered, a.foresee(&protocol.ID{Epoch: m.Epoch, Digest: d}))
		}
	}
	for i := range f.votes {
		if v := &f.votes[i]; v.find() {
			spare.FetchBefore(v.c, &v.c.Proposer)
			spare.FetchStart(&v.c.Proposer)
		}
	}
	for i, m := range f.submits {
		for j := range m.ops[:min(len(m.ops), protocol.MaxServices)] {
			a.fetchService(m.ops[j].Service, m.payer, true)
		}
		if unused := a.underWay.unused; i < len(unused) {
			c := unused[len(unused)-1-i]
			spare.FetchBefore(c, &c.fewParts)
			spare.FetchAll(c.fewParts[:min(len(m.ops), fewParts)])
		}
	}
	for i := range f.answered {
		if t := &f.answered[i]; t.find() {
			spare.FetchBefore(t.c, &t.c.roster)
		}
	}
}

func (a *Acceptor) fetchService(name string, payer *account, isNew bool) {
	if svc := a.peers.services[name]; svc != nil {
		spare.FetchBefore(svc, &svc.connected)
		a.ahead.parts = append(a.ahead.parts, foreseenPart{svc, payer, isNew})
	}
}

func (a *Acceptor) fetchParts(f *foresight) {
	for _, v := range f.votes {
		if v.c != nil {
			spare.FetchAll(v.c.Services())
			a.fetchService(v.Service, v.c.payer, false)
		}
	}
	for _, t := range f.answered {
		if c := t.c; c != nil && c.tally.Heard().Count() >= a.cfg.Size/2 { // this answer may end it
			spare.FetchBefore(c, &c.fewParts)
			spare.FetchAll(c.Services())
			spare.FetchAll(c.parts)
			spare.Fetch(c.epoch.Place(c.id.Digest))
			for _, acct := range c.exposes {
				spare.Fetch(&acct.exposed)
			}
		}
	}
	for _, p := range f.parts {
		spare.FetchAll(p.sessions)
		if p.payer != nil && p.number < len(p.payer.atService) {
			spare.Fetch(&p.payer.atService[p.number])
		}
		if p.isNew && p.account != nil {
			spare.Fetch(&p.account.exposed)
		}
	}
}

func (f *foresight) fetchSessions() {
	for _, v := range f.votes {
		if v.c != nil {
			if i := v.c.partIndex(v.Service); i >= 0 {
				spare.Fetch(&v.c.parts[i])
			}
		}
	}
	for _, p := range f.parts {
		if p.isNew && len(p.sessions) > 0 {
			p.sessions[0].fetch()
		}
	}
}
