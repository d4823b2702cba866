# shard-1008. A repair deletes the rows of a disk that comes back after a later move

**Fixed.** The outside search of the shards found it.

**How it showed.** A lost store returned after its slots had gone to a third shard. Its rows were the only copy, and were deleted.

**Cause.** A restore takes generations back, so their numbers do not show whose rows came from whose.

**Fix.** A repair deletes only rows that it can show to be stale, and stops for any others; see [the design](../checked-moves.md).

**Test.** `TestARepairKeepsTheRowsOfADiskThatComesBackAfterALaterMove`, `TestOnlyARestoreLosesARowAndNoSlotHasTwoOwners` (`verify/e2e/shards`).

**Cost.** Some repairs ask for `--discard` though the rows are stale.
