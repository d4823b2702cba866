# sql-210. In MariaDB, an `UPDATE` after `SET STATEMENT` was not seen as a write

**How it showed.** `mysql.Patiently + "UPDATE other.counts …"` wrote to a MyISAM table, and the write survived an abort. Nor was the table locked against a migration. The same went for a table that was joined after `@set`, or after a name such as `` `where` `` or `` `;` ``.

**Cause.** The store took every `FOR UPDATE` for a locking read, and those names for the end of the list of tables.

**Fix.** It looks at what follows (`beginsUpdate` and `endsTables`, in `store/mysql/reach.go`). A quoted name no longer passes for a sign.

**Tests.** New cases of `TestAnAbortUndoesAWriteToAnotherDatabase` and `TestAnAbortUndoesAWriteThroughANameThatIsHardToLock` (`store/mysql`).

**Cost.** Such a statement now takes the round trips of any other write.
