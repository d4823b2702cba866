# sql-280. In MariaDB, some routines got a wrong ROW_COUNT() for the statement before them

**How it showed.** Beside a plain server, which gave 3, a routine got -1 or 1. It asked after leaving a `REPEAT` early, in a text of `EXECUTE`, as a table's second trigger, as a package's second routine, or with `SQL%ROWCOUNT`. A text of `EXECUTE` also got 0 for `@@warning_count`.

**Cause.** The store took an earlier write in the text to have replaced the result, and so replaced it with its own queries. But it joins those texts, triggers and routines into one, and it did not see `UNTIL` as the end of a block. It did not know Oracle's spelling.

**Fix.** A write counts only until the outermost block ends, or a `REPEAT` that may skip it (`mayBeAskedFor`, in `store/mysql/results.go`). `SQL%ROWCOUNT` is treated like `ROW_COUNT()`.

**Attacked** by somebody else, who compared 57 routines, triggers and direct statements with a plain server. There was no panic, and `SQL%ROWCOUNT` sent directly gave no wrong count, but see [sql-310](sql-310-one-texts-write-counted-for-the-next.md) and [sql-311](sql-311-oracle-code-is-refused-its-own-count.md).

**Test.** `TestCodeThatHasNotYetWrittenSeesTheLastRowCount` (`store/mysql`).

**Cost.** More code takes its locks on another connection, or is refused if it also swallows errors: that which asks in a text of `EXECUTE`, straight after a `REPEAT`, or with `sql_mode = ORACLE` straight after an `END`.
