# sql-161. In MariaDB, `DELETE IGNORE` swallowed the lock time-out

**How it showed.** A row's child was locked. `DELETE IGNORE` left the row alone and gave no error, and the part committed. In a database of its own it would have waited.

**Cause.** The server takes a cascade that times out for a row that may not be deleted. [sql-101](sql-101-a-lock-time-out-was-swallowed.md)'s fix knew only of handlers and `DO`.

**Fix.** Such a statement waits too (`skipsRows`, in `store/mysql/swallow.go`). About 70 other statements, with `IGNORE`, cascades, triggers, subqueries and cursors, all passed the error on.
`CHECKSUM TABLE` did not, and gives NULL, which is its way to say that it failed.

**Test.** `TestDeleteIgnoreDoesNotSkipARowWhoseChildIsLocked` (`store/mysql`).

**Cost.** `DELETE IGNORE` has sql-101's cost.

**Attacked** by somebody else. `INSERT IGNORE`, `UPDATE IGNORE` and `REPLACE` that met a lock through a foreign key each gave a conflict: run.
