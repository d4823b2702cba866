// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// Before it submits a transaction, a client may call its services, which then hold work that is not
// yet prepared. Package steps has all of that. An acceptor only passes the calls and their replies on,
// sends each Prepare to the replica that holds the work, and hands the results in the votes to the
// client. It keeps nothing for a call, and none of this bears on an outcome.

// A callRelay passes on the calls that clients make before they submit.
type callRelay struct {
	*env
	peers     *peers
	admission *admission
}

// stepped is what a coordination keeps of a transaction whose Submit names replicas.
type stepped struct {
	replicas  []protocol.Replica
	client    string
	submitter protocol.Peer
	results   protocol.Results
}

func newStepped(from *session, m protocol.Submit) *stepped {
	if m.Replicas == nil {
		return nil
	}
	return &stepped{m.Replicas, from.Holder, from.peer, protocol.Results{Values: make([]string, len(m.Ops))}}
}

// prepareFor returns the Prepare for a transaction's i-th service, and the session to send it on,
// which is nil if the service is away.
func (cr *callRelay) prepareFor(c *coordination, i int) (protocol.Prepare, *session) {
	p := &c.parts[i]
	m := protocol.Prepare{ID: c.id, Op: p.Op, Roster: c.roster, Retries: c.retries, Span: c.span, Direct: c.direct}
	if c.stepped != nil {
		m.Client = c.stepped.client
		if s := p.service.replica(cr.now, c.stepped.replicas[i]); s != nil {
			return m, s
		}
	}
	// Any replica can say that the work is lost, or that it was prepared before its holder died.
	return m, p.service.routeUnderWay(cr.now, c.id)
}

// replica returns the session of one replica, unless that has been silent for too long.
func (svc *service) replica(now protocol.Time, r protocol.Replica) (found *session) {
	for _, s := range svc.sessions {
		if r != 0 && s.replica == r && s.worthTrying(now) && (found == nil || !s.suspect) {
			found = s
		}
	}
	return found
}

func (s *session) worthTrying(now protocol.Time) bool {
	return !s.aside && (!s.suspect || now-s.suspectSince < serviceWait)
}

// anyReplica chooses by rendezvous hashing (Thaler and Ravishankar, 1996). Acceptors that see the same
// replicas choose alike, so a request that is repeated through another does not run in two places.
func (svc *service) anyReplica(now protocol.Time, affinity uint16) (best *session) {
	var highest uint64
	for _, s := range svc.sessions {
		if s.leaving || !s.worthTrying(now) {
			continue
		}
		score := (uint64(s.replica) ^ uint64(affinity)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9 >> 2
		if !s.suspect {
			score |= 1 << 63
		}
		if !s.unfit() {
			score |= 1 << 62
		}
		if best == nil || score > highest {
			best, highest = s, score
		}
	}
	return best
}

func (cr *callRelay) onIntroduce(from *session, m protocol.Introduce) {
	if from.replica == 0 && m.Replica != 0 {
		from.replica = m.Replica
		cr.peers.publishShortcuts(from)
		cr.net.Send(from.peer, protocol.Welcome{Retention: cr.cfg.Retention})
	}
}

func (cr *callRelay) onRequest(from *session, m protocol.Request) {
	bounce := func(cause protocol.Cause, reason string) {
		cr.relay(from, from, 0, protocol.Response{Tag: m.Tag, Service: m.Service, Why: &protocol.Why{Cause: cause, Service: m.Service, Reason: reason}})
	}
	operators := from.LookupsOnly && m.IsOperators()
	from.askedAsOperator = from.askedAsOperator || operators
	if asksWhatIsHeld := from.isPausing() && len(m.Body) == 0; !asksWhatIsHeld && !operators && !from.mayAddress(m.Service) {
		cr.misconduct.Forbidden++
		bounce(protocol.Invalid, mayNotAddress)
		return
	}
	svc := cr.peers.services[m.Service]
	if svc == nil {
		why := cr.peers.whyUnknown(m.Service)
		bounce(why.Cause, why.Reason)
		return
	}
	to := svc.replica(cr.now, m.Replica)
	if to == nil {
		to = svc.anyReplica(cr.now, m.Affinity)
	}
	if to == nil {
		bounce(protocol.Unreachable, "")
		return
	}
	m.Client, m.From = from.Holder, from.peer
	cr.relay(from, to, len(m.Body), m)
}

func (cr *callRelay) onResponse(from *session, m protocol.Response) {
	if !from.has(m.Service) {
		cr.misconduct.Impersonations++
	} else if to := cr.peers.sessions[m.To]; to != nil && to.Role == protocol.RoleClient && (to.isPausing() || to.askedAsOperator || to.mayAddress(m.Service)) {
		cr.relay(from, to, len(m.Body), protocol.Response{Tag: m.Tag, Service: m.Service, Body: m.Body})
	}
}

// relay passes a message on, unless the link is full and the sender has had its share of it. A
// congested link takes nobody's. Loss can leave it narrower than one share, and outcomes queue on it too.
func (cr *callRelay) relay(from, to *session, bytes int, m protocol.Message) {
	if acct, behind := from.account, cr.net.Behind(cr.now, to.peer); behind >= relayBacklog {
		if behind >= flow.CongestedAfter || acct.relays.Left(cr.now, relayRate) <= 0 {
			cr.admission.reject(acct, &cr.rationed.Calls)
			return
		}
		acct.relays.Spend(cr.now, relayRate, 1+bytes>>10)
	}
	cr.net.Send(to.peer, m)
}
