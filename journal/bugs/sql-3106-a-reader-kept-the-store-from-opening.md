# sql-3106. After a partition was added, a long reader kept the store from opening

**Fixed.** The fix of [limit-8](limit-8-a-migration-strands-an-abort.md) caused it, and it was never released.

**Found by** the search that tried to break that fix.

**How it showed.** A plain restart during a report failed with a lock time-out.

**Cause.** `Open` gave the new partition its check, which takes an exclusive lock.

**Fix.** If it cannot, it logs that and goes on. Only `Migrate` insists.

**Test.** `TestAStoreOpensAndFinishesItsPartsThoughAGuardAwaitsMigrate` (`store/postgres/reserve`).

**Cost.** A table with no such check can have its types changed under a held part, whose abort then waits for an operator.
