# sql-210. In MariaDB, an `UPDATE` after `SET STATEMENT` was not seen as a write

**How it showed.** `mysql.Patiently + "UPDATE other.counts …"` wrote to a MyISAM table, and the write survived an abort. Nor was the table locked against a migration. The same went for a table that was joined after `@set`, or after a name such as `` `where` `` or `` `;` ``.

**Cause.** The store took every `FOR UPDATE` for a locking read, and those names for the end of the list of tables.

**Fix.** It looks at what follows (`beginsUpdate` and `endsTables`, in `store/mysql/reach.go`). A quoted name no longer passes for a sign.

**Tests.** New cases of `TestAnAbortUndoesAWriteToAnotherDatabase` and `TestAnAbortUndoesAWriteThroughANameThatIsHardToLock` (`store/mysql`).

**Cost.** Such a statement now takes the round trips of any other write.

**Attacked** by somebody else with random statements. None got through by way of `SET STATEMENT`, but a quoted `set` or `where` still could: [sql-240](sql-240-more-sql-was-misread.md).
`SET STATEMENT … FOR LOAD DATA` into a new table, by a user who may not lock that name, is refused as it should be, since the server opens the table as it prepares the statement.
