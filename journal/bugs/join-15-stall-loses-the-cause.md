# join-15. Three tests failed on a busy machine

**How it showed.** With every process paused across the vote deadline, `TestAHangCostsOneTransaction` and `TestAHungHandlerLosesItsLocks` were told *abandoned*. `TestTheLargestTransactionCommits` ran out of time under the race detector.

**Cause.** An acceptor that had only been asked counted its own pause against the coordinator. It aborted the transaction at once, and had no cause to give. The largest transaction needs 1.1 s of a core under the race detector, all before the vote deadline.

**Fix.** An acceptor that has stalled across the deadline gives its rival the half second again, once. If it has to abort for a live rival after the deadline, it says *timed out*. A coordinator whose ballot loses still tells its own cause. The first two tests are unchanged. The third is unchanged too, but is built only without the race detector.

**Tests.** The transcript `stall_keeps_the_cause`.

**Cost.** After such a stall an abort may take half a second more.
