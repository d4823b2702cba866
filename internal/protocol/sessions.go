package protocol

import "slices"

// This file is an acceptor's dealings with the network: who is connected, what each role may
// say, and which handler hears it.

// A session is a connected peer.
type session struct {
	peer Peer
	Identity
	account      *account // nil for an acceptor
	suspect      bool
	suspectSince Time
	leaving      bool
	replica      Replica // of a participant that has introduced itself
}

// has reports whether the session's credential names a service.
func (s *session) has(service string) bool { return slices.Contains(s.Services, service) }

// mayAddress reports whether a client's credential lets it send work to a service.
func (s *session) mayAddress(service string) bool {
	return !s.LookupsOnly && (len(s.Services) == 0 || s.has(service))
}

// Connected implements [Machine].
func (a *Acceptor) Connected(now Time, p Peer, who Identity) {
	a.now = now
	s := &session{peer: p, Identity: who}
	if outsider := a.welcome(s); outsider {
		return
	}
	if who.Role == RoleAcceptor {
		if int(who.Member) < a.cfg.Size && who.Member != a.cfg.Self {
			a.sessions[p] = s
			a.greet(s)
		}
		return
	}
	a.sessions[p], s.account = s, a.openAccount(who)
	a.audience = append(a.audience, s)
	a.net.Send(p, a.notice)
	if who.Role == RoleParticipant {
		for _, name := range who.Services {
			a.service(name).attach(s)
		}
		a.net.Send(p, a.floors())
		if a.cfg.OnService != nil {
			a.cfg.OnService(who)
		}
	}
}

// Disconnected implements [Machine].
func (a *Acceptor) Disconnected(now Time, p Peer) {
	a.now = now
	s := a.sessions[p]
	if s == nil {
		a.outsiderLeft(p)
		return
	}
	delete(a.sessions, p)
	a.audience = slices.DeleteFunc(a.audience, func(x *session) bool { return x == s })
	if s.account != nil {
		s.account.sessions--
	}
	switch s.Role {
	case RoleAcceptor:
		if m := &a.group[s.Member]; m.session == s {
			m.session = nil
		}
	case RoleParticipant:
		for _, name := range s.Services {
			a.services[name].detach(now, s)
		}
	}
}

// Suspected implements [Machine].
func (a *Acceptor) Suspected(now Time, p Peer, suspect bool) {
	if s := a.sessions[p]; s != nil {
		s.suspect, s.suspectSince = suspect, now
	}
}

// Receive implements [Machine]. A message that the sender's role does not allow is ignored.
func (a *Acceptor) Receive(now Time, from Peer, m Message) {
	a.now = now
	s := a.sessions[from]
	if s == nil {
		a.fromOutsider(from, m)
		return
	}
	switch s.Role {
	case RoleClient:
		a.fromClient(s, m)
	case RoleParticipant:
		a.fromParticipant(s, m)
	case RoleAcceptor:
		peer := &a.group[s.Member]
		if peer.session != s {
			return
		}
		switch m := m.(type) {
		case Standing:
			a.onStanding(s.Member, m)
		case Catalog:
			a.onCatalog(s.Member, m)
		case Position:
			a.disk.notePosition(s.Member, m)
		case Series:
			a.onSeries(s.Member, m)
		case Tombstones:
			a.onTombstones(s.Member, m)
		case Layout:
			a.onLayout(m)
		default:
			if peer.introduced { // a reply cannot be counted before we know which boot gave it
				a.fromAcceptor(s.Member, m)
			}
		}
	}
}

func (a *Acceptor) fromClient(s *session, m Message) {
	switch m := m.(type) {
	case Submit:
		a.onSubmit(s, m)
	case Request:
		a.onRequest(s, m)
	case Ask:
		a.onAsk(s, m)
	case Ping:
	default:
		a.misconduct.Forbidden++
	}
}

func (a *Acceptor) fromParticipant(s *session, m Message) {
	switch m := m.(type) {
	case Vote:
		a.onVote(s, m)
	case Ask:
		a.onAsk(s, m)
	case Report:
		a.onReport(s, m)
	case Settled:
		a.onSettled(s, m)
	case Introduce:
		a.onIntroduce(s, m)
	case Response:
		a.onResponse(s, m)
	case Leaving:
		s.leaving = true
	case Ping:
	default:
		a.misconduct.Forbidden++
	}
}

func (a *Acceptor) fromAcceptor(from Member, m Message) {
	switch m := m.(type) {
	case Phase1a:
		a.onPhase1a(from, m)
	case Phase1b:
		a.onPhase1b(from, m)
	case Phase2a:
		a.onPhase2a(from, m)
	case Phase2b:
		a.onPhase2b(from, m)
	case Decision:
		if c := a.coordination(m.ID); c != nil {
			a.decide(c, m.Outcome, m.Why)
		}
	case Close1a:
		a.onClose1a(from, m)
	case Close1b:
		a.onClose1b(from, m)
	case Close2a:
		a.onClose2a(from, m)
	case Close2b:
		a.onClose2b(from, m)
	case Fetch:
		a.sendList(from, m.Epoch)
	case Closed:
		a.onClosed(m)
	case Extend:
		a.onExtend(from, m)
	case Extended:
		a.onExtended(from, m)
	case Handed:
		a.onHanded(from, m)
	}
}

// send passes a message to a member if it is connected. Whoever needs an answer asks again.
func (a *Acceptor) send(to Member, m Message) {
	if to == a.cfg.Self {
		a.loopback = append(a.loopback, m)
	} else if s := a.group[to].session; s != nil {
		a.net.Send(s.peer, m)
	}
}

// broadcast sends to every member outside a set, ourselves included.
func (a *Acceptor) broadcast(m Message, except members) {
	for to := range Member(a.cfg.Size) {
		if !except.has(to) {
			a.send(to, m)
		}
	}
}
