# join-9. A service that stops could leave work open, and `Close` never returned

**How it showed.** A client gave up a try just as the service stopped. PostgreSQL's `Close` hung, and the embedded store kept a lock.

**Cause.** Idle workers left when the pool's context ended, but were still counted. The next job was sent to nobody. If it was a release, its work had already left the table, so no lease ended it.

**Fix.** A worker that leaves takes itself off the count, under the pool's lock (`retire`, in `internal/workerpool/pool.go`).

**Tests.** `TestAJobThatComesAfterThePoolsContextHasEndedStillRuns` (`internal/workerpool`) shows the cause. `TestAServiceThatStopsLeavesNoWorkOpen` (`verify/e2e/middleware`) is the case that first showed it.

**Cost.** None.
