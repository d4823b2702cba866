package model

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
	if part == held && s.told == committed {
		do("commits", func(n *state, p *participant) { n.commit(p) })
	}
	if part == held && (s.told == aborted || s.expired) {
		do("aborts", func(_ *state, p *participant) {
			if p.part = absent; m.Mutation == AbortClearsRegister {
				p.promised, p.accepted = 0, noSlot
			}
		})
	}
	if part != held && (s.list != 0 || m.Mutation == FloorBeforeClosing) {
		do("raises its floor and forgets", func(_ *state, p *participant) { p.end(forgotten) })
	}
	if part == vetoed && m.Mutation == VetoNotSynced || part == held && m.Mutation == VoteNotSynced {
		do("loses power", func(_ *state, p *participant) { p.part = absent })
	}
	if part == applied && m.Mutation == SettleBeforeSync {
		do("loses power", func(_ *state, p *participant) { p.part, p.applied = held, false })
	}
	for p := ballot1; p <= m.lastSlot() && part != absent; p++ {
		// A closing asks no participant. But a helper may repeat its proposal, and ask them.
		if s.value(p) != 0 || !m.isClosing(p.ballot()) {
			step(label{"answers", who, p}, func(n *state) { m.recover(n, i, p) })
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
		if r := &s.rounds[at]; counts && value == 0 && p.accepted < at {
			r.bestReported = max(r.bestReported, p.accepted)
		}
	case forgotten:
		// This and the other final states are facts, which the state has already, and not answers.
		counts = value != 0 && m.Mutation == ForgottenAlwaysCounts
	case vetoed, applied:
		counts = value == 0 && m.Mutation == HighestBeatsEvidence || value != 0 && m.Mutation == ContraryAnswerCounts
	}
	if counts {
		p.answers[at] = p.part
	}
}

// expirySteps drops the list once the services that it names have settled. That matters only after
// a commit, since a participant takes "expired" for an abort.
func (m Model) expirySteps(s *state, step stepFunc) {
	settled := s.parts[0].part != held && s.parts[1].part != held
	if s.list == committed && (settled || !s.named || m.Mutation == DropUnsettled) {
		step(label{"the list expires", nobody, noSlot}, func(n *state) { n.expired = true })
	}
	if s.expired && m.Mutation == ExpiredIsAborted {
		step(label{"a client is told aborted", nobody, noSlot}, func(n *state) { n.told |= aborted })
	}
}
