# sql-311. In MariaDB, some code for sql_mode = ORACLE is refused its own SQL%ROWCOUNT

**Closed.** The store no longer asks the server anything between statements, so no count is lost, and the test passes. See [mariadb-checked-at-open.md](../mariadb-checked-at-open.md). The rest of this file describes the code and the tests at `28b0bb78`.

Found by a reviewer who attacked the fix of [sql-280](sql-280-a-write-that-had-not-run-hid-a-question.md).

**How it showed.** A procedure with `WHEN OTHERS` that is not its transaction's first statement is refused if it asks after a label. One that declares nothing (`AS BEGIN`) is also refused if it asks after `SELECT`, `EXECUTE IMMEDIATE` or `END IF`. A block that is sent directly and begins with `DECLARE` gets a syntax error if it has `WHEN OTHERS`, or asks before it writes. Nothing commits.

**Cause.** `opened` (`store/mysql/swallow.go`) does not know `AS BEGIN` or Oracle's `DECLARE`, and `mayBeAskedFor` does not see a write after `<<label>>`. Before [sql-280](sql-280-a-write-that-had-not-run-hid-a-question.md) the store overlooked `SQL%ROWCOUNT`, so these procedures ran, but others got a wrong count, which is worse.

**Tried.** No fix yet. One has to make the store trust more writes, so a mistake in it would give a wrong count. Declaring any variable gets such a procedure accepted, unless it has the label.

**Test.** `TestOracleCodeThatSwallowsErrorsMayAskForItsOwnCount` (`store/mysql`), expected to fail.
