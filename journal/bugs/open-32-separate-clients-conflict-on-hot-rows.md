# open-32. Separate clients that take the same rows mostly fail with conflicts

**Open.** Found in [the work on hot rows](../hot-rows.md#what-is-left).

**How it showed.** Sixteen clients whose steps took the same rows in random orders failed 40 to 88% of their calls.

**Cause.** Tries take turns only within one client. Between clients they deadlock, or queue for longer than a waiter may wait.

**Tried.** With pauses 25 times as long before a retry, 31% failed and no more committed, so that was not kept.
A try that meets a conflict ends much sooner than its rival commits, so pauses that follow its length are too short. With pauses of 15 to 630 ms for the later retries, the test's failures fell from 45% to 12% on a busy machine,
but 14 runs of 30 still had some, and a lasting conflict would take a second to report. That was not kept either.

**Test.** `TestSeparateClientsCommitThoughTheyTakeRowsInDifferentOrders` (`keelwrighttest`), in which 8 and 13 of 16 calls failed in two runs. With the rows in one order, 7 failed in one run, so deadlocks are not the only cause.
