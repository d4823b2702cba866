# sql-225. In the reservation store, a routine could catch the batch's time limit

**How it showed.** A trigger with a handler for `query_canceled` waited for a locked row until the batch's second was up. It caught that, and the part committed without the trigger's write.

**Cause.** The limit was taken to end the batch, since `OTHERS` does not catch it.

**Fix.** A batch that has applied or reserved anything fails if its limit has passed, or if the clock has gone back to before its start (`store/postgres/reserve/batch.sql`). What a smaller jump can still hide is in [sql-174](sql-174-a-clock-hides-a-time-out.md).

**Test.** `TestNoWriteIsLostToCodeThatCatchesTheTimeLimit` (`store/postgres/reserve`).

**Cost.** A batch during which the clock jumps may fail, as one that ran out of time does.

**Attacked** by somebody else, who found [sql-271](sql-271-a-cancel-at-close-was-caught.md).
