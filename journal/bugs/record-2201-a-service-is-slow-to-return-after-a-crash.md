# record-2201. After MySQL restarts, its service can be refused as unreachable for over five seconds

**Open.** Found by the repeated check of the promises. It has no marked test; that scenario shows it.

**How it showed.** The audit's `mysql-crashes`, with seed 4166388434, broke `fair-refusal` in both runs at `a7274e05`. `9d016a19` passed its one run. The server was short of CPU each time. No answer was wrong, and no lock late.

**Cause.** After its database restarts, a replica is [admitted afresh](../a-failover-is-a-start.md). In a traced run that took from 2.2 s to over 5 s, while most of the store's reviews took under 0.3 s. So the time goes to the check, and not to a slow server.
By reading, all the replicas are then newcomers at once, so none gets a verdict. Each waits out `aloneWait`, and up to as long again if its write was slow. It may wait for a doubted part too.

**Tried.** Since the fix of [sql-3901](sql-3901-waiting-calls-keep-a-server-slow.md), that seed has passed both of its runs, on about two cores. But a caller was still told *unreachable* 5.3 s after a restart, so it is not fixed. No shorter wait has been tried.
