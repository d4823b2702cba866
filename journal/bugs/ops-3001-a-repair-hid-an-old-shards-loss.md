# ops-3001. A repair emptied the slots of an earlier release's shard, and said nothing

**Fixed.** The search of the operator's tools found it.

**How it showed.** A shard of `9d016a19` was restored from before a move. The command opened 512 slots without their rows, named none of them, and exited 0.

**Cause.** An earlier fix had moved the report of a loss to after the shard's record says so, so that a killed command could not hide it. That release writes no such record.

**Fix.** A shard now answers the order, and the command aborts the transaction if it does not. It says to upgrade the shards. To print the loss anyway would bring back the report that a kill can lose, and that release also deletes leftovers unchecked.

**Test.** `TestARepairEmptiesNoSlotAtAShardThatWouldNotSaySo` (`verify/e2e/shards`).

**Cost.** Such a repair needs the shards to be upgraded first, or the command of their own release.
