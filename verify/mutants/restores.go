package main

// restoreBugs let work be applied twice after a restore, or give an admin more than its questions.
var restoreBugs = []bug{
	{"admin-calls-handlers", "An acceptor passes any request of an admin's on to a service.", []edit{
		{protocol, "from.LookupsOnly && m.IsOperators()", "from.LookupsOnly"},
	}},
	{"lost-key-is-free", "A client believes a restored store that calls a key free.", []edit{
		{client, "p.keyInDoubt = string(reply.Value) == steps.MayLackKey", "p.keyInDoubt = false"},
	}},
	{"unlisted-part-is-repaired", "A repair is applied for a part that nobody has found to be lost.", []edit{
		{service, "entryKey(lost)); err != nil {", "entryKey(lost)); !listed || err != nil {"},
		{service, "entry, err = entryToRepair(", "entry, _ = entryToRepair("},
	}},
}
