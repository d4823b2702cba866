# part-43. In the reservation store, an outcome that takes seconds keeps its locks for far longer

**Open.** `TestASlowOutcomeKeepsNoLockPastFiveSeconds` (`store/postgres/reserve`) shows it. No outcome changes.

**How it showed.** A trigger made one commit take 3.5 s, and it was applied after 25 s. One of 5.5 s was applied after 29 s, and the store's other parts wait while such a one is.

**Cause.** Batches run one at a time, so an outcome that may hang is cut short after 1 s and again after 3 s, and is then timed on another connection before the rest wait for it. That is the fix of [sql-4](sql-4-slow-outcomes-stopped-the-store.md).

**Tried,** for sql-4. Longer limits let one outcome that hangs keep every other part past five seconds. To commit on the other connection would break the promise that a `Custom`'s statements run one at a time.

**Made shorter.** The rehearsal no longer waits out the 12 s of rest after the long try, so the commit of 3.5 s is applied after about 13 s (`TestASlowOutcomeIsRehearsedWithoutDelay`). The rows that a rehearsal locks are locked that much sooner.

**Also tried.** A second try of 3.8 s, with no pause before it. The marked test then passes, but that only moves the limit: an outcome of 3.9 s is as late as before. And one that hangs keeps every other part for 4.8 s on end, which leaves nothing of the five seconds for a failover.
Until an outcome ends it cannot be told from one that hangs, so while batches run one at a time, whatever time it is given is taken from the rest.

**Why no fix exists.** An outcome that takes over five seconds by itself cannot keep the promise in any store. One that takes less gets its time only from the other parts, as above, or beside them. Beside them, a `Custom` that reads and then writes could lose another's change, which is a wrong answer in place of a late one.
