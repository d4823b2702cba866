package protocol

import "time"

// Before it submits a transaction, a client may call its services, which then hold work that is not
// yet prepared. Package steps has all of that. An acceptor only passes the calls and their replies on,
// sends each Prepare to the replica that holds the work, and hands the results in the votes to the
// client. It keeps nothing for a call, and none of this bears on an outcome.

// A Replica names one run of one of a service's processes. Zero stands for any of them.
type Replica uint64

// Between clients, acceptors and participants.
type (
	// Introduce tells an acceptor which replica is at the other end of a session.
	Introduce struct{ Replica Replica }

	// Welcome answers an Introduce.
	Welcome struct{ Retention time.Duration }

	// Request is a client's call of a service. It may be dropped, so the client repeats it.
	Request struct {
		Tag      uint64 // comes back in the Response
		Service  string
		Replica  Replica
		Affinity uint16 // requests for any replica go to the same one if they agree in this
		Body     []byte
		Span     *Span

		// Filled in by the acceptor.
		Client string // the holder of the sender's credential
		From   Peer
	}

	// Response answers a Request. One from the acceptor itself has a Why in place of a Body.
	Response struct {
		Tag     uint64
		Service string
		To      Peer // the request's From
		Body    []byte
		Why     *Why
	}
)

func (Introduce) message() {}
func (Welcome) message()   {}
func (Request) message()   {}
func (Response) message()  {}

// Results holds the Result of each service's Vote, in the order of the transaction's operations.
type Results struct{ Values []string }

const (
	// MaxVoteResultBytes bounds the result in a vote. The client asks the service for a longer one.
	MaxVoteResultBytes = 512

	// MaxBodyBytes leaves a request or a response room for a full payload.
	MaxBodyBytes = MaxPayloadBytes + 1<<10

	// A link counts as full for relaying well before it counts as congested, so that calls cannot
	// hold up the transactions that share it.
	relayBacklog = 20 * time.Millisecond
)

// relayRate is how many KiB one credential may add to links that are full.
var relayRate = rate{burst: 1 << 10, interval: 100 * time.Microsecond}

// stepped is what a coordination keeps of a transaction whose Submit names replicas.
type stepped struct {
	replicas  []Replica
	client    string
	submitter Peer
	results   Results
}

func newStepped(from *session, m Submit) *stepped {
	if m.Replicas == nil {
		return nil
	}
	return &stepped{m.Replicas, from.Holder, from.peer, Results{make([]string, len(m.Ops))}}
}

// prepareFor returns the Prepare for a transaction's i-th service, and the session to send it on,
// which is nil if the service is away.
func (a *Acceptor) prepareFor(c *coordination, i int) (Prepare, *session) {
	p := &c.parts[i]
	m := Prepare{ID: c.id, Op: p.Op, Roster: c.roster, Retries: c.retries, Span: c.span}
	if c.stepped != nil {
		m.Client = c.stepped.client
		if s := p.service.replica(a.now, c.stepped.replicas[i]); s != nil {
			return m, s
		}
	}
	// Any replica can say that the work is lost, or that it was prepared before its holder died.
	return m, p.service.routeUnderWay(a.now, c.id)
}

// replica returns the session of one replica, unless that has been silent for too long.
func (svc *service) replica(now Time, r Replica) (found *session) {
	for _, s := range svc.sessions {
		if r != 0 && s.replica == r && s.worthTrying(now) && (found == nil || !s.suspect) {
			found = s
		}
	}
	return found
}

func (s *session) worthTrying(now Time) bool { return !s.suspect || now-s.suspectSince < serviceWait }

// anyReplica chooses by rendezvous hashing (Thaler and Ravishankar, 1996). Acceptors that see the same
// replicas choose alike, so a request that is repeated through another does not run in two places.
func (svc *service) anyReplica(now Time, affinity uint16) (best *session) {
	var highest uint64
	for _, s := range svc.sessions {
		if s.leaving || !s.worthTrying(now) {
			continue
		}
		score := (uint64(s.replica) ^ uint64(affinity)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9 >> 1
		if !s.suspect {
			score |= 1 << 63
		}
		if best == nil || score > highest {
			best, highest = s, score
		}
	}
	return best
}

func (a *Acceptor) onIntroduce(from *session, m Introduce) {
	if from.replica == 0 && m.Replica != 0 {
		from.replica = m.Replica
		a.net.Send(from.peer, Welcome{a.cfg.Retention})
	}
}

func (a *Acceptor) onRequest(from *session, m Request) {
	bounce := func(cause Cause, reason string) {
		a.relay(from, from, 0, Response{Tag: m.Tag, Service: m.Service, Why: &Why{cause, m.Service, reason}})
	}
	if !from.mayAddress(m.Service) {
		a.misconduct.Forbidden++
		bounce(Invalid, mayNotAddress)
		return
	}
	svc := a.services[m.Service]
	if svc == nil {
		bounce(Invalid, noSuchService)
		return
	}
	to := svc.replica(a.now, m.Replica)
	if to == nil {
		to = svc.anyReplica(a.now, m.Affinity)
	}
	if to == nil {
		bounce(Unreachable, "")
		return
	}
	m.Client, m.From = from.Holder, from.peer
	a.relay(from, to, len(m.Body), m)
}

func (a *Acceptor) onResponse(from *session, m Response) {
	if !from.has(m.Service) {
		a.misconduct.Impersonations++
	} else if to := a.sessions[m.To]; to != nil && to.Role == RoleClient && to.mayAddress(m.Service) {
		a.relay(from, to, len(m.Body), Response{Tag: m.Tag, Service: m.Service, Body: m.Body})
	}
}

// relay passes a message on, unless the link is full and the sender has had its share of it.
func (a *Acceptor) relay(from, to *session, bytes int, m Message) {
	if acct := from.account; a.net.Behind(a.now, to.peer) >= relayBacklog {
		if acct.relays.left(a.now, relayRate) <= 0 {
			a.turnAway(acct, &a.rationed.Calls)
			return
		}
		acct.relays.spend(a.now, relayRate, 1+bytes>>10)
	}
	a.net.Send(to.peer, m)
}
