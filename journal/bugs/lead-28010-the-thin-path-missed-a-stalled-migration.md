# lead-28010. PostgreSQL's thin path missed a migration that stalled in its commit

**Fixed.** The search of suspected wrong answers at `aeb32630` found it, by stopping the migration's server process with `gdb`. [The design](../postgres-thin-path.md) had named the moment, and left it open.

**How it showed.** A trigger set a tenant for its session, and a migration took that out. While the migration stalled, a quarter of other tenants' rows were written as the first one's.

**Cause.** The server shows a commit before it tells other sessions to drop their cached code. A reading of the catalog saw the harmless routine while a session still ran the old one, so the part counted as plain and its session was not reset.

**Fix.** A transaction keeps the lock on its own id until it has told the sessions. So after a reading, the store looks for committed transactions that still have that lock. If one outlasts two looks, the reading spares no check, and another follows (`sessionsAreTold`, in `store/postgres/caches.go`).
To keep the earlier reading's effects as well would miss code that came and went between two readings, or that went before the first.

**Test.** `TestNoSettingReachesTheNextPartWhileAMigrationStallsInItsCommit` (`store/postgres`). It needs `gdb`.

**Cost.** One or two reads of `pg_locks` for each reading that a new session or a migration calls for. A booking costs no more.
