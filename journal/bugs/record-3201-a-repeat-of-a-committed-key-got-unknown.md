# record-3201. A repeat of a committed key got *unknown* from a healthy cluster

**Open.** The audit's `joined-grpc-halfway` recorded it once, with seed 865620302. The cause is not known. No answer was wrong, and the key committed once.

**How it showed.** Over 20 s after the last restart, a `Run` with joined gRPC calls repeated a key that had committed 30 s before. It returned *unknown* after 1.07 s of its 8 s. The record lacks the error's text, which the audit now keeps.

**Trace.** It submitted nothing, and no process stood still. Three paths fit that.

- The question about the key gives a failing store one second (`putQuestion`). The time fits, but no log has a failure of a store then.
- Since [stress-1001](stress-1001-an-overload-of-keyed-calls.md), that question gives a full service one second. The time fits, but only twelve calls were in progress, the lowest limit is 32, and no other call failed.
- Since limit-6, a joined call that succeeds with no receipt gives *unknown*. Every server had the middleware, and we found no way for that to leave the receipt out.

Three more runs with that seed, which repeated each such key four times, did not show it.

**Test.** `TestEveryFailedRepeatOfACommittedKeyGetsItsCommit` (`keelwrighttest`) looks for it, and has not shown it.
