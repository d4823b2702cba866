# sql-160. In MariaDB, a statement that met a lock committed wrong values

**How it showed.** A step inserted order 1, and then two items with `LAST_INSERT_ID()` as their order. The second item's product was locked for a moment. Both items committed with order 104, which was the id of an item that had been rolled back.
In the same way `@place := @place + 1` counted on from the first attempt, also in a function, and `ROW_COUNT()` gave -1. Joined calls share that code.

**Cause.** To wait for less than a second, the store repeats a statement that has met a lock. The server undoes the first attempt's rows, but not what it did to the session.

**Fix.** A statement is not repeated if it, or any code that it reaches, assigns a user variable or reads the result of an earlier statement (`findLeftover`, in `store/mysql/wait.go`).

**Test.** `TestAStatementThatMeetsALockDoesNotBuildOnItsFirstAttempt` (`store/mysql`).

**Cost.** Such a statement meets its conflict at once, and not after 50 ms. `Run` then tries again.

**Attacked** by somebody else, by reading only. The scanner split a variable such as `@$a`, which [sql-180](sql-180-the-scanner-missed-a-write.md) has put right.
