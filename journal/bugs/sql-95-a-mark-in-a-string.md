# sql-95. The mark `keelwright:trusted` counted inside a string

**How it showed.** `EXECUTE IMMEDIATE CONCAT(…, '/* keelwright:trusted */')` wrote to a MyISAM table, and an abort left the write behind ([sql-19](sql-19-tables-without-transactions.md)). PostgreSQL's joined calls ran unreadable SQL in the same way. A string may hold anybody's data.

**Cause.** Both stores searched the whole text for the mark.

**Fix.** It counts only in a comment, as the guide says (`Syntax.Trusts`, in `store/internal/sqlwork/tokens.go`).

**Tests.** The case "mark in a string" of `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`), and its like in `TestAJoinedCallRunsBuiltSQLOnlyIfTheStoreCanReadIt` (`store/postgres`). `TestBuiltSQLRunsIfItIsALiteralOrACommentVouchesForIt` is the control.

**Cost.** None. The store cannot find the comments of a language such as PL/Python, so there the mark counts anywhere in the routine's own source.
