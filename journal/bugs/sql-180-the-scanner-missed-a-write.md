# sql-180. In MariaDB, the store misread SQL that the server accepts

**How it showed.** A write to another database's MyISAM table was not refused, and survived an abort. No migration was needed. Every other check of a statement uses the same scanner.

**Cause.** The scanner took the line after an empty `--` comment for part of it. It did not know a vertical tab as a space, a name that begins with `$`, or the square brackets of `sql_mode = MSSQL`. The store also missed a procedure that is called by its bare name with `sql_mode = ORACLE`, or with other accents than it was made with.

**Fix.** It reads all of those (`store/internal/sqlwork/tokens.go`, and `isBareCall` and `mayDifferInAccents` in `store/mysql/reach.go`).

**Test.** Six new cases of `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`).

**Cost.** A call of a name that no routine has is taken to reach those that differ from it only in letters beyond ASCII.

**Attacked** by somebody else, who found [sql-210](sql-210-an-update-after-set-statement.md) and [sql-211](sql-211-the-scanner-and-the-servers-differed.md).
