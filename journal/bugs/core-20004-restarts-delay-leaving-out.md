# core-20004. After a few restarts, an absent member is left out after 1.5 s and not half a second

**Open.** No answer is wrong.

**How it showed.** The search of the core at `aeb32630` restarted one acceptor of three seven times in four seconds, let it run for two, and then left it down. A transaction began 1.1 s into that absence, and one of its services died.
The other service kept its lock until the service or the acceptor was back, in 3 runs of 3. Without the restarts it was released.

**Cause.** Once `seriesRate` is used up, `absentees` waits for `calmWait` in place of `leaveOutAfter`. That keeps a member which comes and goes from swamping the group with series, but the guarantees promise half a second.

**Until it is fixed,** bring back the service or the acceptor.

**A fix** would let the rate delay only the taking back of a member, and never the leaving out. It must still take one back at once when another goes. It was not tried.

**Test.** `TestAMemberThatHasKeptRestartingIsLeftOutAfterHalfASecond` is expected to fail.
