package main

const pause = "internal/ops/pause"

// pauseBugs have a pause say that it held when it did not.
var pauseBugs = []bug{
	{"pause-ignores-commits", "A pause has held although an acceptor accepted a commit.", []edit{
		{pause, "case first.Commits != latest.Commits:", "case false:"},
	}},
	{"pause-ignores-restarts", "An acceptor that has restarted vouches for a pause.", []edit{
		{pause, "case first.Began != latest.Began:", "case false:"},
	}},
	{"pause-trusts-a-majority", "A bare majority vouches for a pause, though one of it may have been resumed.", []edit{
		{pause, "f, quorum.WideSize)", "f, quorum.Majority)"},
	}},
	{"pause-ignores-a-retired-group", "A group that retires during a pause need not vouch for it.", []edit{
		{pause, "o.first == nil && g.Stage == protocol.Retired", "g.Stage == protocol.Retired"},
	}},
}
