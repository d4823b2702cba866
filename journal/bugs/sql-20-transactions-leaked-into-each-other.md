# sql-20. What one of the application's transactions could not do alone, it could do joined

**How it showed.** Random SQL was run in a database of its own and in a Keelwright transaction, and the results differed with no error.

- A write in a `ReadOnly` transaction committed. So did one after MariaDB's `SET SESSION TRANSACTION READ ONLY`.
- In MariaDB, `ROLLBACK TO SAVEPOINT` reached a savepoint of an earlier transaction, and undid writes that had been committed since.
- A savepoint or a cursor worked outside any transaction, and a PostgreSQL cursor outlived its own.
- After PostgreSQL's `BEGIN` as a statement, writes were kept without a `COMMIT`. MariaDB's `SET autocommit = 0` is refused for the same reason.

**Cause.** The server sees one transaction, where the application sees several.

**Fix.** A commit releases the transaction's savepoints and closes its cursors. `ReadOnly` is enforced, by PostgreSQL itself, and for MariaDB by allowing only queries. The rest is refused (`store/internal/sqlwork/scope.go`, and each store's `admit.go`).

**Tests.** `TestJoinedSQLMeansWhatItDoesAlone` (both stores). Its flags `-programs` and `-first-program` run more.

**Cost.** In MariaDB each `Commit` takes a round trip, and a read-only transaction cannot `CALL` a procedure.
