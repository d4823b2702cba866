# sql-240. In MariaDB, more spellings hid a write that no abort undoes

**How it showed.** Random statements and procedures were given to both the store's check and a real server. Some that passed wrote to a table without transactions ([sql-19](sql-19-tables-without-transactions.md)).

**Cause.** The store misread these:

- A table written `.name`, after a comma, a parenthesis, `JOIN` or `USING`.
- The text of an `EXECUTE IMMEDIATE` or a `PREPARE`, which it joined to any earlier string of the statement, as in `IF a = '#' THEN …`. It skipped that text after a name such as `raise`.
- A quoted `set` or `where` among the tables of an `UPDATE` or a `DELETE`.
- With `sql_mode = ORACLE`, a procedure's bare name as the body of a handler.
- A routine that the server shows otherwise than it runs: one with a no-break space of latin1, or with a backslash at the end of a line in a string.

**Fix.** Each such text is scanned by itself, and the scanner marks those two names as quoted (`store/internal/sqlwork/tokens.go`). The rest is in `mayPrecedeTable`, `isBareCall` and `otherReading` (`store/mysql`).
After that, about 210,000 statements and 13,000 procedures in ten settings of mode and character set showed no difference. They came from some fifty forms, so others may remain. One more hit was no misreading: run again on a fresh connection it fails, and it writes only if an earlier `PREPARE` is left there ([sql-262](sql-262-a-prepare-outlived-its-transaction.md)).

**Attacked** by somebody else, who found [sql-261](sql-261-a-variable-or-a-handler-hid-a-write.md). Columns named `set`, `where` and `use`, and routines with a question mark, were not refused.

**Tests.** New cases of `TestAnAbortUndoesAWriteToAnotherDatabase` and `TestAnAbortUndoesAWriteThroughANameThatIsHardToLock` (`store/mysql`).

**Cost.** A routine with a question mark is scanned twice.
