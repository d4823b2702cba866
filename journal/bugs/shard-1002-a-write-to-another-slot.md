# shard-1002. A move loses a write to another slot's row

**Fixed.** The outside search of the shards found it.

**How it showed.** A handler that was called for one customer also credited a second. Some credits were in no shard after the move, and the row was in two.

**Cause.** The fence shared only the slot that the caller named, and the deletion took whatever the slots had by then.

**Fix.** The store puts triggers on the declared tables, which share each written row's slot. So such a write is kept and moved, or it is refused. No slot moves without them, and changed rows are not deleted. The script was rerun with its table declared.

**Test.** `TestAWriteToAnotherSlotsRowIsKeptOrRefused`, `TestAShardDeletesOnlyWhatItHasCopied`, `TestNoSlotMovesWithoutAGuard` (`verify/e2e/shards`).

**Cost.** Once a slot has moved, each written row costs a locked read of its slot's record. That has not been timed.
