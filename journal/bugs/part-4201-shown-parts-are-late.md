# part-4201. Parts that are shown first are late on very long links and slow disks

**Open,** but rarer. The fix of [open-13](open-13-a-lost-part-that-one-acceptor-knows.md) caused it, and was kept because that bug gave a wrong answer.

**How it showed.** The simulator's scripts were run with stores that show every part. At a round trip of 600 ms, 2 of 30 seeds had a call wait for over five seconds, and at most 5.4 s. So did 1 of 20 with syncs of about 200 ms. At 300 ms, a service that takes two seconds lost 33 of 100 transactions.

**Cause.** Each vote waits a round trip and an acceptor's sync longer, and the deadlines allow for neither. To show a part while it is prepared would hide most of that, but a mark could then cover it before it exists.

**Fix.** At 600 ms the deadline came after one second, and a shown part's vote after 1.2, so every transaction took a higher ballot. A coordinator now waits two round trips, or two of its group's slowest phases, from when the last missing part was shown. The configured deadline still bounds that.

| script | before | after |
| --- | --- | --- |
| A coordinator dies at 600 ms: seeds of 120 with a wait of over five seconds | 11 | 3, with 5.3 s at worst |
| A handler hangs, with syncs of about 200 ms: seeds of 80 | 2 | 2 |
| A service takes two seconds at 300 ms: aborts in 100 | 33 | 15 |

**What is left.** In each of those three seeds a `Prepare` was lost once, so its part was shown after the deadline. The slow disks' misses have single syncs of over a second, and stores that show nothing miss as often: 2 of 80.
A slow service is asked before the others, which leaves them no time to be shown.

**Tests.** `TestAShownPartIsGivenTimeForItsVote`, and the planted bug `shown-part-hurried`. `TestASlowServiceCommitsOnLongLinksThoughItsPartsAreShown` and `TestP4HoldsThoughPartsAreShown` are expected to fail.

**Cost.** If a replica dies between showing its part and voting, the abort begins up to that much later.
