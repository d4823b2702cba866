package main

// restoreBugs let work be applied twice after a restore, or give an admin more than its questions.
var restoreBugs = []bug{
	{"admin-calls-handlers", "An acceptor passes any request of an admin's on to a service.", []edit{
		{protocol, "from.LookupsOnly && m.IsOperators()", "from.LookupsOnly"},
	}},
	{"lost-key-is-free", "A client believes a restored store that calls a key free.", []edit{
		{client, "if p.doubt != nil {", "if false {"},
	}},
	{"held-key-is-free", "A restored store lets a key commit that is on no list, though no list is complete.", []edit{
		{service, "f.Fate = steps.Doubted", "f.Fate = steps.Unlisted"},
	}},
	{"held-floors-rise", "A restored store raises its floors before its list is closed.", []edit{
		{protocol, " && !p.settlement.held {", " {"},
	}},
	{"doubt-stays-behind", "A slot leaves a restored shard, and its new owner calls the lost keys free.", []edit{
		{shardHost, "err = s.inherit(ctx, page.Restores)", "err = s.inherit(ctx, nil)"},
	}},
	{"doubt-moves-once", "A shard tells a move's target of its own restore, and not of those that it was told of.", []edit{
		{shardHost, "restores.With(int(s.initial.Shard), own))", "restores[:0].With(int(s.initial.Shard), own))"},
	}},
	{"doubt-by-generation", "A shard that has no doubt of one slot has none of another of the same generation.", []edit{
		{shardHost, "if met == open.generation {", "if met == open.generation || slices.Contains(in.met[:], open.generation) {"},
	}},
	{"former-owner-is-not-asked", "A key that a move's target has lost commits again at the source, which still has it.", []edit{
		{client, "for _, store := range stores {", "for _, store := range stores[:0] {"},
	}},
	{"unlisted-part-is-repaired", "A repair is applied for a part that nobody has found to be lost.", []edit{
		{service, "entryKey(lost)); err != nil {", "entryKey(lost)); !listed || err != nil {"},
		{service, "entry, err = entryToRepair(", "entry, _ = entryToRepair("},
	}},
	{"own-mark-is-outdated-without-a-word", "A replica whose store has lost its mark draws a new one, though no operator has accepted a loss.", []edit{
		{protocol, "return p.sharing.admitted && view.Generation() > p.sharing.own.Generation", "return p.sharing.admitted && view.Generation() >= p.sharing.own.Generation"},
	}},
}
