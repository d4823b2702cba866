# core-2201. A shard that was refused on an empty volume answered as the whole service

**Fixed.** The attempt to break the fix of [shard-1012](shard-1012-a-refused-split.md) found it. That fix had caused it.

**How it showed.** An embedded shard started without its volume, and was refused. Until its program ended, `Count` gave 0 for a customer who owed 100, and `Update` confirmed a change that the real shard never had.

**Cause.** A store that had no slots was taken to have been whole, so the refusal took away its fence with its slots' records.

**Fix.** Only the records go. An open store that has been started as a shard answers for that service only once it has been admitted, whether or not it has records. To spare only empty stores and later shards would have missed a backup from before the split.

**Test.** `TestAShardThatIsRefusedOnAnEmptyVolumeTakesNoUpdateAndGivesNoRow` (`verify/e2e/shards`).

**Cost.** After a refused split, a program must open the store again to use it as a whole.
