# sql-102. A read beside the handler's own transaction was refused

**How it showed.** A handler met a duplicate key, and read the existing row from the pool before its deferred `Rollback`. In PostgreSQL that read failed.
In both databases, a query that began with a `/* */` comment, a bracket or `WITH` waited a second for the handler's own transaction, and failed. The guide says that a `SELECT` does not wait.

**Cause.** The read shares the session, in which a failed transaction refuses every statement. And only a text that began with `SELECT` counted as a query.

**Fix.** The failed transaction is rolled back for the read, and then failed again (`readBeside`, in `store/internal/sqlwork/savepoint.go`). If it has savepoints of its own it may yet recover, so there the read still fails, with an error. `isSelect` knows the other forms.

**Test.** `TestJoinedStatements/a_handler_that_meets_a_duplicate_reads_the_row_before_its_deferred_rollback` (both stores).

**Cost.** Such a read takes two more round trips, and leaves two errors in the server's log.
