# shard-1003. A restored SQL shard takes outside writes, and the repair deletes them

**Fixed.** The outside search of the shards found it.

**How it showed.** A plain request wrote another shard's customer at a restored shard, and was answered 200.

**Cause.** The doubt was only in the process's memory, so the record still said that the slot was open.

**Fix.** The process writes the phase `Doubted` and adds its guard before it says that it is ready. Nothing can refuse a write that comes earlier, so the repair keeps a restored SQL shard's rows until it is given `--discard`.

**Test.** `TestAReplacedSQLShardTakesNoWriteUntilItIsRepaired` (`verify/e2e/shards`).

**Cost.** An operator has one more step after a restore across a move. `9d016a19` refuses a store whose records have the new phase.
