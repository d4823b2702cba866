# sql-3102. The outbox published an event that a stopped standby had only received

**Fixed.** The attack on the fix of [sql-8](sql-8-held-parts-stop-a-standby.md) found it. A local transaction's event was published, and after a failover its order did not exist.

**Cause.** In MariaDB and MySQL the relay waited only for the standby's acknowledgement.

**Fix.** The relay has only the application's pool, so it takes the store's word. The store records on the primary the last [ticket that it has found applied](../a-standby-counts-once-it-has-applied.md). The relay draws a ticket after it has read its events, and waits until that record covers it.
In a database that no store has served with a standby, it still waits only for the acknowledgement.

**Test.** `TestNoEventIsPublishedThatTheStandbyHasNotApplied` (`verify/e2e/outbox`).

**Cost.** With a standby, each batch waits for two of the store's writes, which on an idle service is up to a second. Nothing is published while the service is down.
