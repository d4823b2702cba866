# sql-65. A quoted variable passed for a literal

**How it showed.** An abort left a write to a MyISAM table behind ([sql-19](sql-19-tables-without-transactions.md)). With `ANSI_QUOTES`, `EXECUTE IMMEDIATE "v"` runs whatever the variable holds.

**Cause.** The store took anything in double quotes for a string, and so thought that it had read the statement.

**Fix.** One word in double quotes counts as SQL that is built as it runs (`checkBuilt`, in `store/mysql/reach.go`).

**Test.** The subtest "MyISAM, quoted variable" of `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`).

**Cost.** A statement of one word has to be in single quotes. A variable with a space in its name still passed, until [sql-96](sql-96-code-was-read-in-the-wrong-mode.md).
