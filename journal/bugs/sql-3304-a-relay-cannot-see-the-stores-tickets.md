# sql-3304. A relay whose user cannot see `keelwright_flush` publishes what the standby has not applied

**Open.** It remains of [sql-3102](sql-3102-the-outbox-counted-a-stopped-standby.md), and the check of that fix found it.

**How it showed.** In MariaDB the relay's user had `PROCESS`, and rights to the outbox's two tables only. With the standby stopped, it published a local transaction's event and logged nothing. After a failover the order did not exist. With `SELECT` on `keelwright_flush` it waited.

**Cause.** `awaitApplied` looks for that table in `information_schema.tables`, which hides one that the user has no right to. It takes that for a database with no store.

**Test.** `TestARelayWithItsOwnUserPublishesNothingThatTheStandbyHasNotApplied` (`verify/e2e/outbox`) is marked as a known bug.
