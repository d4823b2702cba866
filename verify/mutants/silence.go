package main

// silenceBugs each break a rule by which silence is not taken for an abort; see package dispute.
var silenceBugs = []bug{
	{"silence-is-an-abort", "After a majority has restarted, a service that is away is passed over.", []edit{
		{protocol, "case cause == Replacement && r.Silent()&^away == 0:", "case r.Silent()&^away == 0:"},
	}},
	{"unheard-member-has-not-restarted", "Lost writes are ruled out unless a majority is known to have restarted.", []edit{
		{protocol, "db.witnesses.olderThanAReplacement(s.ID) && (s.closedUnrestarted.Has(e.Number) || !db.inherited(s.ID) && db.peers.isMajority(db.peers.unrestarted(s)))", "!db.peers.majorityRestarted(s)"},
	}},
	{"tombstone-has-no-doubt", "A holder is told to discard its part once a doubtful list has been dropped.", []edit{
		{protocol, "return covers(anybody) || ", "return "},
	}},
	{"doubtful-list-is-dropped-on-time", "A doubtful list is dropped while a service may hold a part, which then takes an operator.", []edit{
		{protocol, "if s.doubtful.Has(n) && !s.unheld {", "if false {"},
	}},
	{"holder-says-nothing", "A service does not say in which series it holds parts.", []edit{
		{protocol, "append(claim, holdsIn...)", "claim"},
	}},
	{"force-needs-a-dispute", "A part that waits for a service which is gone cannot be forced.", []edit{
		{protocol, "return !c.Told || c.Overruled()", "return c.InDispute() || c.Overruled()"},
	}},
	{"forgotten-part-bars-force", "Nor can one that its services are taken to be able to decide, though one has forgotten it.", []edit{
		{protocol, " && !c.LacksValue() && !slices", " && !slices"},
	}},
	{"one-replica-speaks-for-all", "Only one replica is asked whether it has heard of a commit.", []edit{
		{protocol, "svc != nil && len(svc.sessions) > 1 {", "svc != nil && false {"},
	}},
	{"one-replica-holds-for-all", "After a majority has restarted, a part counts as held while another replica discards it.", []edit{
		{protocol, "return iq.now < s.discardedBy", "return false"},
	}},
	{"discarded-part-is-held", "A service that has voted says that it holds a part which it is discarding.", []edit{
		{protocol, "return s.aborted() && s.state != stuck", "return s.aborted() && s.state != stuck && (s.vote == nil || !s.vote.Prepared)"},
	}},
	{"retracted-part-counts", "A part counts as held, though a process of its service has said that it was aborted.", []edit{
		{protocol, " || iq.wasRetracted(c, m)", ""},
	}},
	{"abort-is-kept-to-itself", "A process does not tell a restarted acceptor of the aborts that it has yet to obey.", []edit{
		{protocol, "	p.retractAll()\n", ""},
	}},
	{"earlier-builds-aborts-are-overruled", "A commit is forced in an epoch of which an earlier build has told some aborts.", []edit{
		{protocol, "return c.Bound() || !c.AnyTold", "return true"},
	}},
}
