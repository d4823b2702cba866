# sql-330. In MariaDB, a failed `INSERT` undid the earlier ones of a bulk load

Found by a tester of the Go client, on real processes.

**How it showed.** A joined handler turned off `unique_checks` and `foreign_key_checks`, ran five `INSERT`s into an empty table, and skipped one that failed. It was told of eight rows, and two committed.

**Cause.** With both off, InnoDB loads an empty table in bulk, and an error in a later `INSERT` of the same transaction empties it again. Alone, each statement would have committed by then.

**Fix.** The store's connections begin with `unique_checks` on, whatever the data source name or the server says. `checkBulk` (`store/mysql/admit.go`) refuses a step, a joined statement or a routine of theirs that may turn it off.
A savepoint before each statement would end the bulk mode too, but it would replace `ROW_COUNT()`, and not reach into a routine.

**Test.** `TestAFailedStatementDoesNotUndoABulkLoad` (`store/mysql`).

**Cost.** Such code must drop that setting, and loads an empty table more slowly.

**Attacked** by a tester. Four other ways to turn the setting off were refused, and reading it or setting it on still work.
