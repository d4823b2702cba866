package main

const shard = "internal/shard"

// shardBugs break the rules by which slots move. The model of shards breaks each of them too, by a switch of its own.
var shardBugs = []bug{
	{"repair-deletes-the-only-copy", "A repair takes a restored shard's rows for stale, whatever became of their slot.", []edit{
		{shard, "case r.Generation == 1 && r.Move == 0 && !WasEmptied(generation) && s.Tenure <= r.Tenure+1:", "case true:"},
	}},
	{"unnamed-move", "Two clusters' moves of a slot give it the same generation.", []edit{
		{shard, "name += uint64(random) + 1", "name += uint64(random)*0 + 1"},
	}},
	{"move-with-old-name", "A shard takes a move that has the name of the one before.", []edit{
		{shard, "&& !sameName(o.Generation, o.Previous)", ""},
	}},
	{"any-name-will-do", "A move counts though its two ends name it differently.", []edit{
		{shard, "return sameName(got, given.Generation) && !Later(", "return !Later("},
	}},
	{"restored-heirs-time-trusted", "A restored shard's unlinked move counts because its time is later.", []edit{
		{shard, "unlinked && replaced && !e.Restored", "unlinked && replaced"},
	}},
	{"abandoned-count-wins", "A repair trusts the highest count, though its owner lacks a move that has a lower one.", []edit{
		{shard, "latest.Generation++", "_ = latest"},
	}},
	{"broken-chain-overwritten", "A repair replaces the only record of a move that the owner has missed.", []edit{
		{shard, "stranded || !leadsTo(latest, entries, shard)", "stranded"},
	}},
	{"moves-before-repair", "A slot moves to a shard whose record of a lost move has not been looked at.", []edit{
		{shard, "return anyStranded(entries, -1) || slices", "return slices"},
	}},
	{"moved-commit-called-lost", "Await calls a commit lost whose shard has forgotten it, and the move that took it.", []edit{
		{client, "return survey.RemembersEveryMove()", "return true"},
	}},
	{"gives-way-unmarked", "A shard that gives a slot up to an abandoned past goes on confirming its rows.", []edit{
		{shard, "s.Restores > 1", "false"},
	}},
	{"former-owner-unwarned", "A shard that is restored from an abandoned past confirms what it gave away there.", []edit{
		{shard, "(WasEmptied(latest) || restored || repeated)", "(WasEmptied(latest) || false && (restored || repeated))"},
	}},
	{"unsafe-leftover-not-spared", "A repair deletes restored leftovers that their slot's owner may lack.", []edit{
		{shard, "e.Phase == Leftover && e.Move != Emptied && mayLackGift(", "false && e.Move != Emptied && mayLackGift("},
	}},
	{"new-shard-counts-as-restore", "A move takes each shard's first tenure for a restore.", []edit{
		{shard, "restores += uint64(t.Restores)", "restores += t.Tenure - 1"},
	}},
	{"decline-at-another-shard", "A try commits its work at one shard, though another shard of that service has declined.", []edit{
		{"internal/steps", "t.failIfBeside(t.Declines[earlier:], t.Receipts)", "_ = earlier"},
	}},
	{"closed-slot-takes-work", "A shard takes work for a slot that is being copied.", []edit{
		{shard, "case r.Phase != Open:", "case !r.Phase.Owned():"},
	}},
	{"slot-not-drained", "The embedded store copies a slot while a part holds it.", []edit{
		{store, "return t.accountFor(ctx, slots)", "return nil"},
	}},
	{"repair-deletes-an-update", "A repair deletes what an Update wrote before the store knew that it was a shard.", []edit{
		{store, "if !seeded || err != nil {", "if !seeded || true {"},
	}},
	{"keys-stay-behind", "A slot moves without its idempotency keys.", []edit{
		{shardHost, "return !movesWithSlot(c.Row)", "return true"},
	}},
	{"switch-of-another-move", "A shard takes the orders of a move that has been given up.", []edit{
		{shard, "return r.Phase == p && r.Move == o.Move && r.Position == o.Position", "return r.Phase == p"},
	}},
	{"reopened-after-switch", "A slot that has been given away can be reopened.", []edit{
		{shard, "ok = r.Phase.Owned() && r.Move == o.Move", "ok = r.Move == o.Move"},
	}},
	{"unfenced-part-not-drained", "A slot moves while a part from before the split is held.", []edit{
		{shardHost, "now, true; len(now) > 0 {", "now, true; false {"},
	}},
	{"earlier-update-not-spared", "A repair deletes a row that a program from before shards may have updated.", []edit{
		{store, "	if !db.hasFormat3() {", "	if true {"},
	}},
	{"old-service-is-served", "An acceptor works with a program from before release aeb32630.", []edit{
		{"internal/node", "err == nil && o.version == 0", "false"},
	}},
	{"restored-shard-serves", "A restored shard serves the slots that its backup had.", []edit{
		{shard, "return r.Phase == Doubted || r.Phase.Owned() && r.Tenure != s.Tenure", "return false"},
	}},
}
