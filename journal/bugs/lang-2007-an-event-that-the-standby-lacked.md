# lang-2007. The relay published events that the standby lacked

**Fixed.**

**Found by** the outside search of the libraries.

**How it showed.** Ordinary transactions added events while the link to MariaDB's standby was cut. The relay published them, and the failover then undid their transactions.

**Cause.** With `AFTER_COMMIT`, others can read a commit before the standby has it. In PostgreSQL they can if the commit did not wait.

**Fix.** Between reading a batch and sending it, the relay commits a write, and logs are copied in order. In PostgreSQL that write has `synchronous_commit = on`. In MariaDB and MySQL it counts only if replication has not fallen back, and in MariaDB only if no `KILL` came meanwhile.
If an operator cancels that very wait in PostgreSQL, the server says so only in a warning, which `database/sql` does not show. The first fix then sent the batch. Now the relay also asks `pg_stat_replication` whether enough standbys have it.

**Tests.** `TestNoEventIsPublishedBeforeTheStandbyHasIt` and `TestNoEventIsPublishedBecauseAWaitForTheStandbyWasCancelled` (`verify/e2e/outbox`).

**Cost.** One more flush for each batch, and in PostgreSQL one or two more queries. With a synchronous standby there, the role needs `pg_read_all_stats`. No event is published while the synchronous standby is away.
