# shard-5101. A shard that gave way to an abandoned move still confirmed the rows that it gave up

**Fixed.** The check of the fix of [ops-5004](ops-5004-a-receipt-from-an-abandoned-past.md) found its mirror. `9d016a19` has it too.

**How it showed.** Both shards went back to before a move, and the first took 75 bookings. The target was then restored from a backup of that move, and the first shard from its latest. The repair gave the slots to the target. `Await` confirmed all 75, of which 33 were served by no shard. It was the same if the first shard was not restored, and the operator ended the dispute against it.

**Cause.** A shard that gives a slot up in a repair was marked only if its own backup was older than an earlier restore. Here it was the target's that was.

**Fix.** It is marked at every restore but its first (`Self.Forsakes`), since only an earlier one can have abandoned a past. Joining another cluster counts as a restore.

**What failed.** A first fix marked it unless its rows were known to be stale. That would have ended `Await` after the first restore of any later shard across a move.
To compare the restores that the winning generation counts with the record's tenure would mark less. But that count is a sum over all shards, so it would miss cases.

**Test.** `TestAShardThatGivesWayToAnAbandonedMoveConfirmsNothingThatItGaveUp` (`verify/e2e/shards`).

**Cost.** If a shard's second or later restore takes it to before it gave a slot away, `Await` says that it cannot tell, for all of that shard's earlier transactions, even if nothing is lost.
