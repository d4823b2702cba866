# core-8. More than F silently old disks split a transaction, or make a lookup wrong

**Open.**

**How it showed.** Every disk lost its last writes, and one service started five seconds late. It discarded what the other had applied. A lookup can also say *aborted* of what every service has applied.

**Cause.** `awaitsReports` gives up on the participants after two seconds, and a closing asks none of them.

**Tests.** `TestEveryDiskLosingItsLastWritesDoesNotSplitATransaction` and `TestALookupDoesNotSayAbortedOfWhatEveryServiceHasApplied` (`internal/protocol`), which are expected to fail.

**Tried.** Keeping those epochs open for the retention, and until every service is back, passes both. But 16 random schedules in 1,000 still failed, and catching up took the retention instead of five seconds.
