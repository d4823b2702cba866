# shard-2102. A repair deletes the first shard's backup of a slot that was emptied

**Fixed.** The attempt to break [the checked moves](../checked-moves.md) found it.

**How it showed.** The owner was restored and repaired first. The first shard's backup then had the only copy, and the next repair deleted it.

**Cause.** Its rows counted as stale whenever another shard owned the slot.

**Fix.** An emptied slot keeps a bit in its generation through every later move.

**Test.** `TestARepairKeepsTheFirstShardsBackupOfASlotThatWasEmptied` (`verify/e2e/shards`).
