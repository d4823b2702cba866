# sql-271. In the reservation store, a routine could catch the cancel that Close set off

**How it showed.** In an attack on [sql-225](sql-225-a-batchs-time-limit-was-caught.md)'s fix. The store was closed while a trigger with a handler for `query_canceled` waited for a locked row. The part committed without the trigger's write. That breaks O9.

**Cause.** The driver cancels a statement whose context ends or whose connection breaks. The batch was still within its time, so it went on to commit.

**Fix.** A batch's connection sends no cancel until the batch's time is up (`store/postgres/reserve/session.go`). The row-lock store needs nothing, since it prepares in a later round trip.

**Test.** `TestNoWriteIsLostToCodeThatCatchesACancelAsTheStoreCloses` (`store/postgres/reserve`).

**Cost.** After `Close`, the server runs the last batch to its end or its limit, as it does after a crash.

**Attacked** by somebody else, with a late batch. That gave [sql-291](sql-291-a-late-batch-caught-a-cancel.md), and now no cancel is sent at all. `Close` returns at once though the server is silent or gone, or a batch is blocked.
