package model

import "slices"

// participantSteps offers each call that participant i's store could be given now.
func (m Model) participantSteps(s *state, i int, step stepFunc) {
	who := maxAcceptors + i
	do := func(what string, change func(*state, *participant)) {
		step(label{what, who, noSlot}, func(n *state) { change(n, &n.parts[i]) })
	}
	part := s.parts[i].part
	if part == absent || part == forgotten && m.Mutation == NoFloor {
		do("prepares", func(_ *state, p *participant) { p.part, p.voted = held, true })
	}
	if part == absent {
		do("vetoes", func(n *state, p *participant) { n.veto(p) }) // to say no, or because it is asked
	}
	if m.Lies != Honest {
		do("claims a veto that it has not made", func(n *state, _ *participant) { n.evidence |= aborted })
	}
	if !s.parts[1-i].unreliable {
		m.unreliableSteps(s, i, step)
	}
	if part == held && s.told == committed {
		do("commits", func(n *state, p *participant) { n.commit(p) })
	}
	if part == held && (s.told == aborted || s.expired && (!s.named || m.Mutation == ExpiredDiscards)) {
		do("aborts", func(_ *state, p *participant) {
			if p.part = absent; m.Mutation == AbortClearsRegister {
				p.promised, p.accepted = 0, noSlot
			}
			if s.told == committed {
				p.part = discardedCommit
			}
		})
	}
	if part != held && m.mayRaiseFloor(s) {
		do("raises its floor and forgets", func(_ *state, p *participant) { p.end(forgotten) })
	}
	if part == vetoed && m.Mutation == VetoNotSynced || part == held && m.Mutation == VoteNotSynced {
		do("loses power", func(_ *state, p *participant) { p.part = absent })
	}
	if part == applied && m.Mutation == SettleBeforeSync {
		do("loses power", func(_ *state, p *participant) { p.part, p.applied = held, false })
	}
	for p := ballot1; p <= m.lastSlot() && part != absent; p++ {
		if m.asks(s, p) {
			step(label{"answers", who, p}, func(n *state) { m.recover(n, i, p) })
		}
	}
}

// mayRaiseFloor reports whether every member has had the list. A bad disk may have had it, and lost it.
func (m Model) mayRaiseFloor(s *state) bool {
	lacks := func(a acceptor) bool { return !a.hasList && !a.isBad() }
	everywhere := !slices.ContainsFunc(s.acceptors[:m.Acceptors], lacks) || m.Mutation == FloorBeforeEveryList
	return s.list != 0 && everywhere || m.Mutation == FloorBeforeClosing
}

// asks reports whether the participants may be sent the current phase of a round. A closing asks no
// participant. But a helper may repeat its proposal, and ask them.
func (m Model) asks(s *state, p slot) bool {
	if s.value(p) == 0 {
		return !m.isClosing(p.ballot())
	}
	return s.rounds[p].onMajority || m.Mutation == RegisterBeforeMajority
}

// unreliableSteps offers what may befall the one participant whose store is restored, or whose credential lies.
func (m Model) unreliableSteps(s *state, i int, step stepFunc) {
	do := func(what string, at slot, change func(*state, *participant)) {
		step(label{what, maxAcceptors + i, at}, func(n *state) {
			n.parts[i].unreliable = true
			change(n, &n.parts[i])
		})
	}
	if was := s.parts[i]; m.Restores {
		// A copy in which the part had ended says nothing that an empty one cannot go on to say.
		do("is emptied", noSlot, func(_ *state, p *participant) { p.end(absent); p.applied = false })
		if was.voted {
			do("is restored to when it voted", noSlot, func(_ *state, p *participant) { p.end(held); p.applied = false })
		}
		for at := ballot1; at <= m.lastSlot() && was.voted; at++ {
			if s.rounds[at].onMajority {
				do("is restored to when it had accepted", at, func(_ *state, p *participant) {
					p.part, p.applied, p.promised, p.accepted = held, false, at.ballot(), at
				})
			}
		}
	}
	if m.Lies != AtAnyTime {
		return
	}
	do("claims to have prepared", noSlot, func(_ *state, p *participant) { p.voted = true })
	do("claims a commit that it has not applied", noSlot, func(n *state, p *participant) { p.voted, n.evidence = true, n.evidence|committed })
	for at := ballot1; at <= m.lastSlot(); at++ {
		if !m.asks(s, at) || s.parts[i].answers[at] != absent {
			continue
		}
		claim := func(what string, r register) {
			do(what, at, func(_ *state, p *participant) { p.voted, p.answers[at], p.said[at] = true, held, r })
		}
		claim("claims to hold its part, and answers", 0)
		if s.value(at) == 0 { // of the ballots that it could invent, this one outranks all the others
			claim("invents a commit, and answers", newRegister(at.ballot(), committed))
			claim("invents an abort, and answers", newRegister(at.ballot(), aborted))
		}
	}
}

// end puts a part in a state in which its register is never read again.
func (p *participant) end(part partState) { p.part, p.promised, p.accepted = part, 0, noSlot }

func (s *state) veto(p *participant) {
	p.end(vetoed)
	s.evidence |= aborted
}

func (s *state) commit(p *participant) {
	if p.end(applied); p.applied {
		p.part = appliedTwice
	}
	p.applied = true
	s.evidence |= committed
}

// recover is Store.Recover for the current phase of a round, and the counting of its answer.
func (m Model) recover(s *state, i int, at slot) {
	p, b, value := &s.parts[i], at.ballot(), s.value(at)
	counts := false
	switch p.part {
	case held:
		// Both halves of the register only ever rise, whether or not the ballot has been outbid.
		if p.promised = max(p.promised, b); value != 0 {
			p.accepted = max(p.accepted, at)
		}
		counts = p.promised == b || m.Mutation == OutbidAnswerCounts
		if counts && value == 0 && p.accepted < at && p.answers[at] == absent && m.Mutation != RegisterIgnored {
			p.said[at] = newRegister(p.accepted.ballot(), s.value(p.accepted))
		}
	case forgotten:
		// This and the other final states are facts, which the state has already, and not answers.
		counts = m.Mutation == ForgottenCounts
	case vetoed, applied:
		counts = value == 0 && m.Mutation == ContraryPromiseCounts || value != 0 && m.Mutation == ContraryAnswerCounts
	}
	if counts {
		p.answers[at] = p.part
	}
}

// expirySteps drops the list once the services that it names have settled. That matters only after
// a commit, since a participant takes "expired" for an abort unless the list named it.
func (m Model) expirySteps(s *state, step stepFunc) {
	settled := s.parts[0].part != held && s.parts[1].part != held
	if s.list == committed && (settled || !s.named || m.Mutation == DropUnsettled) {
		step(label{"the list expires", nobody, noSlot}, func(n *state) { n.expired = true })
	}
	if s.expired && m.Mutation == ExpiredIsAborted {
		step(label{"a client is told aborted", nobody, noSlot}, func(n *state) { n.told |= aborted })
	}
}
