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
		{protocol, "!s.mayVote() || !s.has(m.Service) || s.account.shows", "!s.has(m.Service) || s.account.shows"},
		{protocol, " || m.Board < max(s.newcomerIn, 1) {", " || s.mayVote() && m.Board < max(s.newcomerIn, 1) {"},
	}},
	{"shown-across-a-failover", "A vote that waits to be shown is sent after a failover, before the check.", []edit{
		{protocol, "\t\tp.withdrawShowings()\n", ""},
	}},
	{"shown-past-a-successor", "An acceptor that missed a takeover lists a part for a process that has not found its successor's mark.", []edit{
		{protocol, " || m.Board < max(s.newcomerIn, 1) {", " {"},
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
