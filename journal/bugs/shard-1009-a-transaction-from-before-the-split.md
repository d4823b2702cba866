# shard-1009. A move loses a write whose database transaction began before the split

**Fixed.** The outside search of the shards found it.

**How it showed.** A batch job updated a row and stayed open. The move copied the old value, and deleted the new one.

**Cause.** Before the split there was no record for the job to lock.

**Fix.** Adding the guard's trigger waits for every earlier writer of the table, and no slot closes before that. The guard refuses a writer whose snapshot has no records.

**Test.** `TestAMoveWaitsForADatabaseTransactionFromBeforeTheSplit` (`verify/e2e/shards`).

**Cost.** Writers wait behind that change, for six seconds at most in each attempt.
