# shard-2105. A large deletion outlasts its lease, and is tried for ever

**Fixed.** The attempt to break [the checked moves](../checked-moves.md) found it.

**How it showed.** A repair never deleted 320,000 leftover rows. No release had this.

**Cause.** The digests and the guard ran for each row, within one lease, and the batch never shrank.

**Fix.** The command halves a deletion that is too slow, and names a single slot that is. Rows are hashed only where they are compared, and in PostgreSQL a move skips the trigger.

**Test.** `TestLeftoversThatOutlastALeaseAreDeletedInSmallerBatches` (`verify/e2e/shards`).
