package main

// evenBugs each break a rule of even groups; see package quorum.
var evenBugs = []bug{
	{"half-is-wide", "Half of an even group is a quorum in higher ballots.", []edit{
		{protocol, "if Even(size) {\n\t\treturn 1", "if Even(size) {\nreturn 0"},
	}},
	{"even-group-needs-everybody", "An even group decides and closes nothing while a zone is away.", []edit{
		{protocol, "if Even(size) {\n\t\treturn 1", "if false {\nreturn 1"},
	}},
	{"empty-disk-takes-a-seat", "An empty disk votes in an even group's older series.", []edit{
		{protocol, "if Even(a.Size) {\n\t\treturn a.Intact", "if false {\nreturn a.Intact"},
	}},
	{"seat-has-two-disks", "A replacement that has caught up passes for the disk that it replaced.", []edit{
		{protocol, "if cu.even() {\n\t\treturn true", "if false {\nreturn true"},
	}},
	{"even-veto-in-ballot-0", "An even group's coordinator proposes an abort in ballot 0.", []edit{
		{protocol, "case m.Vetoed && !co.even():", "case m.Vetoed:"},
		{protocol, "!ld.even() || paxos.IsFor(p.Ballot, p.Votes.Outcome())", "true"}, // or an assertion would stop it
	}},
	{"even-direct-veto-in-ballot-0", "Or its members accept one there on the direct path.", []edit{
		{protocol, "case ga.even() && g.prepared", "case false && g.prepared"},
	}},
	{"even-closing-is-open", "An even group's closing proposes any list in any ballot.", []edit{
		{protocol, "cl.ownerFor(c.list) != c.ballot.Owner {", "false {"},
	}},
	{"even-floors-wait-for-everybody", "An even group's floors rise only once every member has the list.", []edit{
		{protocol, "reached[pr.cfg.Size-quorum.WideSize(pr.cfg.Size)]", "reached[0*quorum.WideSize(pr.cfg.Size)]"},
	}},
	{"successor-has-our-size", "A retiring group counts its successor's members as if they were as many as its own.", []edit{
		{protocol, "complete >= ho.sizeOf(ho.successor)", "complete >= ho.cfg.Size"},
	}},
	{"groups-have-the-profiles-size", "Clients and services take every group to have the size in their profile.", []edit{
		{protocol, "cmp.Or(rt.layout.Size(g), rt.largest)", "cmp.Or(rt.largest)"},
	}},
	{"successor-applies-its-own-rule", "An even successor forgets that an odd group's replaced machine can vote.", []edit{
		{protocol, "!quorum.Even(len(g.Hosts))", "!quorum.Even(ws.cfg.Size)"},
	}},
}
