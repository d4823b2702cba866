# sql-113. MariaDB's other refusals could still be swallowed, and MySQL's all could

**How it showed.** After [sql-100](sql-100-a-refused-rollback-was-swallowed.md), a procedure that ignores errors still committed without its `CREATE USER`, `CREATE DATABASE` or `CREATE SEQUENCE`, or despite its `XA ROLLBACK`.
On MySQL, neither that fix nor [sql-101](sql-101-a-lock-time-out-was-swallowed.md)'s did anything.

**Cause.** Too few kinds of statement were counted, and both fixes used what only MariaDB has.

**Fix.** More are counted, and code that has `XA START` is refused (`store/mysql/guard.go`). On MySQL, a statement that reaches code which may swallow such an error is refused, and so is the vote of a handler that ignored one.

**Tests.** `TestARoutineCannotKeepHalfOfAChangeBySwallowingItsRefusedRollback` and `TestOnMySQLNothingMaySwallowAnError` (`store/mysql`). The second runs on a MariaDB that gives MySQL's version, so MySQL itself is still untried.

**Cost.** On MySQL, a routine's handler of `SQLEXCEPTION` must end with a plain `RESIGNAL`.
