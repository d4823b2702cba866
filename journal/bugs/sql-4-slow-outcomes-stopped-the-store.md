# sql-4. A burst of slow outcomes stopped the reservation store for good

**Partly open.** While one outcome hangs in the application's trigger or statement, the store's other parts miss P4 now and then.

**How it showed.** 64 bookings of 40 ms each were told *committed*, and 20 s later one was applied. A foreign key with no index did the same to aborts.

**Cause.** A batch never had fewer than 32 outcomes, and was rolled back after a second each time.

**Fix.** The server says when outcomes took the time, and not a wait for its lock. They then go again without new parts, one in the first batch, and twice as many after each quick one (`batcher.send`).
One that does not fit in a second by itself is sent alone, with 3 s, and now and then 10 s (`laggards.go`). Each such try that fails is followed by a rest four times as long, in which the other parts go on.
Sending the batch again with 10 s, and then in halves, would have let one trigger that hangs stop the store for a minute at a time.

**What is left.** A store's batches run one at a time, and an outcome that hangs cannot be told from one that needs 6 s. So either such an outcome is never applied, or the others sometimes wait for it.
To have both, it would have to run on a second connection, outside the store's lock, which the argument in `batch.sql` does not allow. That has not been tried.

**Tests.** `TestEveryOutcomeIsAppliedThoughEachIsSlow`, `TestAbortsAreAppliedThoughAForeignKeyHasNoIndex`, `TestAnAbortIsAppliedThoughItTakesOverASecond`, `TestAnOutcomeThatHangsLetsTheRestFinish` and `TestNewPartsThatHangDoNotStopOutcomes` (`store/postgres/reserve`). `TestAnOutcomeThatHangsKeepsNoOtherPartPastFiveSeconds` is expected to fail.

**Cost.** While an outcome hangs, the other parts wait for up to 3 s at a time, and for 10 s once in about five minutes. One that needs over 10 s stays held, and logged, until its cause is removed.
