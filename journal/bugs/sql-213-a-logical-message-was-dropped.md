# sql-213. In PostgreSQL, a message for logical decoding was dropped beside another transaction

**How it showed.** As [sql-190](sql-190-a-large-object-was-dropped.md), with `pg_logical_emit_message`, or with a function called as `(x).lo_create`. The query succeeded, and was then rolled back.

**Cause.** The store's list lacked that function, and it looked only for a name before a parenthesis.

**Fix.** Both wait for the open transaction (`unrefused`, in `store/postgres/swallow.go`).

**Test.** `TestALargeObjectOrANotificationIsNotDroppedBesideAnotherTransaction` (`store/postgres`).

**Cost.** None.

**Attacked** by somebody else, who found [sql-243](sql-243-an-advisory-lock-was-dropped.md).
