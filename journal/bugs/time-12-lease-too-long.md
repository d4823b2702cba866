# time-12. Unprepared work held its locks for over three seconds

**How it showed.** A lock was still held after 3.04 s.

**Cause.** The lease was the whole three seconds. The timer, which may be 50 ms late, and the rollback came after it.

**Fix.** The lease is 2.7 s. The audit has its own copy of the promised three seconds, so its limit has not moved.

**Tests.** `TestUnpreparedWorkHoldsItsLocksForThreeSecondsAtMost` (the root package).

**Cost.** The function of `Run` has 0.3 s less.
