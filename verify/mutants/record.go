package main

// recordBugs take the word of an acceptor that cannot know, or let a newcomer displace a store that is right.
var recordBugs = []bug{
	{"list-needs-no-layout", "A list counts before its sender has said which groups there are.", []edit{
		{protocol, "case l.taken, !p.ContactOf(from).HasLayout:", "case l.taken:"},
	}},
	{"partial-disk-lets-work-begin", "A list from a new or old disk counts in a store's check.", []edit{
		{protocol, " && s.listOf(a).board > s.boards[a].PartialUpTo", ""},
	}},
	{"regained-seat-is-whole", "A disk that returns to a seat which a spare has held is only one that was away.", []edit{
		{protocol, "return cu.seating.logged && ", "return false && "},
	}},
	{"old-disk-keeps-the-record", "A disk that is found to be old still counts in a store's check.", []edit{
		{protocol, "own.Old = true\n\tcu.loseRecord()", "own.Old = true"},
	}},
	{"restart-is-handed-no-commits", "A member that returns is not handed the commits of closed epochs.", []edit{
		{protocol, "\t\treturn pastClosing\n", "\t\treturn false && pastClosing\n"},
	}},
	{"new-disk-is-informed-first", "A new disk is informed before it has saved the uncovered commits.", []edit{
		{protocol, "s != nil && s.piecesSaved < c.after {", "s != nil && s.piecesSaved < c.after && false {"},
	}},
	{"partial-disk-denies-a-service", "A disk that lacks the record says that a service does not exist.", []edit{
		{protocol, "if !ps.hasRecord() {", "if false {"},
	}},
	{"void-dispute-stops-a-replica", "A replica stops for a loss that an operator had already accepted.", []edit{
		{protocol, "s.veteran && s.lack.Writer == s.own.Writer && ", "false && "},
	}},
	{"one-home-group", "A count goes to one group alone.", []edit{
		{protocol, "homes[:min(len(homes), 2)]", "homes[:min(len(homes), 1)]"},
	}},
	{"offer-saves-a-name", "An acceptor that has only an offer counts as having saved a store's name.", []edit{
		{protocol, "named := bound.Confirmed && ", "named := "},
	}},
	{"newcomer-takes-over-unchecked", "A newcomer displaces its original before every group has shown its commits.", []edit{
		{protocol, "return p.everyGroupHas(s.hasListed) && !s.doubtsAVote()", "return true"},
	}},
	{"newcomer-is-never-asked", "No inquiry is sent to a newcomer that waits for its check.", []edit{
		{protocol, "return !s.aside || s.attached && s.taken > 0 && ", "return !s.aside || false && "},
	}},
}
