package main

// awaitBugs let Await confirm a service while one of its shards has lost its part.
var awaitBugs = []bug{
	{"await-trusts-one-shard", "Await takes the lowest shard's word for its whole service.", []edit{
		{client, "if !protocol.IDFromBytes(id).SpansShards() {", "if true {"},
	}},
	{"id-hides-a-shard", "A shard takes a part whose id says that no other shard has one.", []edit{
		{service, "case !marked && len(names) > 1:", "case false:"},
	}},
}
