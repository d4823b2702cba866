# sql-46. The store misread some SQL, and let a write to a MyISAM table through

**How it showed.** An abort left a write behind ([sql-19](sql-19-tables-without-transactions.md)), although its text was in plain view.

**Cause.** The scanner did not read `\n` in a string that is executed, or a doubled quote in a name. It took a comment for a newer server as code, and a quoted `set` as the keyword.

**Fix.** It reads those escapes and quotes, and judges a statement both with and without such comments (`store/internal/sqlwork/tokens.go`). A `set` in the place of a name is taken for one.

**Test.** The cases "escaped", "quoted quote", "quoted word" and "newer servers" of `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`).

**Cost.** None. The scanner is still not the server's parser.
