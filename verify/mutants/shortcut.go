package main

// shortcutBugs have the link's shards relay a call that the state machine would not.
var shortcutBugs = []bug{
	{"shortcut-to-any-store", "A call takes a shortcut to a replica whose store has not been accepted.", []edit{
		{protocol, "return s.suspect || s.leaving || s.aside || s.unfit()", "return s.suspect || s.leaving || s.unfit()"},
	}},
}
