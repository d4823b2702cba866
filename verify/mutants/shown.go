package main

// shownBugs let a part that claims a key get a vote before a majority has listed it.
var shownBugs = []bug{
	{"key-voted-for-unshown", "A part that claims a key votes without being shown.", []edit{
		{protocol, "s.mayVote = !p.ClaimsKey(m) && !p.showsEveryPart()", "s.mayVote = true"},
	}},
	{"keyless-part-unshown", "A store that can fail over votes for a part that no majority has listed.", []edit{
		{protocol, " && !p.showsEveryPart()", ""},
	}},
	{"shown-doubt-lets-work-begin", "Such a store takes new work while it lacks a part that was shown.", []edit{
		{protocol, " && !p.doubtsAShownPart()", ""},
	}},
	{"held-part-reported-unshown", "A part that was found in the store is reported as held without being shown.", []edit{
		{protocol, "&& p.holdsBack(f)", "&& false"},
	}},
	{"shown-to-one", "One acceptor's list is enough for a vote.", []edit{
		{protocol, "sh.by.Count() < quorum.Majority(p.SizeOf(sh.group))", "sh.by.Count() < quorum.Majority(1)"},
	}},
	{"minority-replica-gets-work", "A replica that reaches only a minority is given work, though another could vote.", []edit{
		{protocol, " || s.post.InMinority", ""},
	}},
	{"shown-part-hurried", "A coordinator begins a ballot while the last votes wait only to be shown.", []edit{
		{protocol, "c.lastShown(); all {", "c.lastShown(); all && false {"},
	}},
	{"superseded-process-shows", "An acceptor lists a part for a process whose successor has had its list.", []edit{
		{protocol, "return s.mayVote() && vetted >=", "return !s.mayVote() || vetted >="},
	}},
	{"shown-across-a-failover", "A vote that waits to be shown is sent after a failover, before the check.", []edit{
		{protocol, "\t\tp.withdrawShowings()\n", ""},
	}},
	{"shown-past-a-successor", "An acceptor that missed a takeover lists a part for a process that has not found its successor's mark.", []edit{
		{protocol, " && vetted >= max(s.newcomerIn, 1)", ""},
	}},
	{"listed-by-one", "A coordinator counts a vote once one member has listed its part.", []edit{
		{protocol, "listed := ls.peers.isMajority(v.by);", "listed := v.by != 0;"},
	}},
	{"listed-though-refused", "A coordinator takes a member's refusal to list a part for its consent.", []edit{
		{protocol, "if m.Listed&(1<<i) != 0 {", "if true {"},
	}},
	{"listed-for-another-incarnation", "A coordinator counts an answer to a request from before its restart.", []edit{
		{protocol, "m.Batch.Incarnation != ls.disk.Incarnation() || ", ""},
	}},
	{"listed-before-the-sync", "A member tells a coordinator of a listing that is not on disk.", []edit{
		{protocol, "bd.log.reply(from, answer)", "bd.peers.send(from, answer)"},
	}},
	{"listed-under-another-mark", "A member lists a part for a process that now serves from another database.", []edit{
		{protocol, "return s.post.Own.Writer == writer && s.mayShow", "return s.mayShow"},
	}},
	{"listed-past-a-newcomer", "A member lists a part for a process that has not found a newcomer's mark.", []edit{
		{protocol, "s.mayShow(s.post.Vetted)", "s.mayShow(s.post.Vetted<<8)"},
	}},
	{"counted-under-another-mark", "A coordinator counts a vote of a process that has since failed over.", []edit{
		{protocol, " && v.from.post.Own.Writer == v.Writer {", " {"},
	}},
	{"listed-for-a-stranger", "A service has a part listed in a transaction where it has none.", []edit{
		{protocol, "c.partIndex(m.Service); i >= 0 {\n\t\t\treturn &c.parts[i]",
			"min(len(c.parts)-1, 0); i >= 0 {\n\t\t\treturn &c.parts[i]"},
	}},
	{"own-part-unwatched", "A process does not look for its own part, which the routine lists leave out.", []edit{
		{protocol, "\t\ts.watchFor(part)\n\t\treturn true", "\t\treturn true"},
	}},
	{"replicas-part-unlisted", "A routine list leaves out the parts that another replica has voted for.", []edit{
		{protocol, "case e.shownBy == writer:", "case e.shown():"},
	}},
	{"vetoed-doubt-forgotten", "A part that the store may have lost is forgotten once it has been vetoed for long.", []edit{
		{protocol, " && !p.doubts(s) {", " {"},
	}},
	{"whole-beside-a-shard", "A store takes the name of a service that has been split, and serves every key.", []edit{
		{protocol, "SecondShard: bd.secondShard(s)}", "}"},
	}},
	{"recovered-abort-not-saved", "An abort that outbid a commit can be told again only by another ballot.", []edit{
		{protocol, "an.ledger.write(d)", ""},
	}},
	{"majority-lets-work-begin", "A new store begins work once a majority has saved its name.", []edit{
		{protocol, "p.SizeOf(g) - quorum.WideSize(p.SizeOf(g))", "p.SizeOf(g) - quorum.Majority(p.SizeOf(g))"},
	}},
	{"new-disk-vouches-for-a-name", "An even group counts an emptied disk among those that have saved a name.", []edit{
		{protocol, "newDisk := !bd.peers.own().Informed", "newDisk := false"},
	}},
	{"second-start-passes-for-an-upgrade", "A store that has yet to be named passes for an earlier release's.", []edit{
		{protocol, "served && slices.Max(notes) == Unnoted", "served && slices.Max(notes) < Named"},
	}},
	{"earlier-generation-covers", "A process from before an operator's word covers a later commit.", []edit{
		{protocol, "return m.Generation > generation && m.State >= protocol.Serving", "return false"},
	}},
}
