# sql-310. In MariaDB, one trigger's write hid the next one's ROW_COUNT()

Found by a reviewer who attacked the fix of [sql-280](sql-280-a-write-that-had-not-run-hid-a-question.md).

**How it showed.** Beside a plain server, which gave 3, a table's second trigger got -1. The first was a bare `INSERT`, and the second had `THEN IF(…)` in a `CASE` expression. So did a text of `EXECUTE` with an `END` in it, after a skipped text that writes.

**Cause.** The store joins such texts into one. Where it could not match their blocks, the fix of [sql-280](sql-280-a-write-that-had-not-run-hid-a-question.md) let a write count until the next `END`, even one of another text.

**Fix.** An empty statement marks where each text begins, and `mayBeAskedFor` (`store/mysql/results.go`) forgets all there.

**Tests.** Two new cases of `TestCodeThatHasNotYetWrittenSeesTheLastRowCount` (`store/mysql`).

**Cost.** Such code takes its locks on another connection, or is refused if it also swallows errors.

**Attacked** by a tester, who compared about 950 routines and triggers with a plain server. No write counted for another text, but they found sql-334.
