package main

// recoveryBugs each break one of the rules by which a group outvotes a bad disk.
var recoveryBugs = []bug{
	// Quorums.
	{"restarted-counts-as-seated", "A restarted acceptor counts as if it had been running all along.", []edit{
		{protocol, "case s.Seats != nil && m.Boot == s.Seats[from]:", "case s.Seats != nil && m.holds(s.Seats[from]):"},
	}},
	{"blank-acceptor-votes", "An acceptor that lost its disk counts like any other.", []edit{
		{protocol, "case s.Seats != nil && m.Boot == s.Seats[from]:", "case s.Seats != nil && (m.Boot == s.Seats[from] || m.lostIn(s, from)):"},
	}},
	{"four-of-five-go-wide", "F+2 acceptors make a quorum without any participant, so five survive only one bad disk.", []edit{
		{quorum, "a.acceptors() >= a.Size }", "a.acceptors() >= min(a.Size/2+2, a.Size) }"},
	}},
	{"wide-quorum-asks-nobody", "After a majority has restarted, a transaction with no record is aborted at once.", []edit{
		{protocol, "inDoubt && a.awaitsReports(c)", "false"},
	}},
	{"closing-waits-for-nobody", "After a majority has restarted, epochs close before the participants can turn up.", []edit{
		{protocol, "if a.majorityRestarted(s) && a.now < a.reconnectedBy(s) {", "if false {"},
	}},
	{"lost-disks-count-apart", "Two disks that are known to be lost count as two.", []edit{
		{quorum, "min(a.Lost, a.Size/2)", "a.Lost"},
	}},
	{"lost-disk-never-counts", "A lost disk does not count even with every participant.", []edit{
		{quorum, "return a.Majority() && a.Participants == All", "return a.Seated+a.Unseated > a.Size/2 && a.Participants == All"},
	}},
	{"seated-without-participant", "F+1 running acceptors finish a higher ballot with no participant.", []edit{
		{quorum, "a.seated() && a.Participants >= Some", "a.seated()"},
	}},
	{"bare-with-one-participant", "A majority with a restarted member makes do with one participant.", []edit{
		{quorum, "a.Participants == All", "a.Participants >= Some"},
	}},
	{"participants-skip-phase-2", "Participants promise, and are then taken to have accepted.", []edit{
		{protocol, "c.conclude(answers, ", "c.conclude(c.inquiring, answers, "},
		{protocol, ") conclude(answers ", ") conclude(inquiring bool, answers "},
		{protocol, "answers.Participants = p.participants(value)", "if answers.Participants = p.participants(value); p.phase == accepting && inquiring {\nanswers.Participants = 2\n}"},
	}},
	{"late-boot-counts", "A phase counts a boot that began after it did.", []edit{
		{protocol, "case m.bootNumber > t.bootsKnown:", "case false:"},
	}},
	{"stale-seat", "A series names only the boot that its opener last saw of an absent member.", []edit{
		{protocol, "s.Rumoured = append(s.Rumoured, b)", ""},
	}},
	{"loss-never-made-good", "A disk that has caught up still counts as lost in an old series.", []edit{
		{protocol, "a.repaired = a.claimLostBoots()", ""},
	}},
	{"loss-made-good-at-once", "A disk claims the boots that it lost before it has caught up.", []edit{
		{protocol, "a.lost(self, s) && s.has().nextGap(0) < s.Reach &&", "false &&"},
	}},
	{"ruin-from-a-dead-boot", "A boot that died before a series opened counts as a lost disk.", []edit{
		{protocol, "(i == a.cfg.Self || s.gossipedBy[i] == a.group[i].Boot)", "true"},
	}},

	{"unknown-series-goes-wide", "The acceptors alone make a quorum in a series that none of them knows.", []edit{
		{protocol, "UnknownSeries: s.Seats == nil", "UnknownSeries: false"},
	}},
	{"informed-by-a-majority", "A new disk takes one peer's catalog for all that it has lost.", []edit{
		{protocol, "d.hasEveryCatalog() &&", "d.catalogs.count()+1 > len(d.seen)/2 &&"},
	}},
	{"joined-by-a-majority", "The status does the same.", []edit{
		{protocol, "d.hasEveryCatalog() ||", "d.catalogs.count()+1 > len(d.seen)/2 ||"},
	}},
	{"own-ballot-not-promised", "An acceptor that is ignoring requests can use one of its ballots twice.", []edit{
		{protocol, "a.write(Phase1a{c.id, c.highest})", ""},
	}},

	// The participants' answers, and the value that follows from them.
	{"earlier-report-counts", "A participant's answer to an earlier ballot counts.", []edit{
		{protocol, "if m.Promised != ballot || p.phase", "if p.phase"},
	}},
	{"register-promise-ignored", "A participant's answer counts though it has promised a higher ballot.", []edit{
		{protocol, "if ballot.Less(m.Promised) {", "if m.Promised = ballot; false {"},
	}},
	{"register-value-ignored", "Phase 1 ignores what the participants have accepted.", []edit{
		{protocol, "value = p.bestReported.Outcome", ""},
	}},
	{"held-parts-abort", "With nothing accepted, phase 1 aborts though every part is held.", []edit{
		{protocol, "case value == Undecided && p.allPrepared():", "case false:"},
	}},
	{"veto-does-not-override", "Phase 1 prefers an accepted commit to a participant's veto.", []edit{
		{protocol, "case p.evidence.vetoed:\n\t\tvalue = Aborted", "case false:"},
	}},
	{"veto-counts-for-commit", "A veto counts as an answer whatever is proposed.", []edit{
		{protocol, "o == Aborted && e.vetoed ||", "e.vetoed ||"},
	}},
	{"applied-counts-for-abort", "So does a part that has committed.", []edit{
		{protocol, `o == Committed && e.appliedBy != "" && !e.vetoed`, `e.appliedBy != "" && !e.vetoed`},
	}},
	{"forgotten-aborts", "A part below the floor is taken for one that was never prepared.", []edit{
		{protocol, "p.evidence.forgotten = true", "p.evidence.vetoed = true"},
	}},
	{"forgotten-counts-in-phase-2", "A part below the floor counts as accepting any proposal.", []edit{
		{protocol, "p.evidence.forgotten && (p.phase == promising || p.evidence.forgottenFirst):", "p.evidence.forgotten:"},
	}},
	{"report-before-sync", "A participant reports a veto or a register before it is on disk.", []edit{
		{protocol, "p.unsynced.findings = append(p.unsynced.findings, finding{r, part, askers})", "p.report(finding{r, part, askers})"},
	}},

	// An abort in ballot 0.
	{"any-no-is-final", "A \"no\" that is not a veto is proposed in ballot 0.", []edit{
		{protocol, "case m.Vetoed:", "case !m.Prepared:"},
	}},
	{"ballot-0-overwritten", "An acceptor accepts a second value in ballot 0.", []edit{
		{protocol, "case accepted != p.Votes.Outcome():", "case false:"},
	}},

	// Closing.
	{"closing-by-majority", "A bare majority closes an epoch.", []edit{
		{protocol, "case !a.answers(c.tally, e.series).Wide():", "case !a.answers(c.tally, e.series).Majority():"},
	}},
	{"closing-ignores-promises", "A list is accepted below a transaction's own promise.", []edit{
		{protocol, "return higher(in.seal, in.highest)", "return in.seal"},
	}},
	{"list-hides-later-values", "An accepted list outranks a transaction's higher ballot.", []edit{
		{protocol, "if higher(latest, values[c.Digest].Ballot).Less(c.Ballot) {", "if latest.IsZero() && values[c.Digest].Ballot.Less(c.Ballot) {"},
	}},
	{"list-not-reported", "Phase 1 of a transaction does not report an accepted list.", []edit{
		{protocol, "if in.listed.IsZero() || p != nil && !p.Ballot.Less(in.listed) {", "if true {"},
	}},
	{"closing-never-outbid", "A transaction waits for a closing that cannot finish.", []edit{
		{protocol, "return !a.hasStandIn(c) || a.canGoWide(c.epoch.series) && a.now < c.sealedUntil", "return true"},
	}},
	{"closing-awaited-past-deadline", "A transaction waits as long for a closing after its vote deadline as before.", []edit{
		{protocol, "time.Second, 200 * time.Millisecond", "time.Second, time.Second"},
	}},
	{"lost-list-stays-out", "An acceptor that lost a list never acts in that epoch again.", []edit{
		{protocol, "s.Closed.has(n) && (!s.Missing.has(n) ||", "s.Closed.has(n) && (true ||"},
	}},
	{"never-shelved", "Epochs that cannot close stay in memory.", []edit{
		{protocol, "return len(e.coordinations) == 0 && e.closing == nil &&", "return false &&"},
	}},
	{"shelved-epoch-forgets", "An epoch comes back from the archive without its transactions.", []edit{
		{protocol, "a.stats.EpochsUnshelved++", "r.Transactions = nil"},
	}},

	// Rosters, and the vote deadline.
	{"roster-unchecked", "An acceptor believes a roster that does not match the id.", []edit{
		{protocol, " || r.ID(id.Epoch) != id", ""},
	}},
	{"report-for-another", "A service may report on another's part.", []edit{
		{protocol, "if !slices.Contains(from.Services, m.Service) {\n\t\ta.misconduct.Impersonations++", "if false {"},
	}},
	{"unknown-epoch-ignored", "A majority that never heard of an epoch does not recover its transactions.", []edit{
		{protocol, "e != nil || !a.unheardOf(name) {", "true {"},
	}},
	{"invented-epoch-pins-log", "An epoch that a hostile peer invented stays in memory and in the log.", []edit{
		{protocol, "e.name.Number >= s.Reach && a.idle(e)", "false"},
	}},
	{"deadline-restarts", "The participants' wait does not count against the vote deadline.", []edit{
		{protocol, "return Ask{tx.id, tx.roster, p.now - tx.since}", "return Ask{tx.id, tx.roster, 0}"},
		{protocol, "s.vote.Age = s.age", ""},
	}},
	{"repeated-call-starts-afresh", "A client that keeps giving up never asks a second acceptor.", []edit{
		{protocol, "c.abandoned.find(m.ID); ok {", "c.abandoned.find(m.ID); ok && false {"},
	}},
	{"restart-closes-nothing-early", "The epochs from before a restart stay open for their whole submit window.", []edit{
		{protocol, "window = min(window, windowAfterRestart)", ""},
	}},
	{"caught-up-too-soon", "The status calls an old disk caught up before its epochs have closed.", []edit{
		{protocol, "st.EpochsBeforeRestart += closable", ""},
	}},
}
