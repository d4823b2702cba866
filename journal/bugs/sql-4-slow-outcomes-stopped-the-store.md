# sql-4. A burst of slow outcomes stopped the reservation store for good

**How it showed.** 64 bookings of 40 ms each were told *committed*, and 20 s later one was applied. A foreign key with no index did the same to aborts.

**Cause.** A batch never had fewer than 32 outcomes, and was rolled back after a second each time.

**Fix.** The server says when outcomes took the time, and not a wait for its lock. They then go again without new parts, one in the first batch, and twice as many after each quick one (`batcher.send`).
One that does not fit in a second by itself is sent alone, with 3 s (`laggards.go`). If that fails it is *rehearsed*: run on a second connection without the store's lock, timed, and rolled back.
Only one whose rehearsal ends is sent with a longer limit, so nobody waits long for one that hangs. A batch cancels a rehearsal that has a row which another outcome needs.
Sending the batch again with 10 s, and then in halves, would have let one trigger that hangs stop the store for a minute at a time.

**What was not done.** To commit on the second connection. A `Custom` is promised that its statements run one at a time, and one that reads and then writes would lose updates.

**Tests.** `TestEveryOutcomeIsAppliedThoughEachIsSlow`, `TestAbortsAreAppliedThoughAForeignKeyHasNoIndex`, `TestAnAbortIsAppliedThoughItTakesOverASecond`, `TestAnOutcomeThatHangsLetsTheRestFinish`, `TestNewPartsThatHangDoNotStopOutcomes`, `TestAnOutcomeThatHangsKeepsNoOtherPartPastFiveSeconds`, `TestAnOutcomeIsAppliedOnceThoughItTakesLongerThanAnyTry` and `TestARehearsalGivesWayToAnOutcomeThatNeedsItsRow` (`store/postgres/reserve`).

**Cost.** While an outcome hangs, the other parts wait for up to 3 s at a time, and new ones get conflicts on the rows that its rehearsal has locked. An outcome that really takes over 5 s misses P4 by itself, and the others wait for it once.
One that takes over 3 s with a row that other outcomes keep needing stays held until they pause.
