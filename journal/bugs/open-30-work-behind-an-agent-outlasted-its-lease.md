# open-30. Work behind an agent was open for more than three seconds

**Open.** Found by [the audit's `libraries-agents`](../audit-findings.md#findings), with seed 4042945068 at aa30f26.

**How it showed.** The work was open for 3.27 s, while a sync took 1.2 s.

**Cause.** It was not traced. From outside, work that is being prepared still looks open, so the lease may have been kept.

**Test.** `TestWorkIsPreparedWithinItsLeaseOnASlowDisk` (`keelwrighttest`) shows that likely cause, and is expected to fail: a prepare that begins within the lease ends after it.

**Why it stays.** No fix was tried. A database cannot be stopped in the sync of a prepare, so any lease is passed by a slow enough one. P4 covers that work, since it has been submitted.
