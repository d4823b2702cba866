package main

// shownBugs let a part that claims a key get a vote before a majority has listed it.
var shownBugs = []bug{
	{"key-voted-for-unshown", "A part that claims a key votes without being shown.", []edit{
		{protocol, "s.mayVote = !p.ClaimsKey(m)", "s.mayVote = true"},
	}},
	{"held-part-reported-unshown", "A part that was found in the store is reported as held without being shown.", []edit{
		{protocol, "&& p.holdsBack(f)", "&& false"},
	}},
	{"shown-to-one", "One acceptor's list is enough for a vote.", []edit{
		{protocol, "sh.by.Count() < quorum.Majority(p.SizeOf(sh.group))", "sh.by.Count() < quorum.Majority(1)"},
	}},
	{"superseded-process-shows", "An acceptor lists a part for a process whose successor has had its list.", []edit{
		{protocol, "!s.mayVote() || !s.has(m.Service) || s.account.shows", "!s.has(m.Service) || s.account.shows"},
	}},
	{"shown-across-a-failover", "A vote that waits to be shown is sent after a failover, before the check.", []edit{
		{protocol, "\t\tp.withdrawShowings()\n", ""},
	}},
}
