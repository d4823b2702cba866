# sql-261. In MariaDB, a variable's name or a handler hid a write that no abort undoes

**How it showed.** A write to a MyISAM table survived an abort ([sql-19](sql-19-tables-without-transactions.md)) if `@1e1set` came among the tables of its `UPDATE`, or after a handler whose body was `SET @a = 1, NAMES gbk`.

**Cause.** The scanner took that name for a number and the word `SET`. And `checkReading` did not know that a handler's body begins a statement.

**Fix.** A user's variable is one token (`store/internal/sqlwork/tokens.go`), and `checkReading` uses `mayBeginStatement`.

**Attacked** by somebody else, by reading only: `@@` names, a variable with a dot and one named like a keyword showed no fault.

**Tests.** New cases of `TestAnAbortUndoesAWriteToAnotherDatabase` and `TestAnAbortUndoesAWriteAfterAChangeToTheSession` (`store/mysql`).

**Cost.** None.
