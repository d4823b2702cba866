// Progress: a mistake in this file can only cost time.

package acceptor

import (
	"cmp"
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// While an acceptor is away, no ballot can end before a late participant's store has answered. If that store holds
// its part, a higher ballot then needs every store a second time. So at the vote deadline the coordinator stays in
// ballot 0, and presses the participant: an inquiry that raises nothing interrupts its handler, and has it vote either way.

// mayPress reports whether the late votes are likely to be a quicker way to an outcome than a higher ballot.
func (co *collector) mayPress(c *coordination) bool {
	for i, p := range c.parts {
		if asked := co.peers.sessions[p.askedOn]; c.Prepared()&(1<<i) == 0 && (asked == nil || asked.suspect) {
			return false
		}
	}
	s := c.epoch.series
	if c.Prepared() != 0 && co.peers.canGoNarrow(s) {
		return false // one that has voted is enough for an abort
	}
	return !co.even() && !co.peers.canGoWide(s) && co.peers.canDecideIn(s) && c.epoch.Promised(c.id.Digest).IsZero() &&
		(c.pressedAt == 0 || co.now < c.pressedAt+maxRivalTimeout)
}

// press asks each participant that has not voted. It goes on asking, since a store may be unable to answer until a hung
// handler has been evicted. The other replicas are asked later too, in case that one has lost its store.
func (co *collector) press(c *coordination) {
	repeat := c.pressedAt != 0
	if repeat {
		c.repeats++
	} else {
		c.pressedAt = co.now
	}
	for i, p := range c.parts {
		if c.Prepared()&(1<<i) != 0 {
			continue
		}
		replicas := []*session{co.peers.sessions[p.askedOn]}
		if repeat {
			replicas = co.peers.addReplicas(replicas, c, p.Service)
		}
		for _, s := range replicas {
			co.net.Send(s.peer, protocol.Inquiry{ID: c.id, Service: p.Service, Account: c.accountTag()})
		}
	}
	co.underWay.Set(c, co.now+co.takeover.overdue(flow.RetryInterval))
}

// pressedFor reports whether we have pressed a service for a vote that has yet to come.
func (c *coordination) pressedFor(service string) bool {
	i := slices.Index(c.Services(), service)
	return c.Phase() == paxos.Voting && c.pressedAt != 0 && i >= 0 && c.Prepared()&(1<<i) == 0
}

// awaitsDirectVotes reports whether a transaction that has lost its coordinator may still end in ballot 0, since we
// are gathering its votes. On long links that would cost a round trip, and their services stop a late handler by themselves.
func (tk *takeover) awaitsDirectVotes(c *coordination) bool {
	g, begun := tk.gatherer.gatherings.get(c.id)
	s := c.epoch.series
	if begun && g.prepared != 0 && tk.peers.canGoNarrow(s) {
		return false
	}
	return begun && !tk.even() && g.accepted.Outcome == protocol.Undecided && c.highest.IsZero() && !c.pressAnswered && !tk.peers.path.direct &&
		!tk.peers.canGoWide(s) && tk.peers.canDecideIn(s) && (c.pressedAt == 0 || tk.now < c.pressedAt+maxRivalTimeout)
}

// pressForDirectVotes is press for those votes.
func (tk *takeover) pressForDirectVotes(c *coordination) {
	g, _ := tk.gatherer.gatherings.get(c.id)
	c.pressedAt = cmp.Or(c.pressedAt, tk.now)
	for i, name := range g.Services {
		if g.voters[i] == 0 && tk.peers.services[name] != nil {
			for _, s := range tk.peers.addReplicas(nil, c, name) {
				tk.net.Send(s.peer, protocol.Inquiry{ID: c.id, Service: name, Account: c.accountTag()})
			}
		}
	}
	c.repeats++
	tk.yield(c, tk.now+flow.RetryInterval)
}

// notePressAnswered follows a report, which a service sends in place of a vote that it will not cast or repeat. For a veto
// the higher ballot begins at once, so that this report counts in it, as any late one would, and the store need not say it again.
func (tk *takeover) notePressAnswered(c *coordination, from *session, m protocol.Report) {
	if !c.Driving() && slices.Contains(c.Services(), m.Service) && tk.awaitsDirectVotes(c) {
		switch m.State {
		case protocol.PartHeld:
			tk.gatherer.onHeld(from, m)
			return
		case protocol.PartVetoed:
			tk.leader.leaveBallotZero(c)
		}
	}
	c.pressAnswered = true
}
