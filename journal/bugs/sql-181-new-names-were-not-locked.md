# sql-181. In MariaDB, some new names were not locked

**How it showed.** A migration made a table or a function as a statement that named it was on its way, and the write survived an abort, as in [sql-19](sql-19-tables-without-transactions.md).

**Cause.** `tableNames` ended a list of tables at a quoted name such as `` `order` ``, or at an index hint `FOR ORDER BY`. It missed a name after `{OJ` or an escaped line end. Nobody locked the names in a procedure's `EXECUTE IMMEDIATE`. A function with a keyword's name, such as `status`, was taken for the server's own.

**Fix.** All of those are locked (`store/mysql/names.go`).

**Test.** Seven new cases of `TestAnAbortUndoesAWriteThroughANameThatIsHardToLock` (`store/mysql`).

**Cost.** A round trip, once in a transaction, for each less usual keyword that comes before a parenthesis.

**Attacked** by somebody else, who found [sql-210](sql-210-an-update-after-set-statement.md).
