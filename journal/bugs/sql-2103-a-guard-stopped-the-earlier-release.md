# sql-2103. A new guard made replicas of `9d016a19` refuse a table with a deferrable key

**Fixed.** The fix of [sql-1012](sql-1012-an-abort-deleted-committed-rows.md) caused it, and it was never released.

**Found by** the search that tried to break the SQL stores' fixes.

**Cause.** That release refuses a table with any deferred trigger but one named `keelwright_guard`.

**Fix.** Each such table has one deferred trigger of that name, which runs the checks of all its guards. The exception is [a service with another role and schema](sql-2204-a-second-services-deferred-key-had-no-guard.md).

**Test.** `TestOneDeferredTriggerGuardsAllOfATablesKeys` (`store/postgres/reserve`).

**Cost.** If two tables both have it, it must be dropped from one before that becomes a partition of the other.
