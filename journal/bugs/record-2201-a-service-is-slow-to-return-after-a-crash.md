# record-2201. After MySQL restarts, its service can be refused as unreachable for over five seconds

**Open.** Found by the repeated check of the promises. It has no marked test; that scenario shows it.

**How it showed.** The audit's `mysql-crashes`, with seed 4166388434, broke `fair-refusal` in both runs at `a7274e05`. `9d016a19` passed its one run. The server was short of CPU each time. No answer was wrong, and no lock late.

**Cause.** It has not been traced. Our guess is that the check of a store after its database's restart has become longer, by [open-1's fix](open-1-one-group-admitted-a-store.md).

**Tried.** After the fix of [sql-3901](sql-3901-waiting-calls-keep-a-server-slow.md), that seed passed its one run, on about two cores. But the margin was thin. After the five restarts, the first vote of prepared came in 2.5 to 4.4 s,
and the last caller was told *unreachable* after 1.8 to 5.3 s. The store was applying outcomes within a second each time, so the rest lies in the check and the backlog. We have not told those two apart.
