# sql-190. In PostgreSQL, a large object or a notification was dropped beside another transaction

**How it showed.** Beside the handler's own open transaction, `SELECT lo_from_bytea(…)` and `SELECT pg_notify(…)` succeeded, and the transaction committed without them.

**Cause.** The store relies on the server to refuse a write there, and then rolls back to a savepoint. The server allows a notification, and PostgreSQL 15 allows changes to large objects.

**Fix.** A query that can reach either waits for the open transaction, as a write does (`unrefused`, in `store/postgres/swallow.go`).

**Test.** `TestALargeObjectOrANotificationIsNotDroppedBesideAnotherTransaction` (`store/postgres`).

**Cost.** Where some routine notifies, each query beside a transaction is scanned.

**Attacked** by somebody else, who found [sql-213](sql-213-a-logical-message-was-dropped.md).
