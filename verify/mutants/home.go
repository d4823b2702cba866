package main

// homeBugs withhold a post from an acceptor that needs it.
var homeBugs = []bug{
	{"count-kept-from-home", "A post that only raises a count goes to no group.", []edit{
		{protocol, " || slices.Contains(homes, to.Group()) || ", " || "},
	}},
	{"cover-stays-at-home", "A post that covers another group's commits goes only to the home group.", []edit{
		{protocol, " || post.Covers != sent.covers", ""},
	}},
	{"home-out-of-reach", "Counts go only to a home group whose majority cannot be heard.", []edit{
		{protocol, "return !p.majorityOf(g, heard) })", "return !p.majorityOf(g, heard) && false })"},
	}},
}
