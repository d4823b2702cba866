package main

// awaitBugs let Await confirm a service while one of its shards has lost its part, or deny what its store has yet to be checked for.
var awaitBugs = []bug{
	{"await-trusts-one-shard", "Await takes the lowest shard's word for its whole service.", []edit{
		{client, "if !protocol.IDFromBytes(id).SpansShards() {", "if true {"},
	}},
	{"id-hides-a-shard", "A shard takes a part whose id says that no other shard has one.", []edit{
		{service, "case !marked && len(names) > 1:", "case false:"},
	}},
	{"unchecked-store-denies-a-part", "A store that may be a stale copy tells Await that a part is lost.", []edit{
		{service, "h.p.failovers.vouchAt(cleared) != nil", "h.p.failovers.vouchAt(cleared) != nil && false"},
	}},
	{"unchecked-store-denies-a-key-copy", "A store that may be a stale copy says that it has no copy of a key.", []edit{
		{service, "err = h.p.failovers.vouchAt(h.p.failovers.cleared.Load())", "err = nil"},
	}},
}
