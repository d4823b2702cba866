package main

// leftOutBugs break the rules of a series that leaves out an absent member.
var leftOutBugs = []bug{
	{"left-out-counts-in-ballot-0", "A member that is left out helps to commit in ballot 0.", []edit{
		{protocol, "return a.Intact-a.LeftOut > a.Size/2 &&", "return a.Intact > a.Size/2 &&"},
	}},
	{"left-out-tells-learners", "A member that is left out tells clients and services what it has accepted.", []edit{
		{protocol, " && !s.LeftOut.Has(ps.cfg.Self)", ""},
	}},
	{"narrow-needs-no-participant", "The members that a series includes are a quorum by themselves.", []edit{
		{protocol, "!a.UnknownSeries && a.Participants >= Some", "!a.UnknownSeries"},
	}},
	{"narrow-after-a-power-cut", "Members that have restarted make do with one participant.", []edit{
		{protocol, "(t.unrestarted|s.LeftOut).Count() == size", "(counted|s.LeftOut).Count() == size"},
		{protocol, "return !ps.presumesAborts(s) && !ps.mayBeStray(ps.cfg.Self, s)", "return true"},
	}},
	{"narrow-with-a-replaced-machine", "Members that have been out of touch make do with one participant.", []edit{
		{protocol, "return !ps.presumesAborts(s) && !ps.mayBeStray(ps.cfg.Self, s)", "return !ps.presumesAborts(s)"},
	}},
	{"nobody-is-left-out", "New series wait for a member however long it is away.", []edit{
		{protocol, "mt.peers.isolatedAt) >= wait {", "mt.peers.isolatedAt) >= wait+time.Hour {"},
	}},
}
