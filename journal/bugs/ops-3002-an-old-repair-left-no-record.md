# ops-3002. A repair deleted the only copy of slots that an earlier release had emptied

**Fixed.** The search of the operator's tools found it.

**How it showed.** A move's target was restored and repaired under `9d016a19`. After the upgrade the first shard was restored from before the move, and the repair deleted 19 of its 40 rows as stale.

**Cause.** A bit in a slot's generation says that it has been emptied, and that release never set it.

**Fix.** A slot's first move now gives it generation 65,536. The rows of a slot with a lower one are never taken to be stale.

**Test.** `TestARepairKeepsTheFirstShardsBackupOfASlotThatAnEarlierReleaseMoved` (`verify/e2e/shards`).

**Cost.** A first shard that is restored across a move of `9d016a19` needs `--discard`.
