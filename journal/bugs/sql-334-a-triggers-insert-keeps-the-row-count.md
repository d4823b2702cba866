# sql-334. In MariaDB, a trigger got another `ROW_COUNT()` after its own `INSERT`

Found by a tester who attacked the fix of [sql-310](sql-310-one-texts-write-counted-for-the-next.md).

**How it showed.** A trigger ran `INSERT … VALUES` and then asked for `ROW_COUNT()`. A plain server gave 3, and the store gave -1.

**Cause.** Inside a trigger, and in what it calls, such an insert leaves the count of the application's last statement. The store took every insert to replace that, and so ran its own queries first.

**Fix.** There, `mayBeAskedFor` (`store/mysql/results.go`) counts only an insert whose rows come from a query.

**Tests.** Two new cases of `TestCodeThatHasNotYetWrittenSeesTheLastRowCount` (`store/mysql`).

**Cost.** Such a trigger takes its locks on another connection, and its statement does not wait for a row. It is refused if it also swallows errors.

**Attacked** by a tester. A trigger's `ROW_COUNT()` after its own insert matched a plain server, in the one case tried.
