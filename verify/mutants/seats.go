package main

// seatBugs each break a rule by which a group gives seats to spares; see acceptor/seats.go.
var seatBugs = []bug{
	{"seat-given-by-half", "Half of the group gives a seat away.", []edit{
		{protocol, "!st.peers.isMajority(at.answered)", "2*at.answered.Count() < st.cfg.Size"},
	}},
	{"seat-given-from-under-a-series", "A seat is given although an open series needs its disk.", []edit{
		{protocol, "len(s.closable()) > 0 && !st.peers.isMajority(", "false && !st.peers.isMajority("},
	}},
	{"seat-ballot-ignores-phase-1", "A leader proposes its own change, though another may have been chosen.", []edit{
		{protocol, "proposal.Change = at.found.Change", "_ = at.found.Change"},
	}},
	{"seat-vote-is-forgotten", "A member forgets its vote on a seat when it restarts.", []edit{
		{protocol, "a.seater.vote = r", "_ = r"},
	}},
	{"seat-vote-is-trimmed", "Or when its log is trimmed.", []edit{
		{protocol, "a.seater.checkpoint()", ""},
	}},
	{"seat-given-on-one-word", "A member agrees to give away a seat that it has just heard from.", []edit{
		{protocol, "!m.Finishing && !st.wants(m.Change)", "false"},
	}},
	{"seat-given-after-a-partition", "Silence counts while there is no majority.", []edit{
		{protocol, "frozenGap || !st.peers.isMajority(working)", "frozenGap"},
	}},
	{"spare-takes-any-seat", "A spare's claim to a seat is believed without the layout.", []edit{
		{"internal/config", "listed && seat.Generation == id.Generation", "listed && seat.Generation <= id.Generation"},
	}},
	{"any-spare-moves-on", "A claim to a later seat is believed of a machine that is not known to have had one.", []edit{
		{"internal/config", "named && seat.Generation < id.Generation", "named || seat.Generation < id.Generation"},
	}},
	{"seat-certificate-wraps-any-credential", "A seat certificate may hold a credential with another key.", []edit{
		{"internal/pki", "KeyOf(chain[0]) != KeyOf(cert) || TermOf(chain[0]) != TermOf(cert)", "false"},
	}},
}
