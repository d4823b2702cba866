# sql-133. In PostgreSQL, a function's `TRUNCATE` was dropped beside another transaction

**How it showed.** Beside the handler's own open transaction, a `SELECT` of a function that truncates a table and catches every error succeeded, and did nothing.

**Cause.** The fix of [sql-110](sql-110-a-functions-write-was-dropped.md) knew only the statements that change rows.

**Fix.** `TRUNCATE`, changes of schema, `nextval` and `setval` count too (`findWrite`, in `store/postgres/swallow.go`).

**Test.** `TestATruncateIsNotDroppedBesideAnotherTransaction` (`store/postgres`).

**Attacked** by somebody else. That found [sql-166](sql-166-a-locking-read-failed-unseen.md).
