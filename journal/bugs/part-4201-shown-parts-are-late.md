# part-4201. Parts that are shown first are late on very long links and slow disks

**Open.** The fix of [open-13](open-13-a-lost-part-that-one-acceptor-knows.md) caused it, and was kept because that bug gave a wrong answer.

**How it showed.** The simulator's scripts were run with stores that show every part. At a round trip of 600 ms, 2 of 30 seeds had a call wait for over five seconds, and at most 5.4 s. So did 1 of 20 with syncs of about 200 ms. At 300 ms, a service that takes two seconds lost 33 of 100 transactions.

**Cause.** Each vote waits a round trip and an acceptor's sync longer, and the deadlines allow for neither. To show a part while it is prepared would hide most of that, but a mark could then cover it before it exists.

**Tests.** `TestASlowServiceCommitsOnLongLinksThoughItsPartsAreShown` and `TestP4HoldsThoughPartsAreShown`, which are expected to fail.
