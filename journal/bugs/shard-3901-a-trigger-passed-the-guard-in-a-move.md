# shard-3901. A trigger that a move set off could write another shard's row

**Fixed.** The guard was never released without this.

**Found by** a reading of the shards' fixes, and then by the test below.

**How it showed.** In PostgreSQL, the application's trigger kept a total in a row of another slot. Each row that a move copied added to that total at the new shard, which does not serve it.

**Cause.** The guard skipped every write in a move's work, and not only those of the functions that copy and delete.

**Fix.** It skips none that a trigger makes. The move then stops with the guard's error, and nothing has changed.

**Test.** `TestATriggerThatAMoveSetsOffWritesNoRowOfAnotherShard` (`verify/e2e/shards`).

**Cost.** Each row that a move deletes by a cascade now goes through the guard. That has not been measured.
