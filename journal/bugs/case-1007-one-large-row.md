# case-1007. One large row makes `shard add` try for ever

**Fixed.** The search by use cases found it.

**How it showed.** With a row of 9 MB the command closed the same slot again and again, and named nothing.

**Cause.** A transaction's steps carry 8 MiB at most, and the command took that failure for one that passes.

**Fix.** The source declines with the row's key and size, so the command reopens the slot and stops. A smaller row that a slow link cannot carry within a lease is still tried again.

**Test.** `TestAMoveStopsAndNamesARowThatIsTooLarge` (`verify/e2e/shards`).

**Cost.** A slot with a row above 7.75 MiB cannot move.
