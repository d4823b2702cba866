# sql-171. In PostgreSQL, a clock that went back let a cancelled part be held

**How it showed.** In an attack on [sql-119](sql-119-new-code-swallows-a-time-out.md)'s fix. A queued statement caught the store's cancel, the server's clock went back, and the part was held without its write. That breaks O9.

**Cause.** The gate before `PREPARE TRANSACTION` went by the time that the round trip had taken.

**Fix.** Before it cancels, the watcher takes an advisory lock that the gate tests (`store/postgres/lockwait.go`). The test of the time stays, since that lock goes with the watcher's connection.
A routine can get past both only if the clock jumps in the same round trip as the watcher fails. That remainder is in [sql-174](sql-174-a-clock-hides-a-time-out.md).

**Test.** `TestNothingIsHeldAfterACaughtCancelThoughTheClockGoesBack` (`store/postgres`).

**Cost.** Each part takes and frees an advisory lock. The watcher keeps those of its last victims until its next cancel.
