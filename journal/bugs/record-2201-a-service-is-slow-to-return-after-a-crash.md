# record-2201. After MySQL restarts, its service can be refused as unreachable for over five seconds

**Open.** Found by the repeated check of the promises.

**How it showed.** The audit's `mysql-crashes`, with seed 4166388434, broke `fair-refusal` in both runs at `a7274e05`. `9d016a19` passed its one run. The server was short of CPU each time. No answer was wrong, and no lock late.

**Cause.** After its database restarts, a replica is [admitted afresh](../a-failover-is-a-start.md). In a traced run that took from 2.2 s to over 5 s, while most of the store's reviews took under 0.3 s. So the time goes to the check, and not to a slow server.
The first guess was that replicas which are all newcomers at once give each other no verdict. In the protocol's tests they do, and are back after two of the store's answers.
But if one has yet to get through to the database, the other waits out `aloneWait`, and up to as long again if its write was slow. That takes 3.2 s if the store answers in 0.3 s, and 6 s if it answers in 1 s. It may wait for a doubted part too.
Which of these happened in the audit has not been traced.

**Tried.** Since the fix of [sql-3901](sql-3901-waiting-calls-keep-a-server-slow.md), that seed has passed both of its runs, on about two cores. But a caller was still told *unreachable* 5.3 s after a restart, so it is not fixed. No shorter wait has been tried.

**Test.** `TestAReplicaWorksWithin5sOfTheRestartOfItsSlowDatabase` (`internal/protocol`) shows the wait for a late replica, and is marked as a known bug.

Beside a second fault, that slow return has also [kept a lock for 5.01 s](../loose-and-unsteady-checks.md#the-audits-sample).
