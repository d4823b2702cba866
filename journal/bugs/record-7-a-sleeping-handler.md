# record-7. A handler in MariaDB's `SLEEP()` kept its lock for 5.1 s

**Open.** It is fixed except for a handler that first sleeps in its last tenth of a second. `TestAHandlerThatSleepsAtTheLastMomentKeepsNoLockPastFiveSeconds` (`store/mysql`) sets that up, and is marked as a known bug. It has not been seen to fail: nine runs beside 16 or 48 sessions that kept entering `SLEEP()` did not bring the stall about.

**How it showed.** The handler was evicted 3.1 s after it began, and the server's `KILL` then stalled for 2 s.

**Cause.** The server stalls when it kills a sleeping session just as another enters or leaves `SLEEP()`. The store's own kills take turns, but other programs' sleeps do not.

**Fix.** From 2.5 s on, the store asks the server whether a handler's or a work's session is in `SLEEP()`, and evicts it if so (`evictIfAsleep`, in `store/mysql/evict.go`). One that is slow in any other way keeps its whole time.

**Tests.** `TestAHandlerThatSleepsIsEvictedBeforeTheVoteDeadline` (`store/mysql`). It shows the early eviction, and not the stall, which up to four other sleeping sessions did not bring about in 22 runs.

**Cost.** A handler that would have woken in its last half second now votes no. One that first enters `SLEEP()` in its last tenth of a second can still meet the stall.
