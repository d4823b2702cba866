# sql-211. The scanner and the servers still read some SQL differently

**How it showed.** Random spellings were given to both the store's check and a real server. In MariaDB a write to a MyISAM table survived an abort, and in PostgreSQL a setting or a lock for the session was not refused.

**Cause.** In MariaDB the scanner misread `2*/* … */`, `/*m!`, comments for several versions or within one another, a word straight after a number, most escapes in the text of an `EXECUTE`, and character sets other than UTF-8. In PostgreSQL it misread tags such as `$é$` and `$A$`, a string that goes on in the next line, the escapes in a `DO` block, and `U&`.

**Fix.** It keeps the case of the text until it has cut it up, and decodes every escape. What it cannot be sure of is refused (`Ambiguous`, in `store/internal/sqlwork/tokens.go`). After that, about 130,000 random statements in six settings of MariaDB showed no difference, and nor did six seconds of them in PostgreSQL. They came from some forty forms, so other differences may remain.

**Tests.** New cases of `TestAnAbortUndoesAWriteToAnotherDatabase` (`store/mysql`), and `TestAJoinedCallHidesNoSettingBehindARareSpelling` (`store/postgres`).

**Cost.** MariaDB's store refuses comments for two versions in one statement. Where the text or the connection is not in UTF-8, it refuses a name beyond ASCII, and a backslash that follows such a character in a string. PostgreSQL's refuses `U&` before a name or a block, and scans each statement that has a backslash.

**Attacked** by somebody else with other random statements, who found [sql-240](sql-240-more-sql-was-misread.md), [sql-241](sql-241-a-change-to-the-session-hid-a-write.md) and [sql-242](sql-242-a-condition-hid-built-sql.md). Comments, quotes and numbers in a statement showed no difference.
