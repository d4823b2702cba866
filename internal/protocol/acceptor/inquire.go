// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"cmp"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// When not all acceptors can talk, a transaction's participants stand in for those that are
// away. Each then acts as an acceptor for that one transaction, with a register in its own store.
// This is the coordinator's side of that; participant/register.go is the other.

// askableServices is the participants that we know of: all of them, or else perhaps the first.
func (c *coordination) askableServices() []string {
	if len(c.Services()) == 0 && c.first != "" {
		return []string{c.first}
	}
	return c.Services()
}

// canAskParticipant reports whether a ballot could finish without a wide quorum, for all that we know.
func (co *coordinator) canAskParticipant(c *coordination) bool {
	return len(c.Services()) > 0 || c.first != "" && co.peers.services[c.first].routeUnderWay(co.now, c.id) != nil
}

// inquire sends the current phase's request to each participant that has not answered it.
func (co *coordinator) inquire(c *coordination) {
	if c.Ballot().IsZero() {
		return
	}
	repeat := c.inquiring && co.now-c.askedAt >= flow.RetryInterval
	if c.inquiring = true; repeat {
		c.repeats++
	}
	raise := c.Inquiry()
	for i, name := range c.askableServices() {
		svc := co.peers.services[name]
		if svc == nil || c.HasReported(i) {
			continue
		}
		var replicas []*session
		if usual := svc.routeUnderWay(co.now, c.id); usual != nil {
			c.watch(usual.peer)
			replicas = append(replicas, usual)
		}
		if repeat {
			replicas = co.addReplicas(replicas, c, name)
		}
		for _, s := range replicas {
			co.net.Send(s.peer, protocol.Inquiry{ID: c.id, Service: name, Raise: raise, Account: c.accountTag()})
		}
	}
}

// accountTag stands for the credential that a coordination is charged to. It is the same at every acceptor.
func (c *coordination) accountTag() uint32 {
	if acct := cmp.Or(c.payer, c.asker); acct != nil {
		return acct.tag
	}
	return 0 // an operator began it
}

// A repeated inquiry goes to at most this many replicas that wait for the outcome, and this many others.
const maxWatchingReplicas, maxOtherReplicas = 3, 2

// addReplicas adds the replicas of a service to which an inquiry is repeated. They are few, since a
// service chooses how many sessions it has.
//
// No replica can answer while another is still preparing the part, and only that other can stop. It
// is among the watchers, because we sent it the Prepare or it has asked for the outcome. The rest
// take turns, in case the usual replica has lost its connection to the store.
func (co *coordinator) addReplicas(replicas []*session, c *coordination, service string) []*session {
	add := func(s *session) {
		if s != nil && !s.suspect && s.Role == protocol.RoleParticipant && s.has(service) && !slices.Contains(replicas, s) {
			replicas = append(replicas, s)
		}
	}
	for i := 0; i < len(c.watchers) && len(replicas) < maxWatchingReplicas; i++ {
		add(co.peers.sessions[c.watchers[i]])
	}
	all := co.peers.services[service].sessions
	for i := range min(len(all), maxOtherReplicas) {
		add(all[(int(c.id.Digest[1])+c.repeats*maxOtherReplicas+i)%len(all)])
	}
	return replicas
}

func (co *coordinator) onReport(from *session, m protocol.Report) {
	if !slices.Contains(from.Services, m.Service) {
		co.misconduct.Impersonations++
		return
	}
	c := co.find(m.ID)
	// A report that nobody asked for would let a service commit a transaction that no client submitted.
	if c == nil || !c.inquiring || !c.InBallot() || c.Ballot().IsZero() {
		return
	}
	if len(c.Services()) == 0 {
		if c.SetServices(co.certify(from, m.ID, m.Roster)); c.Services() != nil {
			co.inquire(c)
		}
	}
	i := slices.Index(c.askableServices(), m.Service)
	if i < 0 {
		return
	}
	if co.admission.keepsTooManyAlone(c, from) {
		co.admission.reject(from.account, &co.rationed.Reports)
		return
	}
	switch c.OnReport(i, from.Key, m) {
	case paxos.Outbid:
		co.admission.outbidByParticipant(c, from.account, m.Promised)
	case paxos.Counted:
		co.advance(c)
	}
}
