package main

// runBugs make a run do something other than its proposals would.
var runBugs = []bug{
	{"run-breaks-a-promise", "A run is accepted though one of its transactions has been promised to a higher ballot.", []edit{
		{protocol, " && !slices.ContainsFunc(run, in.Knows)", " && !in.Knows(run[0])"},
		{protocol, "!en.contested && !en.vetoed && !in.ClosingBegun(),", "true,"}, // or an assertion would stop it
	}},
	{"run-ignores-a-closing", "A run is accepted after a promise to a closer.", []edit{
		{protocol, "return hasRoom && !in.ClosingBegun()", "return hasRoom"},
		{protocol, "!en.contested && !en.vetoed && !in.ClosingBegun(),", "true,"},
	}},
	{"run-answered-before-sync", "A run is answered before it is on disk.", []edit{
		{protocol, "vt.log.replyFor(len(answer.Digests), from, answer)", "vt.peers.send(from, answer)"},
	}},
	{"run-from-a-replaced-machine", "A run is accepted from a machine that may have been replaced.", []edit{
		{protocol, "e == nil || vt.distrustsCommits(from, e.series) ||", "e == nil ||"},
	}},
	{"run-unlisted", "A run's commits are not listed for their services.", []edit{
		{protocol, "list.Add(protocol.ID{Epoch: m.Epoch, Digest: d}, position)", ""},
	}},
	{"run-keeps-stale-numbers", "A service keeps the number that it had in another epoch.", []edit{
		{protocol, " || in.services[*guess] != service", ""},
	}},
	{"run-hides-an-unknown-series", "An answer to a run counts as if its sender knew the series.", []edit{
		{protocol, "Digest: d}, UnknownSeries: m.UnknownSeries})", "Digest: d}})"},
	}},
	{"run-unseen-by-a-pause", "A pause does not count the commits of a run.", []edit{
		{protocol, " || len(vt.pauses.all) > 0", ""},
	}},
}
