package main

// recoveryBugs each break one of the rules by which a group outvotes a bad disk.
var recoveryBugs = []bug{
	// Quorums.
	{"blank-acceptor-votes", "An acceptor that lost its disk counts like any other.", []edit{
		{protocol, "case s.Incarnations != nil && m.Incarnation == s.Incarnations[from]:", "case s.Incarnations != nil && (m.Incarnation == s.Incarnations[from] || m.LostIn(s, from)):"},
	}},
	{"restarted-tells-learners", "A restarted acceptor tells clients and participants what it has accepted.", []edit{
		{protocol, "e != nil && ga.peers.mayTellLearners(e.series) &&", "e != nil &&"},
	}},
	{"learner-believes-one", "A client or a participant takes one acceptance for the outcome.", []edit{
		{protocol, "Intact: heard.Count()}", "Intact: size}"},
	}},
	{"learners-told-before-sync", "An acceptor tells clients and participants of an acceptance that is not yet on disk.", []edit{
		{protocol, "ga.log.onceSynced(func() { ga.report(g) })", "ga.report(g)"},
	}},
	{"gatherer-ignores-promise", "An acceptor that has all the votes says that it has accepted them, though it has promised a higher ballot.", []edit{
		{protocol, "verdict = e.Judge(g.ID.Digest, proposal)", "if verdict = e.Judge(g.ID.Digest, proposal); verdict == paxos.Refuse {\nverdict = paxos.Repeat\n}"},
	}},
	{"gatherer-takes-any-no", "An acceptor accepts an abort in ballot 0 for a no that is not final.", []edit{
		{protocol, "return m.Prepared || m.Vetoed }", "return true }"},
	}},
	{"any-report-is-a-veto", "A coordinator that presses for a vote takes any answer for a veto.", []edit{
		{protocol, "Vetoed: m.State == protocol.PartVetoed, Cause", "Vetoed: true, Cause"},
	}},
	{"pressed-only-once", "A coordinator does not press a replica again, though its store could not answer.", []edit{
		{protocol, "co.peers.addReplicas(replicas, c, p.Service)", "co.peers.addReplicas(replicas, c, p.Service)[1:]"},
	}},
	{"gatherer-does-not-press", "An acceptor that is gathering the votes begins a higher ballot, which shuts them out.", []edit{
		{protocol, "case tk.awaitsDirectVotes(c):", "case false:"},
	}},
	{"pressed-veto-is-a-yes", "An acceptor that presses for a direct vote takes a veto for a part that is held.", []edit{
		{protocol, "tk.leader.leaveBallotZero(c)\n\t\t}\n\t}\n\tc.pressAnswered", "m.State = protocol.PartHeld\ntk.gatherer.onHeld(from, m)\n}\n}\nc.pressAnswered"},
	}},
	{"report-has-a-result", "An acceptor that counts a report as a vote gives the client an empty result for it.", []edit{
		{protocol, "if g.Results {\n\t\t\tg.results, g.Client", "if false {\ng.results, g.Client"},
	}},
	{"any-vote-answers-a-ballot", "A participant that has voted tells every ballot that it has vetoed.", []edit{
		{protocol, "if s.vote != nil && s.vote.Vetoed {", "if s.vote != nil {"},
	}},
	{"gatherer-counts-twice", "A service that votes twice stands in for one that has not voted.", []edit{
		{protocol, "i < 0 || g.voters[i] != 0 || ", "i < 0 || "},
	}},
	{"direct-vote-for-another", "A service may send a direct vote in another's name.", []edit{
		{protocol, "case !from.has(m.Service): // a service votes only as itself", "case ga.peers.services[m.Service] == nil:"},
	}},
	{"four-of-five-go-wide", "F+2 acceptors make a quorum without any participant, so five survive only one bad disk.", []edit{
		{protocol, "a.acceptors() >= WideSize(a.Size) &&", "a.acceptors() >= min(a.Size/2+2, WideSize(a.Size)) &&"},
	}},
	{"wide-quorum-asks-nobody", "After a majority has restarted, a transaction with no record is aborted at once.", []edit{
		{protocol, "inDoubt && ld.inquirer.awaitsReports(c)", "false"},
	}},
	{"closing-waits-for-nobody", "After a majority has restarted, epochs close before the participants can turn up.", []edit{
		{protocol, "if cl.peers.majorityRestarted(s) && cl.now < cl.reconnectedBy(s) {", "if false {"},
	}},
	{"list-is-never-doubted", "After a majority has restarted, a list's abort is told without asking the services.", []edit{
		{protocol, "list.Doubtful = doubtful && latest.IsZero()", "list.Doubtful = doubtful && false"},
	}},
	{"floors-rise-before-the-doubts", "After a majority has restarted, the services forget at once what they have applied.", []edit{
		{protocol, "below = min(below, max(s.doubtful[0].From, s.Expired))", ""},
		{protocol, "below = min(below, s.doubtful[0].From)", ""},
	}},
	{"saved-abort-is-presumed", "A list does not name the aborts that were saved, so a service can dispute them.", []edit{
		{protocol, "} else if list.Doubtful && !v.presumed {", "} else if false {"},
	}},
	{"told-abort-is-forgotten", "An acceptor does not save that it has told a presumed abort.", []edit{
		{protocol, "db.findings.saveTold(x.abort.ID, to.account)", "true"},
	}},
	{"one-member-commits-a-dispute", "A member carries out an operator's commit before the others have agreed to it.", []edit{
		{protocol, "if overrules && why.Presumed {", "if false {"},
	}},
	{"agreement-before-sync", "A member passes on its agreement to an operator's commit before that is on disk.", []edit{
		{protocol, "return f.Kind == protocol.CommitAgreed }) {", "return false }) {"},
	}},
	{"successor-commits-alone", "A successor commits a dispute though a member of the retired group may not know that it has retired.", []edit{
		{protocol, "if late := fd.unconfirmed(g.ID); len(late) > 0 {", "if late := fd.unconfirmed(g.ID); false {"},
	}},
	{"any-group-tells-an-abort", "A presumed abort is told by a group that has retired, or by a successor before then.", []edit{
		{protocol, "c.Told || ours && (", "c.Told || ("},
	}},
	{"retired-successor-takes-findings", "A group that has handed over still acknowledges an older one's findings.", []edit{
		{protocol, "s.Group < a.cfg.Group && a.stage < protocol.Retiring {", "s.Group < a.cfg.Group {"},
	}},
	{"flood-hides-a-told-abort", "An abort that is told beyond the bound on those is forgotten.", []edit{
		{protocol, "return fd.Case(id).Told", "return true"},
	}},
	{"roster-makes-an-abort-final", "An abort for want of a record is not presumed if the services are known, though they may not have been asked.", []edit{
		{protocol, "presumed := doubtful && ", "presumed := doubtful && len(c.Services()) == 0 && "},
	}},
	{"stranger-skips-the-witnesses", "Any service that is beyond its share has a presumed abort told without a question.", []edit{
		{protocol, "default:\n\t\tdb.admission.reject(to.account, &db.rationed.Lookups)", "default:\ndb.findings.saveTold(id, to.account)"},
	}},
	{"unmet-service-does-not-exist", "A new disk takes a service that it has not met to hold nothing.", []edit{
		{protocol, "(!ws.peers.lost(ws.cfg.Self, s) || ws.peers.survivors(s) == 0)", "true"},
	}},
	{"bound-service-does-not-exist", "An acceptor overlooks a service that only its peers have met.", []edit{
		{protocol, "bd.tagged[protocol.TagOf(n.Service)] = n.Service", ""},
	}},
	{"open-epoch-is-settled", "Any abort of a series that a member knew before a replacement is told without a witness.", []edit{
		{protocol, "|| known.aborts[id]", "|| known.aborts != nil"},
	}},
	{"replacement-raises-no-doubt", "A service is told of an abort that a replaced machine may have committed, and nobody is asked.", []edit{
		{protocol, "ps.majorityRestarted(s) || ps.own().Era.ReplacedSince(s.ID) && !ps.inherited(s.ID)", "ps.majorityRestarted(s)"},
	}},
	{"lookup-ends-the-doubt", "An abort from before a replacement is saved as told for a client that is not told of it.", []edit{
		{protocol, "(x.held || !db.witnesses.needsOne(id, x.roster())) && ", ""},
	}},
	{"stranger-ends-the-doubt", "Or for a service that has no part in it.", []edit{
		{protocol, " && slices.ContainsFunc(x.services, to.has)", ""},
	}},
	{"abort-overtakes-the-replacement", "A member works with a new machine before it has heard of the replacement, and so raises no doubt.", []edit{
		{protocol, " && peer.Era.Replacements == a.peers.own().Era.Replacements {", " {"},
	}},
	{"register-is-no-witness", "A service discards a part whose commit it has accepted from a replaced machine.", []edit{
		{protocol, "m.Outcome == protocol.Committed: // a majority", "false: // a majority"},
	}},
	{"expiry-ignores-the-register", "Or it does so once the list has been dropped.", []edit{
		{protocol, "if m.Outcome == protocol.Expired || m.Outcome == protocol.Aborted && m.Why.Presumed {", "if m.Outcome == protocol.Expired {\np.obey(tx, protocol.Aborted)\n} else if m.Why.Presumed {"},
	}},
	{"told-abort-ignores-the-register", "Or once the abort has been saved as told.", []edit{
		{protocol, "presumed.Why.Presumed = true", ""},
	}},
	{"lost-receipt-is-a-witness", "Or on the word of a service whose receipts have expired.", []edit{
		{protocol, "case !pastRetention:", "default:"},
	}},
	{"discarded-part-accepts", "A service reports that it has accepted the commit of a part that it is discarding.", []edit{
		{protocol, "(s.aborted() || f.local.aborted())", "false"},
	}},
	{"answer-undoes-the-look", "A busy store with two parts of a transaction never gets to discard them.", []edit{
		{protocol, "looking := !tx.commitFound && ", "looking := false && "},
	}},
	{"forgotten-part-ends-the-look", "A part is discarded on an old read, though a replica may have applied the other since.", []edit{
		{protocol, " && len(s.tx.parts) > 1 {", " && false {"},
	}},
	{"late-prepare-ends-the-look", "A late Prepare takes a part in hand, and it is discarded though its register has a commit.", []edit{
		{protocol, " && s.tx.lookBegun:", " && false:"},
	}},
	{"outbid-commit-is-recorded", "A commit that was outbid keeps a part from its abort.", []edit{
		{protocol, " && raise.Accepted.Less(s.promised) {", " && false {"},
	}},
	{"every-restart-opens-a-series", "A crash loop leaves more epochs than the group can close in time.", []edit{
		{protocol, "mt.opened.Spend(mt.now, seriesRate, 1)", "_ = left"},
	}},
	{"commonest-disk-is-named", "An even group's series names a disk that a member has lost.", []edit{
		{protocol, "mt.onLatestDisk(i, trusted), mt.on", "membership.OfCommonestDisk(trusted), mt.on"},
	}},
	{"one-replica-is-the-witness", "A presumed abort waits for a replica that cannot answer, though another could.", []edit{
		{protocol, "for i := 0; repeats > 0 && ", "for i := 0; false && "},
	}},
	{"veto-outvotes-a-commit", "A veto overrules a commit that the leader has heard of, once a majority has answered without it.", []edit{
		{protocol, "if p.abortBy.Count() > answers.Size/2 {", "if p.abortBy.Count() > answers.Size/2 || p.evidence.vetoed && !answers.Wide() && answers.Intact-p.commitBy.Count() > answers.Size/2 {"},
	}},
	{"told-abort-is-pruned-early", "A member forgets that an abort was told while another, which is away, still has its dispute.", []edit{
		{protocol, "f.Number <= savedByAll && ", ""},
	}},
	{"boards-are-free", "One credential may have an acceptor build as many boards of marks as its sessions ask for.", []edit{
		{protocol, "!s.queued && (acct.posters > 0 ||", "false && (acct.posters > 0 ||"},
	}},
	{"verdicts-wait-their-turn", "A verdict on a newcomer waits behind every other session of its credential.", []edit{
		{protocol, "const queueLead = time.Second", "const queueLead = 0"},
	}},
	{"resumed-opener-is-believed", "An epoch is taken for an invented one on its opener's word, while another member is away.", []edit{
		{protocol, "ps.reachableMembers().Count() == ps.cfg.Size && slices.EqualFunc", "ps.reachable(s.ID.Opener()) && slices.EqualFunc"},
	}},
	{"restarted-member-vouches", "An epoch is taken for an invented one, though a member that may have known better has restarted.", []edit{
		{protocol, "{ return m.Incarnation == named }", "{ return true }"},
	}},
	{"ended-disputes-are-unbounded", "Every abort that ends a dispute is remembered, however many a service invents.", []edit{
		{protocol, "return fs.used[share{f.Kind, f.Key}] < Share", "return f.Kind == protocol.AbortTold || fs.used[share{f.Kind, f.Key}] < Share"},
	}},
	{"witness-is-asked-once", "A service whose store fails one call is not asked again about a presumed abort.", []edit{
		{protocol, "(again || !sent.Has(i))", "!sent.Has(i)"},
	}},
	{"order-is-not-repeated", "A service that missed a forced commit is told to discard its part.", []edit{
		{protocol, "if to.Role != protocol.RoleParticipant || order.Outcome == protocol.Undecided {", "if true {"},
	}},
	{"orders-stay-behind", "A group retires without handing its operators' orders over.", []edit{
		{protocol, "if ho.stage < protocol.Retiring || len(ho.findings.After(0)) == 0 {", "if true {"},
	}},
	{"lost-abort-is-submitted", "After a majority has restarted, a transaction from before is begun afresh.", []edit{
		{protocol, "!ad.peers.canDecideIn(s), ad.peers.majorityRestarted(s):", "!ad.peers.canDecideIn(s):"},
	}},
	{"timer-aborts-what-was-applied", "A ballot gives up on a service that is away, though another has applied its part.", []edit{
		{protocol, "c.reportsDue == 0 || applied ||", "c.reportsDue == 0 || applied && false ||"},
	}},
	{"lost-disks-count-apart", "Two disks that are known to be lost count as two.", []edit{
		{protocol, "min(a.Lost, a.Size/2)", "a.Lost"},
	}},
	{"lost-disk-counts-in-ballot-0", "A disk that is known to be lost helps to choose in ballot 0, with no participant.", []edit{
		{protocol, "return a.Intact-a.LeftOut > a.Size/2 && !a.UnknownSeries", "return a.Majority() && !a.UnknownSeries"},
	}},
	{"old-disk-takes-a-stray-commit", "A restarted member takes a commit in ballot 0 before it has heard from every other.", []edit{
		{protocol, "return !ps.runningSince(s) && slices", "return false && slices"},
	}},
	{"snapshot-takes-a-stray-commit", "A member takes a commit in ballot 0 from one that has been away, on no majority's word.", []edit{
		{protocol, "if !ps.returnedSince(i, s) {", "if true {"},
	}},
	{"snapshot-gathers-a-stray-commit", "A member gathers a commit beside one that has been away, on no majority's word.", []edit{
		{protocol, "if verdict == paxos.Accept && votes.Outcome()", "if false && votes.Outcome()"},
	}},
	{"returned-member-keeps-its-series", "A bare majority that has lost touch goes on minting where ballot 0 is refused.", []edit{
		{protocol, "if unvouched && mt.peers", "if false && unvouched && mt.peers"},
	}},
	{"refusal-from-the-unrestarted-is-ignored", "A leader repeats its commit in ballot 0 to a member that refuses, if its series names that incarnation.", []edit{
		{protocol, "c.refusedBy.Add(from)", "c.refusedBy |= 1 << from &^ ld.peers.tallyOf(1<<from, c.epoch.series).Unrestarted()"},
	}},
	{"lost-disk-never-counts", "A lost disk does not count even with every participant.", []edit{
		{protocol, "a.Majority() && a.Participants == All", "a.Intact > a.Size/2 && a.Participants == All"},
	}},
	{"unrestarted-are-trusted", "F+1 acceptors that have never restarted make do with one participant.", []edit{
		{protocol, "	Lost   int //", "Unrestarted int\nLost int //"},
		{protocol, "Lost: lost.Count(),", "Lost: lost.Count(), Unrestarted: t.unrestarted.Count(),"},
		{protocol, "return a.Wide() || a.bare() ||", "return a.Wide() || a.bare() || a.Unrestarted > a.Size/2 && a.Participants >= Some ||"},
	}},
	{"ballot-has-two-values", "A transaction's ballot may propose whatever its phase 1 finds.", []edit{
		{protocol, "valueOf(p.proposal.Ballot) == value ||", "true ||"},
	}},
	{"participants-in-open-ballots", "The participants stand in for an acceptor in a ballot that may have two values.", []edit{
		{protocol, "p.phase == Accepting && !IsOpen(p.proposal.Ballot) {", "p.phase == Accepting {"},
		{protocol, "p.phase == Accepting && IsOpen(ballot) {", "false {"},
	}},
	{"any-value-is-counted", "A ballot counts the acceptance of its other value.", []edit{
		{protocol, " || m.Aborted != (c.Proposal().Votes.Outcome() == protocol.Aborted)", ""},
	}},
	{"second-list-is-a-repeat", "An acceptor takes any list in a ballot for the one that it has.", []edit{
		{protocol, "case !slices.Equal(list.Committed, in.list.Committed):", "case !slices.Equal(list.Committed, list.Committed):"},
	}},
	{"any-list-is-counted", "A closing counts the acceptance of another list in its ballot.", []edit{
		{protocol, " && m.Fingerprint == paxos.Fingerprint(c.list)", ""},
	}},
	{"two-lists-are-merged", "Of two lists in one ballot, a closing keeps every commit.", []edit{
		{protocol, "v.abortBy = haveLatest &^ v.commitBy", ""},
	}},
	{"bare-with-one-participant", "A majority makes do with one participant.", []edit{
		{protocol, "a.Participants == All", "a.Participants >= Some"},
	}},
	{"participants-skip-phase-2", "Participants promise, and are then taken to have accepted.", []edit{
		{protocol, "c.Conclude(answers, ", "c.Conclude(c.inquiring, answers, "},
		{protocol, ") Conclude(answers ", ") Conclude(inquiring bool, answers "},
		{protocol, "answers.Participants = p.participants(value)", "if answers.Participants = p.participants(value); p.phase == Accepting && inquiring {\nanswers.Participants = 2\n}"},
	}},
	{"late-boot-counts", "A phase counts a boot that began after it did.", []edit{
		{protocol, "case m.ordinal > t.incarnationsKnown:", "case false:"},
	}},
	{"stale-seat", "A series names only the boot that its opener last saw of an absent member.", []edit{
		{protocol, "unconfirmed = append(unconfirmed, b)", ""},
	}},
	{"loss-never-made-good", "A disk that has caught up still counts as lost in an old series.", []edit{
		{protocol, "cu.repaired = cu.claimLostIncarnations()", ""},
	}},
	{"loss-made-good-at-once", "A disk claims the boots that it lost before it has caught up.", []edit{
		{protocol, "cu.peers.lost(self, s) && s.has().NextGap(0) < s.Reach &&", "false &&"},
	}},
	{"ruin-from-a-dead-boot", "A boot that died before a series opened counts as a lost disk.", []edit{
		{protocol, "(i == lg.cfg.Self || s.gossipedBy[i] == lg.peers.members[i].Incarnation)", "true"},
	}},

	{"unknown-series-goes-wide", "The acceptors alone make a quorum in a series that none of them knows.", []edit{
		{protocol, "UnknownSeries: s.Incarnations == nil", "UnknownSeries: false"},
	}},
	{"informed-by-a-majority", "A new disk takes one peer's catalog for all that it has lost.", []edit{
		{protocol, "d.HasEveryCatalog() &&", "d.catalogs.Count()+1 > len(d.seen)/2 &&"},
	}},
	{"replacement-leaves-no-stamp", "A replaced machine is believed about a series from after its replacement.", []edit{
		{protocol, "own.Stage, own.Replacements()", "own.Stage, 0"},
	}},
	{"abort-needs-no-witness", "A client is told of an abort from before a replacement, though every service holds its part.", []edit{
		{protocol, "return !ws.even() && ws.peers.own().Era.ReplacedSince(s)", "return false"},
	}},
	{"floor-is-a-witness", "Or though the service that has forgotten its part had applied it.", []edit{
		{protocol, "x.round.OnTestimony(i, m.Applied, ", "x.round.OnTestimony(i, m.Applied && x.presumed, "},
	}},
	{"every-founding-is-the-first", "A group that has lost every disk is believed about the series from before.", []edit{
		{protocol, "d.founding = max(uint16(d.incarnation>>1), 1)", "d.founding = 0"},
	}},
	{"empty-majority-guesses-the-first-founding", "Empty disks open a series about which a replaced machine is believed.", []edit{
		{protocol, "era.Founding = mt.peers.members[max(i, 0)].Era.Founding", "if era.Founding = 0; i >= 0 {\nera.Founding = mt.peers.members[i].Era.Founding\n}"},
	}},
	{"empty-volumes-stay-lost", "A group that began on empty volumes never trusts its disks.", []edit{
		{protocol, "(d.founded || memberZeroIsUp)", "d.founded"},
	}},
	{"joined-by-a-majority", "The status does the same.", []edit{
		{protocol, "d.HasEveryCatalog() ||", "d.catalogs.Count()+1 > len(d.seen)/2 ||"},
	}},
	{"own-ballot-not-promised", "An acceptor that is ignoring requests can use one of its ballots twice.", []edit{
		{protocol, "ld.ledger.write(protocol.Phase1a{ID: c.id, Ballot: c.highest})", ""},
	}},

	// The participants' answers, and the value that follows from them.
	{"earlier-report-counts", "A participant's answer to an earlier ballot counts.", []edit{
		{protocol, "if m.Promised != ballot || p.phase", "if p.phase"},
	}},
	{"register-promise-ignored", "A participant's answer counts though it has promised a higher ballot.", []edit{
		{protocol, "if ballot.Less(m.Promised) {", "if m.Promised = ballot; false {"},
	}},
	{"register-value-ignored", "Phase 1 ignores what the participants have accepted.", []edit{
		{protocol, "value = p.highestRegister().Outcome", ""},
	}},
	{"held-parts-abort", "With nothing accepted, phase 1 aborts though every part is held.", []edit{
		{protocol, "case value == protocol.Undecided && p.AllPrepared():", "case false:"},
	}},
	{"veto-overrules-acceptors", "Phase 1 prefers a participant's veto to an accepted commit.", []edit{
		{protocol, "case value != protocol.Undecided:\n\tcase p.evidence.vetoed:", "case value != protocol.Undecided && !p.evidence.vetoed:\ncase p.evidence.vetoed:"},
	}},
	{"dissenter-counts", "A participant counts in phase 1, though its register contradicts the acceptors.", []edit{
		{protocol, "counted := p.reported &^ p.dissenters()", "counted := p.reported"},
	}},
	{"register-before-majority", "The participants are sent a proposal that no majority has accepted.", []edit{
		{protocol, "if c.Phase() == paxos.Accepting && !iq.peers.isMajority(c.tally.Heard()) {", "if false {"},
	}},
	{"split-ballot-0-commits", "With both values in ballot 0, a bare majority takes the commit.", []edit{
		{protocol, "case p.split(), p.lacksList():", "case p.lacksList():"},
	}},
	{"veto-counts-for-commit", "A veto counts as an answer whatever is proposed.", []edit{
		{protocol, "return o == protocol.Aborted && e.vetoed\n", "return e.vetoed\n"},
	}},
	{"applied-counts-for-abort", "So does a part that has committed.", []edit{
		{protocol, "return o == protocol.Committed\n", "return true\n"},
	}},
	{"forgotten-aborts", "A part below the floor is taken for one that was never prepared.", []edit{
		{protocol, "p.evidence.forgotten = true", "p.evidence.vetoed = true"},
	}},
	{"forgotten-vouches-for-a-list", "A part below the floor completes a quorum for any list that a majority reports.", []edit{
		{protocol, "p.evidence.proves(value):", "p.evidence.proves(value), p.evidence.forgotten:"},
		{protocol, `return p.evidence.forgotten && !p.evidence.vetoed && p.evidence.appliedBy == ""`, `return p.evidence.forgotten && !p.evidence.vetoed && p.evidence.appliedBy == "" && (p.best == nil || p.best.Ballot.Round < ClosingStride)`},
	}},
	{"floor-before-every-list", "A floor rises before every member has the list.", []edit{
		{protocol, "min(below, theirs.NextGap(0))", "max(below, 0*theirs.NextGap(0))"},
	}},
	{"floor-before-the-sync", "A member says that it has a list before that is on disk.", []edit{
		{protocol, "m.Missing = m.Missing.Plus(s.unsaved)", ""},
	}},
	{"report-before-sync", "A participant reports a veto or a register before it is on disk.", []edit{
		{protocol, "p.unsynced.reports = append(p.unsynced.reports, report)", "p.report(report)"},
	}},

	{"dissent-stops-all", "A false veto keeps a commit waiting, though another participant has applied it.", []edit{
		{protocol, "return o == protocol.Committed\n", "return o == protocol.Committed && !e.vetoed\n"},
	}},
	{"first-stands-for-its-tag", "An answer for an id alone counts for the roster's first name, whoever gave it.", []edit{
		{protocol, "p.evidence.appliedBy = m.Service; len(p.services) > 0 {", "p.evidence.appliedBy = m.Service; true {"},
	}},

	// Silence, which is never an outcome.
	{"expired-discards", "A restored store discards a part whose list has been dropped.", []edit{
		{protocol, "(!m.NoCommit || !slices.ContainsFunc(tx.parts, isOurs))", "!slices.ContainsFunc(tx.parts, isOurs)"},
	}},
	{"expired-discards-anothers", "A restored store discards one service's part, because no dropped list named another.", []edit{
		{protocol, "return slices.Contains(p.Services, s.service) }", "return true }"},
	}},
	{"named-not-passed-on", "An acceptor drops a list on a peer's word, and does not learn whom it named.", []edit{
		{protocol, "if !theirs.Brief {", "if theirs.Named = nil; true {"},
	}},
	{"lost-epochs-announced", "A successor tells the services that epochs which were lost are closed.", []edit{
		{protocol, "below := s.has().Minus(s.unsaved).NextGap(0)", "below := s.Closed.Minus(s.unsaved).NextGap(0)"},
	}},
	{"stranger-goes-wide", "An acceptor that has not heard of a series counts towards a wide quorum in it.", []edit{
		{protocol, "c.unknownSeries = c.unknownSeries || m.UnknownSeries", ""},
	}},
	{"rewound-carries-on", "An acceptor goes on as the same incarnation, though a peer has seen that get further.", []edit{
		{protocol, "seen.Index > cu.log.synced {", "false {"},
	}},
	{"one-clock-expires", "The fastest clock ends the retention.", []edit{
		{protocol, "slices.Sorted(slices.Values(s.aged))[(pr.cfg.Size-1)/2]", "slices.Max(s.aged)"},
	}},
	{"learner-trusts-its-profile", "A client or a participant counts a majority by the size in its profile.", []edit{
		{protocol, "max(size, int(m.Size))", "size"},
	}},

	// An abort in ballot 0.
	{"any-no-is-final", "A \"no\" that is not a veto is proposed in ballot 0.", []edit{
		{protocol, "case m.Vetoed && ", "case !m.Prepared && "},
	}},
	{"ballot-0-overwritten", "An acceptor accepts a second value in ballot 0.", []edit{
		{protocol, "case accepted != p.Votes.Outcome():", "case false:"},
	}},

	// Closing.
	{"closing-by-majority", "A bare majority closes an epoch.", []edit{
		{protocol, "case !answers.Wide():", "case !answers.Majority():"},
	}},
	{"closing-ignores-promises", "A list is accepted below a transaction's own promise.", []edit{
		{protocol, "return protocol.Higher(in.closingPromised, in.highest)", "return in.closingPromised"},
	}},
	{"list-hides-later-values", "An accepted list outranks a transaction's higher ballot.", []edit{
		{protocol, "if protocol.Higher(latest, v.ballot).Less(c.Ballot) {", "if latest.IsZero() && v.ballot.Less(c.Ballot) {"},
	}},
	{"list-not-reported", "Phase 1 of a transaction does not report an accepted list.", []edit{
		{protocol, "if in.closingAccepted.IsZero() || p != nil && !p.Ballot.Less(in.closingAccepted) {", "if true {"},
	}},
	{"closing-never-outbid", "A transaction waits for a closing that cannot finish.", []edit{
		{protocol, "return !tk.peers.canAskParticipant(c) || tk.peers.canGoWide(c.epoch.series) && tk.now < c.closingGraceUntil", "return true"},
	}},
	{"closing-awaited-past-deadline", "A transaction waits as long for a closing after its vote deadline as before.", []edit{
		{protocol, "time.Second, 200 * time.Millisecond", "time.Second, time.Second"},
	}},
	{"lost-list-stays-out", "An acceptor that lost a list never acts in that epoch again.", []edit{
		{protocol, "s.Closed.Has(n) && (!s.Missing.Has(n) ||", "s.Closed.Has(n) && (true ||"},
	}},
	{"never-shelved", "Epochs that cannot close stay in memory.", []edit{
		{protocol, "return e.coordinations.len() == 0 && e.closing == nil &&", "return false &&"},
	}},
	{"shelved-epoch-forgets", "An epoch comes back from the archive without its transactions.", []edit{
		{protocol, "lg.stats.EpochsReloaded++", "r.Transactions = nil"},
	}},

	// Rosters, and the vote deadline.
	{"roster-unchecked", "An acceptor believes a roster that does not match the id.", []edit{
		{protocol, " || r.ID(id.Epoch) != id", ""},
	}},
	{"report-for-another", "A service may report on another's part.", []edit{
		{protocol, "if !slices.Contains(from.Services, m.Service) {\n\t\tiq.misconduct.Impersonations++", "if false {"},
	}},
	{"unknown-epoch-ignored", "A majority that never heard of an epoch does not recover its transactions.", []edit{
		{protocol, "e != nil || !lg.unheardOf(name) {", "true {"},
	}},
	{"invented-epoch-pins-log", "An epoch that a hostile peer invented stays in memory and in the log.", []edit{
		{protocol, "if unconfirmed || aged || ", "if _, _ = unconfirmed, aged; "},
	}},
	{"deadline-restarts", "The participants' wait does not count against the vote deadline.", []edit{
		{protocol, "return protocol.Ask{ID: tx.id, Roster: tx.roster, Age: tx.age(p.Now)}", "return protocol.Ask{ID: tx.id, Roster: tx.roster}"},
		{protocol, "s.vote.Age = s.age", ""},
	}},
	{"vetoed-part-waits-for-ever", "A service that said no goes on asking for an outcome that was lost.", []edit{
		{protocol, "\tp.forgetVetoed(held)\n", ""},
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
