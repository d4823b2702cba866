# sql-174. In PostgreSQL, a clock that goes back can hide a swallowed time-out

**Fixed.** An overdue batch has its session ended, and there is no timer to catch; see [the journal](../real-session.md#a-batchs-time-limit-sql-174). Its tests pass. The rest of this file is how it stood at `28b0bb78`.

**How it showed.** In an attack on [sql-141](sql-141-a-reservations-code-came-and-went.md)'s fix. A trigger in the reservation store caught the time-out, the server's clock went back, and the part committed without the trigger's write. That breaks O9.

The row-lock store had the same gap if its watcher failed too ([sql-171](sql-171-a-clock-opened-the-gate.md)).

**Cause.** Only the time that a step or a round trip took showed that it may have timed out.

**Fix.** Neither store asks the clock about a wait for a lock any more.

- In the reservation store, a step that may have reached code which catches errors is always rolled back, and run again with no time-out (`store/postgres/reserve/batch.sql`). The first run is kept so that a locked row is still a conflict after 10 ms.
- In the row-lock store, `PREPARE TRANSACTION` has a round trip of its own, which is sent only once the store knows that it has cancelled nothing. The gate and its locks are gone.

**Still open.** In the reservation store, a routine that names `query_canceled` can catch the batch's time limit ([sql-225](sql-225-a-batchs-time-limit-was-caught.md)). That goes unseen if the clock then jumps back to within the batch's first second.

**Why.** A batch commits in its one round trip, so that a frozen replica holds no lock, and only a timer of the server's can end one that hangs. Before version 17 every such timer can be caught, and SQL cannot ask whether one has fired.
`EXPLAIN ANALYZE` has a clock that cannot jump, but the timer goes by the other one, so a jump forward and back would still pass. With no limit, one hung trigger would stop the whole store, and to refuse all such code would leave parts held.

**Tests.** `TestNoLockTimeoutIsSwallowedThoughTheClockGoesBack` (`store/postgres/reserve`) and `TestNothingIsHeldAfterACaughtCancelThoughTheClockGoesBackAndTheWatcherFails` (`store/postgres`).
`TestNoWriteIsLostToCodeThatCatchesTheTimeLimitAsTheClockGoesBackALittle` (`store/postgres/reserve`) is expected to fail.

**Cost.** Each step of a batch searches the database's routines. Where one catches every error, each step that may have run the application's code runs twice, and uses up twice as many values of a sequence.
If the application locks a row between the two runs, the whole batch waits for it. Each part in the row-lock store takes one more round trip. On one busy machine that was lost in the noise of `BenchmarkParts`.

**Attacked** by somebody else, who found [sql-271](sql-271-a-cancel-at-close-was-caught.md), and no other way for a cancel to reach a batch or a `PREPARE TRANSACTION`.
