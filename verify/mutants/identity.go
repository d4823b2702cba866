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
		{protocol, "bd.save(bd.all())", ""},
	}},
	{"every-group-offers", "Two groups can each give a name to a different store.", []edit{
		{protocol, "m.Confirmed || bd.makesOffers()", "true"},
	}},
	{"joining-group-offers", "A group that has heard of no other gives names away.", []edit{
		{protocol, "len(bd.layout.Groups) == 0 || i >= 0 &&", "i < 0 ||"},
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
	{"marks-trimmed", "A checkpoint leaves out the stores' marks.", []edit{
		{protocol, "bd.saveMarks(bd.allMarks())", ""},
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
	{"loss-not-saved", "A process that finds a loss stops, and tells nobody.", []edit{
		{protocol, "if s.post.Lacks != 0 {", "if false {"},
	}},
	{"last-commits-not-shown", "An acceptor keeps no record of a service's latest commits.", []edit{
		{protocol, "lg.binder.noteAccepted(r)", ""},
	}},
	{"last-commits-trimmed", "A checkpoint leaves out the latest commits.", []edit{
		{protocol, "len(record.Body) > 0 {", "false {"},
	}},
	{"last-commits-outlast-the-word", "The commits that an operator has given up are still required.", []edit{
		{protocol, "!bound || n.Generation > b.Generation {", "!bound {"},
	}},
	{"repeated-commit-required", "A commit that an operator has given up is required again once a later ballot repeats it.", []edit{
		{protocol, "protocol.Committed && m.Ballot.IsZero() {\n\t\tfor _, name", "protocol.Committed {\nfor _, name"},
	}},
	{"absent-acceptor-never-asked", "An acceptor that was away when a store was admitted is never asked for its commits.", []edit{
		{protocol, "slices.ContainsFunc(p.Online, wasAway)", "_ = wasAway; false"},
	}},
	{"trail-spans-an-outage", "A part stands for those that were prepared before the database paused.", []edit{
		{protocol, "t.run == 0 || now-t.preparedAt >= MinOutage", "t.run == 0"},
	}},
	{"trail-not-read", "A running process does not look for the parts that it has applied.", []edit{
		{protocol, "if withTrail {", "if false {"},
	}},
	{"dead-replica-not-checked", "Nobody looks for the last commits of a replica that has died.", []edit{
		{protocol, "required && w.wasLive && !w.Live", "false && w.wasLive && !w.Live"},
	}},
	{"vote-before-the-recheck", "A process votes after a failover, before it has been admitted again.", []edit{
		{protocol, "!p.inSync && !p.Rechecking() &&", "!p.inSync &&"},
	}},
	{"lost-part-voted-for", "A part that a failover has lost before its vote still votes prepared.", []edit{
		{protocol, "local.state == syncing {", "false {"},
	}},

	// Every part names its cluster.
	{"any-tag-is-ours", "A part of another cluster is taken for our own.", []edit{
		{protocol, "ClusterTag(saved[n:]) != t", "false"},
	}},
	{"found-part-aborted-unread", "A part that was found in the store is aborted before its tag has been read.", []edit{
		{sdk, "return p.abortFound(&j.ctx, j.request.Part)", "break"},
	}},
	{"old-cluster-still-ours", "A store that has moved still accepts the cluster that it left.", []edit{
		{protocol, "t.Ours > 0 && t.Ours >= t.Joined", "t.Ours > 0"},
	}},
}
