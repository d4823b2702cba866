# sql-3304. A relay whose user cannot see `keelwright_flush` publishes what the standby has not applied

**Fixed.** It remained of [sql-3102](sql-3102-the-outbox-counted-a-stopped-standby.md), and the check of that fix found it.

**How it showed.** In MariaDB the relay's user had `PROCESS`, and rights to the outbox's two tables only. With the standby stopped, it published a local transaction's event and logged nothing. After a failover the order did not exist. With `SELECT` on `keelwright_flush` it waited.

**Cause.** `awaitApplied` looked for that table in `information_schema.tables`, which hides one that the user has no right to. It took that for a database with no store.

**Fix.** The relay reads the table itself, and goes without it only if the server says that it does not exist. The server never says that to a user with no right to it, and the relay then publishes nothing and logs the grant.

**Test.** `TestARelayWithItsOwnUserPublishesNothingThatTheStandbyHasNotApplied` (`verify/e2e/outbox`).

**Cost.** With a semi-synchronous standby, such a user needs that grant even if the database has no store.
