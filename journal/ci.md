# CI runs from one queue

**The problem.** CI took 28 to 31 minutes on 32 cores. It had ten stages in series, and each waited for its slowest job. The planted bugs came last, and each searched the checks in order. The target was 15 minutes, and **it is missed.**

## What was built

`verify/ci` runs about 370 jobs, longest first, from recorded times.

| job | how it shares the machine |
| --- | --- |
| The audit's scenarios, and the libraries | It starts when there are cores for it: one and a half for each that it keeps busy, and at least two. |
| Other tests with real deadlines | The same, with at least one core, and at a lower priority. |
| Lint, models, the simulator, and planted bugs in virtual time | It takes only idle time. |
| The lab, and tests of costs | It runs last, once the disk is quiet. |

Each test binary is built once, and its tests are dealt into slices of about 75 s. The protocol and the models run without the race detector, and a test keeps goroutines out of them.
Each planted bug's catch is on record. That took them from 33 s of CPU each to about 13, the control included.

We did not pin jobs to cores. A job's use comes in bursts, and the jobs with deadlines already want more than half of the machine on average.

## Runs

| commit | minutes | CPU, s | result |
| --- | --: | --: | --- |
| `ff16f374` | 19.4 | 27,249 | Five jobs failed. The host took up to 28% of the CPU in the first seven minutes. |
| `ea4f0fb7` | 17.6 | 24,375 | One job of 397 failed: the restart on slow disks, below. |
| `5aa38f3a` | over 18 | | Stopped among its quiet jobs. One job had failed: the row with many versions, below. |

The review had estimated 20,000 s of CPU. At 24,000 s, 32 cores need nearly 13 minutes even if none is ever idle, and the quiet jobs add over two. So only less work can meet the target.
The largest shares are the planted bugs (4,500 s), `store/mysql` on both servers (3,300), the audit (2,400), the shards' tests (1,600) and the simulator (1,600).

## What went wrong

- **Test programs were built at idle priority,** and waited up to six minutes behind the planted bugs.
- **A marked test gave no verdict.** Its starved process closed the child's pipe before it had read it. It now uses a file.
- **The audit's `mysql-replicas` kept a lock for 6.7 s** while its server queued for a processor 8 s a second. Other jobs now give way to the audit.
- **The lab's move of slots did not end in its run** when the lab ran one test for each core, beside other work. Its log showed steady moves, each two to thirty times slower. The lab now gets the machine, and four cores for each run.
- **The lab's restart on slow disks took 5.19 s** in the crowded first minute, with its load 75 ms late. Run again, both `3970b333` and this code took 3.6 to 4.4 s, four times each. It is now a quiet job, as the rest of the lab is. We did not trace which syncs were added.
- **A reservation beside two million row versions took 7.2 s** at low priority on a full machine. It is now a quiet job. We suspect a want of CPU, and have not traced it.
- **One test failed for a real reason** in one run of ten: [the bound on hot rows collapsed](a-failing-store.md).

## On a slower machine

At `832a2110`, CI's own machine took 39 minutes and 52,000 s of CPU, twice ours, and eleven jobs failed. We had planned from recorded times, as if all machines with 32 cores were alike. There the timed jobs alone filled every core. Only the end of its output was kept, so we ran the failed tests again on one core of a busy machine.

| job | what we found |
| --- | --- |
| `verify/fleet` | It got 152 s of CPU in 1,740 s, and needs 30 on an idle core. That is when its marked test's own time limit ends. |
| The move of slots under load | It failed here too, at its limit of three minutes, with no wrong answer. On two cores it takes 27 s. |
| Joined reservations through faults | It failed 48 times in 75. The restart outlasted the call's lease, so `Run` rightly tried again, and the books were whole. It is now a quiet job. |
| Three failovers of MySQL | They passed. Two took 37 to 47 s of a minute that includes installing their servers. We suspect the same for all three. |
| The audit's `sql-failover` | Its own message says that a service queued for a processor 1.15 s a second. |
| The reference library, and Python | They passed. On a quarter of a core the first failed one case, which both run: it averages a part's flushes, and periodic ones raised that to 3.75, where 3.5 are allowed. That may be the cause. |
| The archive's disk | It passed eight times, so its cause is **not traced.** It gives compactions ten seconds. |
| Java's `LoadTest` | Too few of its bookings committed. Its books were whole. |

Jobs without deadlines now go first. The others get at least two cores each, and beyond half of the machine one starts only while it is measured to be under 55% busy. That gives up the quarter of an hour for a run that passes. The last lines of a run now have each failed job's last complaint.

| commit | minutes | CPU, s | result |
| --- | --: | --: | --- |
| `b2ac04dc` | 36 | 22,933 | Other work kept the machine busy. No test missed a deadline. Three jobs failed: two planted bugs had been hidden, a page was missing, and we had trimmed the build cache under one. |
| `f3ff2e72` | 25 | 21,161 | One test failed, beside some other work. It copied a running store while its log renamed a file, and the half-made copy failed every later try. It now begins again. |
| `8356ba31` | 21.6 | 22,087 | All 406 jobs passed. |

## Left to try

- Share one database server among a package's slices. Each of MySQL's 23 starts its own.
- Build earlier commits with `-trimpath`, so that the upgrade tests' builds are cached.
- Let the planted bugs' control reuse the simulator's own job.
- Split the simulator's and the protocol's longest tests, which end last among the idle jobs.

## The last checks of 0.2.0

No one whole run ended on the last product, `9192646d`. One was stopped while the host took a quarter of the CPU, after the lint, the protocol, the models, the simulator and the planted bugs in virtual time had passed.
The lab, the quiet jobs, the other planted bugs, Python, `store/postgres`, restores, upgrades and the small packages were then run by themselves. Most of MySQL, the shards, the server, the agent and the audit's sample last passed at `7253b084`.

Two tests failed while two runs shared the machine, and neither was changed.

- The reference library's cost case counted 3.52 flushes, where 3.5 are allowed, as [on a slower machine](#on-a-slower-machine).
- `TestAnOverloadOfKeyedCallsIsAnsweredInTime` had one late call of 1,600. With two copies on two cores it failed 3 of 56 times, and so did `a8d63392`. The two calls that we looked at were asking about an earlier try, as in [stress-1001](bugs/stress-1001-an-overload-of-keyed-calls.md).
