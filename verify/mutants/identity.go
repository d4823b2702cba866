package main

// identityBugs break the rules of package identity, or their use.
var identityBugs = []bug{
	// One name has one store.
	{"one-acceptor-names-a-store", "A store serves once any acceptor has offered it the name.", []edit{
		{protocol, "return generation, count > p.SizeOf(g)/2", "return generation, count > 0"},
	}},
	{"offer-before-sync", "An acceptor offers a store a name before that is on disk.", []edit{
		{protocol, "bd.written <= bd.log.synced {", "true {"},
	}},
	{"bindings-trimmed", "A checkpoint leaves out which store has each name.", []edit{
		{protocol, "bd.save(bindings)", ""},
	}},
	{"every-group-offers", "Two groups can each give a name to a different store.", []edit{
		{protocol, "m.Confirmed || bd.layout.GivesNames(bd.cfg.Group)", "true"},
	}},
	{"joining-group-offers", "A group that has heard of no other gives names away.", []edit{
		{protocol, "len(l.Groups) == 0 || i >= 0 &&", "i < 0 ||"},
	}},
	{"claims-not-reconsidered", "A claim that came before it was a group's turn to offer is never answered.", []edit{
		{protocol, "gs.binder.reconsider()", ""},
	}},
	{"copy-vouched-for", "A replica vouches for a newcomer whose mark it has not found.", []edit{
		{protocol, "w.Verdict = protocol.Foreign", "w.Verdict = protocol.Vouched"},
		{protocol, "raising || asks && serving,", "raising,"}, // or the copy would lack the replica's new count
	}},
	{"marks-never-judged", "A replica judges the marks only when none has risen since it read them.", []edit{
		{protocol, "s.changed && !s.read &&", "s.changed &&"},
	}},
	{"verdict-on-an-old-count", "A newcomer believes its voucher by a count that it read before the verdict.", []edit{
		{protocol, "s.judged, s.read = view.Own, false", "s.judged = view.Own"},
	}},
	{"superseded-store-called", "An acceptor gives work to a process whose place another has taken.", []edit{
		{protocol, "own.State != protocol.Serving\n", "own.State < protocol.Serving\n"},
	}},
	{"offers-drift-apart", "Offers take one acceptor so far ahead that no generation suits a majority.", []edit{
		{protocol, "b.Confirmed || b.Generation <= maxStep/2", "true"},
	}},
	{"copy-overtakes-a-failover", "A newcomer does not wait for a process that has failed over.", []edit{
		{protocol, "live[other.post.Former] = !other.suspect", ""},
	}},
	{"restart-after-replacement", "One restart after a replacement counts as a blackout.", []edit{
		{protocol, "s.closedUnrestarted.Has(e.Number) || ", ""},
	}},
	{"retirement-after-replacement", "A retirement after a replacement counts as a blackout.", []edit{
		{protocol, "s.closedUnrestarted.Plus(m.Unrestarted)", "nil"},
	}},
	{"marks-dropped-by-arrival", "A mark is dropped for four that arrived later, though they may be older.", []edit{
		{protocol, "(needless || followed(m))", "(needless || true)"},
	}},
	{"marks-trimmed", "A checkpoint leaves out the stores' marks.", []edit{
		{protocol, "bd.saveMarks(marks)", ""},
	}},

	// Only an operator lets a store go back in time.
	{"backup-served-unasked", "A store that lacks the mark of a dead process is served.", []edit{
		{protocol, "w.Lacked && v.Requires(w)", "w.Lacked && w.Live && v.Requires(w)"},
	}},
	{"superseded-marks-not-required", "A store need not have the mark of a process that has been superseded.", []edit{
		{protocol, "protocol.Superseded && !v.unasked", "protocol.Superseded && false"},
	}},
	{"word-serves-any-store", "An operator's word for one store lets in any other.", []edit{
		{protocol, "max(p.claim.word, s.own.Generation)", "max(p.claim.Generation, s.own.Generation)"},
	}},
	{"word-lost-on-a-second-group", "A group that makes no offers confirms a store in the generation before the operator's word.", []edit{
		{protocol, " && b.Generation >= c.word", ""},
	}},
	{"own-mark-not-read", "A process raises its mark without looking for the last count.", []edit{
		{protocol, "s.look.Own = s.own.Floor()", "s.idleAt = p.Now + idleLookInterval"},
	}},
	{"idle-mark-not-raised", "A service without transactions leaves no mark of its other writes.", []edit{
		{protocol, " || s.admitted && !s.worked && p.Now >= s.idleAt\n", "\n\ts.idleAt = p.Now + idleLookInterval\n"},
	}},
	{"update-recorded-unsynced", "A write outside transactions is confirmed before its mark is on the acceptors' disks.", []edit{
		{protocol, "if s.post.Awaited {", "if false {"},
	}},
	{"one-names-word-covers-another", "A word for one name sets aside the marks of another that later shares its credential.", []edit{
		{protocol, "m.Generation = latest", "_ = latest"},
	}},
	{"count-written-twice", "A count whose first write may have taken effect covers the commits since.", []edit{
		{protocol, "s.skipped += 2", ""},
	}},
	{"loss-not-saved", "A process that finds a loss stops, and tells nobody.", []edit{
		{protocol, "if s.post.Lacks != 0 {", "if false {"},
	}},
	{"last-commits-not-shown", "An acceptor keeps no record of a service's latest commits.", []edit{
		{protocol, "lg.binder.noteAccepted(e, r)", ""},
	}},
	{"last-commits-trimmed", "A checkpoint leaves out the latest commits.", []edit{
		{protocol, "a.binder.copyCommitsForward(keepFrom)", ""},
	}},
	{"last-commits-outlast-the-word", "The commits that an operator has given up are still required.", []edit{
		{protocol, "!first && !givenUp.Has(part.ID.Epoch)", "!first"},
	}},
	{"word-spares-the-current-epoch", "A word misses a commit that only the last acceptor to answer lists.", []edit{
		{protocol, "Number: s.Current + 1}", "Number: s.Current}"},
	}},
	{"recovered-commit-not-shown", "A commit that only a later ballot has saved is not required.", []edit{
		{protocol, "!e.HasAcceptedCommit(m.ID.Digest)", "false"},
	}},
	{"overtaken-commit-dropped", "A commit is dropped once no mark has covered it for some seconds.", []edit{
		{protocol, "if !commits.IsOverdue() {", "if commits.IsOverdue() {\n bd.cover(service, bd.log.written, ``)"},
	}},
	{"votes-in-hand-not-shown", "A store need not have a part whose transaction still waits for another vote.", []edit{
		{protocol, "bd.votesInHand(s.Services)", "bd.votesInHand(nil)"},
	}},
	{"superseded-vote-counts", "A process whose place another has taken can still vote.", []edit{
		{protocol, "{ return s.attached && !s.aside }", "{ return true }"},
	}},
	{"superseded-vote-kept", "The direct path keeps the votes of a process whose place another has taken.", []edit{
		{protocol, "bd.gatherer.forgetVotesOf(m.Service)", ""},
	}},
	{"late-commit-covered-unseen", "A mark covers what an acceptor that has never been asked proposes.", []edit{
		{protocol, "return !slices.Contains(s.leaders, i)", "return false"},
	}},
	{"shared-store-trusted", "A store that others can write to is not asked about its replicas' commits.", []edit{
		{protocol, "p.askRoutinely(from, m.Position)", "l.coverable = m.Position"},
	}},
	{"one-group-frees-keys", "A key is called free before every group has shown its commits.", []edit{
		{protocol, "s.complete = !incomplete && ", "s.complete = "},
	}},
	{"one-group-lets-work-begin", "A process takes new work before every group has checked its store.", []edit{
		{protocol, "!s.cleared && !incomplete && ", "!s.cleared && len(s.wholeGroups) > 0 && "},
	}},
	{"doubts-let-work-begin", "A process takes new work while a part that its store lacks may have committed.", []edit{
		{protocol, "!incomplete && !s.doubtsAVote() && !p.doubtsAShownPart()", "!incomplete"},
	}},
	{"unchecked-group-answered", "A store is told to veto a part for a group that has not checked it.", []edit{
		{protocol, "slices.Contains(p.sharing.groups, g)", "true"},
	}},
	{"new-server-votes-unchecked", "A part that may have run on a standby votes before every group has checked that.", []edit{
		{protocol, "s.beganAt < p.failedOverAt && !p.sharing.cleared", "false"},
	}},
	{"word-passes-over-a-group", "An operator's word is used before every group has said what the store has lost.", []edit{
		{protocol, "(!p.isFirstOnAWord(view) || p.everyGroupHas(p.sharing.hasListed))", "true"},
	}},
	{"doubts-free-keys", "A key is called free while a part that the store lacks may yet commit.", []edit{
		{protocol, "s.doubtsAKey() || p.failed", "p.failed"},
	}},
	{"commits-not-inherited", "Neither a successor nor a new disk is given the commits that no mark covers.", []edit{
		{protocol, "bd.inherit(m.Commits)", "bd.inherit(nil)"},
	}},
	{"retired-before-the-receipt", "A group retires before its successor has saved the record of the stores.", []edit{
		{protocol, "|| !hasStores {", "|| !hasStores && false {"},
	}},
	{"floor-hides-a-loss", "A floor passes a commit that no mark covers.", []edit{
		{protocol, "floors.Withhold(epoch)", "_ = epoch"},
	}},
	{"floor-hides-a-neighbours-loss", "A floor passes a commit of another service in the store, which nobody has looked for.", []edit{
		{protocol, "|| n.wanted\n\t\t\t\tfloors.Withhold(e)", "|| n.wanted"},
	}},
	{"no-grace-for-a-neighbour", "A session looks for its neighbours' commits as soon as their marks are late.", []edit{
		{protocol, " && bd.graceIsOver(name)", ""},
	}},
	{"one-acceptor-gives-floors", "A floor is raised though one acceptor holds it back.", []edit{
		{protocol, "given[len(given)-quorum.WideSize(len(given))]", "given[len(given)+1-quorum.WideSize(len(given))]"},
	}},
	{"word-covers-a-later-loss", "An operator's word covers what a store loses afterwards.", []edit{
		{protocol, " && view.IsUnserved()", ""},
	}},
	{"vote-in-an-epoch-given-up", "A part is prepared in an epoch whose losses are passed over.", []edit{
		{protocol, ", p.refusesAsGivenUp(part, s):", ":"},
	}},
	{"floor-waits-for-a-cut-link", "A service that cannot reach one acceptor of an odd group raises no floor.", []edit{
		{protocol, "given[len(given)-quorum.Majority(len(given))]", "given[0]"},
	}},
	{"closing-hides-a-commit", "A member reports a commit to a closer that has yet to list it.", []edit{
		{protocol, "passOn(e, 1<<from) != 0:", "passOn(e, 1<<from) != 0 && false:"},
	}},
	{"late-commit-is-not-passed-on", "A commit that an epoch gains while earlier ones are being saved is taken for sent.", []edit{
		{protocol, "bd.recordsOf(e, sent.position)", "bd.recordsOf(e, min(sent.position*2, e.listedUpTo))"},
	}},
	{"closer-keeps-a-commit", "A closer proposes a commit to members that have yet to list it.", []edit{
		{protocol, "except |= cl.ledger", "_ = cl.ledger"},
	}},
	{"closing-overlooks-a-list", "A member finds no commit of a closing epoch on its lists, and so passes none on.", []edit{
		{protocol, "return bound && bd.commits[name].HasAnyOf(", "return !bound && bd.commits[name].HasAnyOf("},
	}},
	{"covered-without-the-mark", "A member drops commits for a mark that only another has.", []edit{
		{protocol, "delete(from.askedToCover, m.Service)", "delete(from.askedToCover, m.Service); m.Marks = nil"},
	}},
	{"held-part-covered", "A mark covers a commit that the store has yet to apply, which a logical dump loses.", []edit{
		{protocol, "p.noteUnapplied(missing.Held)", "p.noteUnapplied(nil)"},
	}},
	{"own-commit-unwatched", "A process does not look for its own commits with its next mark.", []edit{
		{protocol, "\t\tp.noteApplied(s)\n", ""},
	}},
	{"held-part-watched-once", "A commit is covered because its part was once found held.", []edit{
		{protocol, "\t\tp.watchHeld(missing.Held)\n", ""},
	}},
	{"doubt-covered", "A mark covers a part that the store is known to lack.", []edit{
		{protocol, "s.doubted = doubted", "_ = doubted"},
	}},
	{"lost-part-votes-again", "A vote of prepared is repeated for a part that the store is known to have lost.", []edit{
		{protocol, "} else if local.vote != nil && local.vote.Prepared {", "} else if false {"},
	}},
	{"vote-before-the-recheck", "A process votes after a failover, before it has been admitted again.", []edit{
		{protocol, "!p.inSync && !p.Rechecking() {", "!p.inSync {"},
	}},
	{"old-server-votes", "A job that ran before a failover, and reports after the check, votes prepared.", []edit{
		{protocol, "p.failedOverAt = p.Now + 1", ""},
	}},
	{"lost-part-voted-for", "A part that a failover has lost before its vote still votes prepared.", []edit{
		{protocol, "local.state == syncing {", "false {"},
	}},

	// Every part names its cluster.
	{"any-tag-is-ours", "A part of another cluster is taken for our own.", []edit{
		{protocol, "ClusterTag(saved[n:]) != t", "false"},
	}},
	{"found-part-aborted-unread", "A part that was found in the store is aborted before its tag has been read.", []edit{
		{service, "return p.abortFound(j.ctx, j.part)", "break"},
	}},
	{"old-cluster-still-ours", "A store that has moved still accepts the cluster that it left.", []edit{
		{protocol, "t.Ours > 0 && t.Ours >= t.Joined", "t.Ours > 0"},
	}},
}
