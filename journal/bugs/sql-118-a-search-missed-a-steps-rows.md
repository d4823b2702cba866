# sql-118. A full-text search still missed some of its transaction's rows

**How it showed.** After [sql-105](sql-105-a-search-missed-its-own-rows.md), `MATCH … AGAINST` still missed a row that a step had written, or its own procedure. So did a search whose table came after a comma.

**Cause.** Only earlier joined statements were looked at, and only some ways to name a table.

**Fix.** These are refused too (`store/mysql/fulltext.go`). Within one `CALL`, a write counts only if it stands earlier in the same routine.

**Test.** `TestAFullTextSearchDoesNotMissWhatAStepOrItsOwnRoutineWrote` (`store/mysql`).

**Cost.** That of sql-105.
