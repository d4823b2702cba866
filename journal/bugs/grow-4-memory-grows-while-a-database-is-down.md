# grow-4. While its database was down, a service's memory grew with every booking that it was sent

**Fixed,** with [grow-3](grow-3-one-database-fails-every-service.md).

**How it showed.** At 300 bookings a second the process grew by about 150 MiB a minute, and peaked higher still when the database returned.

**Cause.** A `Prepare` that fails may have landed, so each aborted part waited in the process for an `Abort` that could not succeed.

**Fix.** The service is refused work once its store is known to be down, so only the parts of the first half second wait.

**Test.** `TestAFailingStoreCostsOnlyTheTransactionsThatNeedIt` (`verify/sim`) bounds the transactions that are let in, for a database that is down, one that cannot be written, and one that hangs.
