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
	{"pause-ignores-the-services-counts", "A pause has held although a service applied a commit.", []edit{
		{pause, "} else if first[r] != last[r] {", "} else if false {"},
	}},
	{"pause-needs-no-counts", "A bare majority vouches for a pause in which every service has lost its count.", []edit{
		{pause, "lacking && len(uncounted) > 1 {", "lacking && false {"},
	}},
	{"pause-ignores-a-retired-group", "A group that retires during a pause need not vouch for it.", []edit{
		{pause, "o.first == nil && g.Stage == protocol.Retired", "g.Stage == protocol.Retired"},
	}},
}
