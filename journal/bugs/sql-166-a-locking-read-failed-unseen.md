# sql-166. In PostgreSQL, a function's `FOR UPDATE` failed unseen beside another transaction

**How it showed.** Beside the handler's own open transaction, a function read a balance of 7 `FOR UPDATE`, and gave 0, which was its answer to any error.

**Cause.** Only reads are allowed there, and the server counts a lock on a row as a write. The fix of [sql-133](sql-133-a-truncate-was-dropped.md) did not.

**Fix.** It does (`findWrite`, in `store/postgres/swallow.go`), so the query waits for the open transaction, and fails with an error after a second.

**Test.** `TestALockingReadDoesNotFailUnseenBesideAnotherTransaction` (`store/postgres`).

**Attacked** by somebody else, with writes that no routine's text shows and writes that the server allows there. That found [sql-190](sql-190-a-large-object-was-dropped.md) and [sql-191](sql-191-a-write-in-a-view-failed-unseen.md).
