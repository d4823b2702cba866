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
	{"restarted-majority-is-wide", "Two restarted members and two others decide alone in a group of six.", []edit{
		{protocol, "(!a.Unvouched() || a.larger())", "true"},
	}},
	{"restarted-majority-commits-in-zero", "Or they do so in ballot 0.", []edit{
		{protocol, "!a.UnknownSeries && !a.Unvouched() ||", "!a.UnknownSeries ||"},
	}},
	{"three-restarts-presume-nothing", "Five members that cannot vouch abort without asking the services.", []edit{
		{protocol, "(answers.Unvouched() || ld.peers.majorityRestarted(", "(ld.peers.majorityRestarted("},
		{protocol, "unvouched || cl.peers.presumesAborts", "cl.peers.presumesAborts"},
	}},
	{"first-five-presume", "Five members presume their aborts, though the one that could vouch is about to answer.", []edit{
		{protocol, "return ps.now < w.endsAt && (", "return false && ("},
	}},
	{"stand-ins-come-at-once", "An even group turns to the services without waiting for those who remember.", []edit{
		{protocol, "s.standInAt = ps.now + vouchWait", "s.standInAt = ps.now"},
	}},
	{"stand-ins-use-a-low-ballot", "Their ballot is below one that the restarted members have forgotten.", []edit{
		{protocol, "roundsPerRestart = 1 << 24", "roundsPerRestart = 1 << 4"},
	}},
	{"stand-ins-ignore-later-restarts", "It is no higher after four restarts than after two.", []edit{
		{protocol, "uint32(restarted) * roundsPerRestart", "uint32(min(restarted, 1)) * roundsPerRestart"},
	}},
	{"nobody-stands-in", "An even group's majority with two restarted members decides nothing.", []edit{
		{protocol, "a.Majority() && a.Restarted > 1 {", "a.Majority() && false {"},
	}},
	{"closed-series-rank-disks", "A disk that only closed series name can be taken for a member's latest.", []edit{
		{protocol, "			first = -1\n", ""},
	}},
	{"old-disk-names-a-seat", "What an old disk recalls of an absent member outranks what the others do.", []edit{
		{protocol, "if !peer.Old {", "if true {"},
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
