# check-22. In PostgreSQL, maintenance of two of the store's tables can keep a dead replica's parts held

**Open.** It breaks T12 and P4. Nothing is lost.

**How it showed.** In the audit's `joined-schema` (seed 3646808143), every table was given `VACUUM FULL` at once, and a replica was killed. Its parts stayed held for 33 s, until the audit cancelled the maintenance. The other replica had learned their outcomes after two seconds.

**Cause.** It is a sibling of [sql-16](sql-16-maintenance-and-a-held-part.md). Maintenance of `keelwright_fence` waits for a held part. An inspection reads `keelwright_register`, keeps that lock, and waits behind it for the fence. So maintenance of the register waits too.
Each `Recover` then calls `findHeld`, which needs the register, and waits with one of the connections for outcomes. Once they are all taken, `Commit` gets none with which to end the part.

**Test.** `TestAPartIsFinishedWhileOthersWaitForMaintenanceToo` (`store/postgres`), whose second case is expected to fail.

**Left to try.** Have every inspection lock the fence and the floor before it touches the register. Maintenance of the register then waits for nobody, and `Recover` can go on as well. It has not been attempted.
