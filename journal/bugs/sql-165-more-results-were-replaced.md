# sql-165. In MariaDB, the store's own queries still showed in FOUND_ROWS() and the errors

**How it showed.** Random sequences of 54 statements were compared with a plain session. After a plain `SELECT` and then a procedure or an `UPDATE` with a subquery, `FOUND_ROWS()` gave 1.
After `SQL_CALC_FOUND_ROWS`, a `SET` that called a function had the store's error 1054 in `SHOW ERRORS`.

**Cause.** The fix of [sql-123](sql-123-the-stores-question-replaced-a-result.md) took any `CALL` or subquery to have a count of its own. And when it asks on another connection, nothing clears the error with which the store takes a lock.

**Fix.** Only a query of the statement's or a routine's own counts, so the first is refused as after any write. The store clears its error (`store/mysql/results.go`).

**Test.** `TestAHandlerGetsTheResultsThatASessionWould` (`store/mysql`).

**Cost.** One more round trip when a transaction that has used `SQL_CALC_FOUND_ROWS` first reaches a table or a function.

Two differences remained, and are fixed as [sql-193](sql-193-older-results-were-replaced.md).

**Tried.** To clear the error with a `SET` from a subquery. That replaces `FOUND_ROWS()`.

**Attacked** by somebody else, by reading only. No fault was found.
