# sql-171. In PostgreSQL, a clock that went back let a cancelled part be held

**How it showed.** In an attack on [sql-119](sql-119-new-code-swallows-a-time-out.md)'s fix. A queued statement caught the store's cancel, the server's clock went back, and the part was held without its write. That breaks O9.

**Cause.** The gate before `PREPARE TRANSACTION` went by the time that the round trip had taken.

**Fix.** At first the watcher took an advisory lock that the gate tested. In an attack, a routine got past that when the watcher's connection failed too.
So there is no gate now, and `PREPARE TRANSACTION` has a round trip of its own ([sql-174](sql-174-a-clock-hides-a-time-out.md)).

**Test.** `TestNothingIsHeldAfterACaughtCancelThoughTheClockGoesBack` (`store/postgres`).

**Cost.** That of sql-174.
