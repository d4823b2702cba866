# shard-2104. A table that is declared after the split has no guard

**Fixed.** The attempt to break [the checked moves](../checked-moves.md) found it.

**How it showed.** A handler wrote another shard's row in a new table, and committed.

**Cause.** The guard was added once in each tenure.

**Fix.** A shard looks every two seconds. A table is unguarded for that long.

**Test.** `TestATableThatLosesItsGuardSoonHasItBack` (`verify/e2e/shards`).
