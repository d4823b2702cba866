// Safety: a mistake in this file can give a wrong answer.

package acceptor

import (
	"slices"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/flow"
)

// The members of an even group give a seat to a spare. A series names one disk for each seat, and the spare's abstains in
// those from before. So no outcome depends on whether the old machine had really gone.
//
// But each such series has then lost a voter, and one that loses half of them can never close. So the members choose one
// change at a time, by Paxos, and each agrees only if every series that is still open keeps a majority. A ballot has one
// value, and two majorities share two members, so that holds with an old disk too. verify/model/seats checks it.
// spares.go says when a change is wanted.

// A seater takes part in the choice of the group's next change.
type seater struct {
	*env
	groups *groups
	ledger *ledger
	log    *durableLog
	peers  *peers
	status func() Status

	vote    protocol.SeatVote // ours
	attempt *seatAttempt      // nil unless we lead a ballot
	highest protocol.Ballot   // that we have heard of
	leadAt  protocol.Time     // we give way to a rival until then
	vacancies
}

// A seatAttempt is a ballot that we lead.
type seatAttempt struct {
	protocol.SeatBallot
	answered protocol.Members
	found    protocol.SeatVote // the highest acceptance in phase 1
	askedAt  protocol.Time
}

func (st *seater) turn() uint16 { return st.peers.own().Era.Replacements }

func (st *seater) group() protocol.Group {
	g, _ := st.layout.Group(st.cfg.Group)
	return g
}

// ownVote is ours in this turn.
func (st *seater) ownVote() *protocol.SeatVote {
	if st.vote.Turn != st.turn() {
		st.vote = protocol.SeatVote{Turn: st.turn()}
	}
	return &st.vote
}

// checkpoint saves our vote again, if we have cast one in this turn.
func (st *seater) checkpoint() {
	if v := st.ownVote(); !v.Promised.IsZero() {
		st.log.append(*v)
	}
}

// canSpare reports whether the group can do without a seat's disk, as far as we can tell. The others in reach must be a
// majority, also in every series that is open. We must have all that our own disk lost, since that disk may hold the last copy.
func (st *seater) canSpare(seat protocol.Member) bool {
	others := st.peers.workingMembers() &^ (1 << seat)
	if !st.even() || !st.active() || !others.Has(st.cfg.Self) || !st.peers.isMajority(others) {
		return false
	}
	if slices.ContainsFunc(st.ledger.live, func(s *series) bool {
		return !st.inherited(s.ID) && len(s.closable()) > 0 && !st.peers.isMajority(others&st.peers.survivors(s))
	}) {
		return false
	}
	own := st.status()
	return own.Joined && !own.Recovering
}

func (st *seater) onSeatBallot(from protocol.Member, m protocol.SeatBallot) {
	if m.Turn != st.turn() || int(m.Change.Seat) >= st.cfg.Size {
		return
	}
	v := st.ownVote()
	if m.Ballot.Less(v.Promised) {
		st.log.reply(from, *v)
		return
	}
	if !m.Accept && !m.Finishing && !st.wants(m.Change) || !st.canSpare(m.Change.Seat) {
		return
	}
	before := *v
	if v.Promised = m.Ballot; m.Accept {
		v.Accepted, v.Change = m.Ballot, m.Change
	}
	if *v != before {
		st.log.append(*v)
		if from != st.cfg.Self {
			st.giveWay(m.Ballot)
		}
	}
	st.log.reply(from, *v)
}

func (st *seater) giveWay(to protocol.Ballot) {
	st.attempt, st.highest, st.leadAt = nil, protocol.Higher(st.highest, to), st.now+st.jitter(seatRivalWait)
}

// lead runs periodically. A change that we have accepted is seen through at once, and not left for a later
// ballot to find, when its seat may be needed again.
func (st *seater) lead() {
	want, wanted := st.nextChange()
	v := st.ownVote()
	finishing := !v.Accepted.IsZero()
	if finishing {
		want, wanted = v.Change, true
	}
	if at := st.attempt; at != nil && (at.Turn != st.turn() || !at.Accept && (!wanted || at.Change != want)) {
		st.attempt = nil
	}
	if st.attempt == nil && wanted && st.now >= st.leadAt {
		if st.leadAt = st.now + st.jitter(flow.RetryInterval); st.canSpare(want.Seat) {
			st.highest = protocol.Ballot{Round: max(st.highest.Round, v.Promised.Round) + 1, Owner: protocol.Incarnation(st.cfg.Rand.Uint64())}
			st.ask(protocol.SeatBallot{Turn: st.turn(), Ballot: st.highest, Change: want, Finishing: finishing})
		}
	}
	if at := st.attempt; at != nil && st.now >= at.askedAt+flow.RetryInterval {
		at.askedAt = st.now
		st.peers.broadcast(at.SeatBallot, at.answered)
	}
}

func (st *seater) ask(m protocol.SeatBallot) {
	st.attempt = &seatAttempt{SeatBallot: m, askedAt: st.now}
	st.peers.broadcast(m, 0)
}

func (st *seater) onSeatVote(from protocol.Member, v protocol.SeatVote) {
	at := st.attempt
	switch {
	case at == nil || v.Turn != at.Turn || at.Turn != st.turn() || int(v.Change.Seat) >= st.cfg.Size:
		return
	case at.Ballot.Less(v.Promised):
		st.giveWay(v.Promised)
		return
	case v.Promised != at.Ballot || at.Accept && v.Accepted != at.Ballot:
		return
	case at.found.Accepted.Less(v.Accepted):
		at.found = v
	}
	if at.answered.Add(from); !st.peers.isMajority(at.answered) {
		return
	}
	if at.Accept {
		// The spare and the services act on the news, so a power cut must not leave them the only ones to have it.
		chosen := protocol.Layout{Groups: []protocol.Group{st.group().With(at.Change)}}
		st.giveWay(at.Ballot)
		st.log.append(chosen)
		st.log.onceSynced(func() { st.groups.onLayout(chosen) })
		return
	}
	proposal := at.SeatBallot
	if proposal.Accept = true; !at.found.Accepted.IsZero() {
		proposal.Change = at.found.Change
	}
	st.ask(proposal)
}
