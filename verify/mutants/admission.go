package main

// admissionBugs each let one service's failure, or one credential's flood, cost the others their work.
var admissionBugs = []bug{
	{"failing-store-is-asked-with-the-rest", "Others take locks beside a store that has just failed to veto.", []edit{
		{protocol, "(s.failing || s.inconclusive) {", "s.failing {"},
	}},
	{"dead-store-gets-work", "Work is admitted for a store that is known to be down.", []edit{
		{protocol, `case replica.whyDown() != "":`, "case false:"},
	}},
	{"failed-review-refuses-work", "A store that can vote is refused work because its reviews fail.", []edit{
		{protocol, "if s.failing && (s.inconclusive || s.missing) {", "if s.failing {"},
	}},
	{"read-only-store-looks-well", "A store that can be read, but not written, never says that it is failing.", []edit{
		{protocol, " || p.undiscarded >= maxUndiscarded", ""},
	}},
	{"stuck-holders-cut-the-turns", "Conflicts with a stuck transaction make all tries take turns.", []edit{
		{protocol, "c.excuses = min(c.excuses+1, maxExcuses)", ""},
	}},
	{"stuck-transactions-fill-the-window", "A transaction keeps its place in its client's window for ever.", []edit{
		{protocol, "c.exemptIfStuck(e)", ""},
	}},
	{"one-service-holds-everybody-back", "All new work gives way to what one service has invented.", []edit{
		{protocol, "if tk.restsOnOneWord(c) {", "if tk.restsOnOneWord(c) && !tk.mayBeStranded(c) {"},
	}},
	{"service-is-always-believed", "After a fault, all that a service invents is recovered at full speed.", []edit{
		{protocol, "c.asker.believed.Spend(tk.now, strandedRate, 1)", ""},
	}},
	{"service-is-never-believed", "After a fault, a service's own parts wait like lookups.", []edit{
		{protocol, "!tk.mayBeStranded(c) && tk.admission", "tk.admission"},
	}},
	{"lookups-never-back-off", "A client sends any number of lookups to acceptors that are short of CPU.", []edit{
		{protocol, "if c.Now >= c.pacedUntil && c.mayRelease(c.Now) {", "if true {"},
	}},
}
