# sql-174. In PostgreSQL, a clock that goes back can hide a swallowed lock time-out

**Partly open.**

**How it showed.** In an attack on [sql-141](sql-141-a-reservations-code-came-and-went.md)'s fix. A trigger in the reservation store caught the time-out, the server's clock went back, and the part committed without the trigger's write. That breaks O9.

**Cause.** Only the time that a step took shows that it may have timed out.

**Fixed so far.** A step that seems to end before it began counts as slow (`store/postgres/reserve/batch.sql`).

**Still open.** A jump between the time-out and the end of the step, which lands within one time-out after the step's start.
The gate of the row-lock store has the same gap, but only in a round trip in which its watcher fails too ([sql-171](sql-171-a-clock-opened-the-gate.md)).

**Why.** SQL has no clock that cannot jump, and a batch commits in its one round trip, so the replica's clock comes too late.
To run every step with no time-out wherever some code catches errors would close it. Then one locked row would stop all batches in most databases with triggers. That has not been built.

**Test.** `TestNoLockTimeoutIsSwallowedThoughTheClockGoesBack` (`store/postgres/reserve`). Its subtest is expected to fail.
