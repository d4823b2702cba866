# adopt-3. A graceful deployment failed transactions that call a service twice

**Fixed.**

**How it showed.** A balancer took a replica out of service between a try's two calls. The second could not find the work, and `Run` gave up after one try. Four restarts failed 4 of 400 bookings.

**Cause.** `ErrElsewhere` counted as a handler's failure, although the call had run nothing.

**Fix.** It counts as *unreachable*, and `Run` makes another try. So does a failure to connect. [The design](../deploying.md) has the rest.

**Tests.** `TestATryWhoseReplicaLeavesItsBalancerIsMadeAgain` and `TestACallThatCouldNotConnectIsTriedAgain` (`verify/e2e/middleware`).

**Cost.** A few allocations for each joined call, to see whether it was sent.
