# sql-243. In PostgreSQL, an advisory lock was dropped beside another transaction

**How it showed.** A joined call ran `SELECT pg_advisory_xact_lock(…)` on its pool while it had a database transaction open. The query succeeded, and the lock was gone at once, where it should last until the outcome.

**Cause.** As [sql-213](sql-213-a-logical-message-was-dropped.md): such a query is rolled back, and the server does not refuse that function where only reads are allowed.

**Fix.** It waits for the open transaction, as `FOR UPDATE` does (`unrefused`, in `store/postgres/swallow.go`). So do the functions that make or drop a replication origin or import collations.
They were found by calling 220 of the server's volatile functions in a read-only transaction, and looking for a write or a lock. About half accepted the arguments that they were given.

**Test.** New cases of `TestALargeObjectOrANotificationIsNotDroppedBesideAnotherTransaction` (`store/postgres`). `TestAnAdvisoryLockIsNotDroppedBesideAnotherTransaction` has a routine and a view too.

**Cost.** Code that takes such a lock beside its own open transaction waits for itself, and fails. It should take the lock in that transaction.

**Attacked** by somebody else, on reading. Nothing was found.
