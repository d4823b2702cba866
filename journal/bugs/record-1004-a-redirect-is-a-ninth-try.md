# record-1004. After slots have moved, `Run` calls its function more than eight times

**Open.** Found by the check of clients' records against the promises.

**How it showed.** A function that met a conflict in every try was called nine times after `shard add`. No data was wrong.

**Cause.** `tryUntilDone` calls the whole function again after each redirect or pause, and does not count those calls.

**Not yet tried.** Send a redirected step to the new owner by itself, since the old one ran nothing for it.
To count redirects among the eight was rejected on paper. A slot that a move holds locked can redirect many times in a moment, so work would be aborted long before the five seconds that it is promised.

**Test.** `TestARedirectCountsAmongTheEightTriesOfRun` (`verify/e2e/shards`).
