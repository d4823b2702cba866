package main

// awaitBugs let Await confirm a service while one of its shards has lost its part, or deny what its store has yet to be checked for.
var awaitBugs = []bug{
	{"await-trusts-one-shard", "Await takes the lowest shard's word for its whole service.", []edit{
		{client, "if !protocol.IDFromBytes(id).SpansShards() {", "if true {"},
	}},
	{"id-hides-a-shard", "A shard takes a part whose id says that no other shard has one.", []edit{
		{service, "case !marked && len(names) > 1:", "case false:"},
	}},
	{"one-group-lets-a-store-deny", "A store may deny a commit as soon as one group has admitted it.", []edit{
		{protocol, "return p.stage() >= deniesCommits", "return p.stage() >= finishesParts"},
	}},
	{"unchecked-store-denies-a-part", "A store that may be a stale copy tells Await that a part is lost.", []edit{
		{service, "h.p.failovers.vouchAt(cleared) != nil", "h.p.failovers.vouchAt(cleared) != nil && false"},
	}},
	{"unchecked-store-denies-a-key-copy", "A store that may be a stale copy says that it has no copy of a key.", []edit{
		{service, "return f.vouchAt(f.cleared.Load())", "return nil"},
		{service, "unchecked != nil {", "unchecked != nil && false {"},
	}},
	{"unchecked-standby-denies-a-part", "A store that fails over as it is asked tells Await that a part is lost.", []edit{
		{service, "h.p.failovers.vouchAt(cleared) != nil", "cleared == unchecked"},
	}},
	{"unchecked-former-owner-denies-a-key", "A shard that had a key's slot says that it lacks the key, though it has just failed over.", []edit{
		{service, "return nil, false, h.p.failovers.vouchForDenial()", "return nil, false, nil"},
	}},
}
