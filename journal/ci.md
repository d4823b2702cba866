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

Jobs without deadlines then went first. The others got at least two cores each, and beyond half of the machine one started only while it was measured to be under 55% busy. That gave up the quarter of an hour for a run that passes. The last lines of a run now have each failed job's last complaint.

| commit | minutes | CPU, s | result |
| --- | --: | --: | --- |
| `b2ac04dc` | 36 | 22,933 | Other work kept the machine busy. No test missed a deadline. Three jobs failed: two planted bugs had been hidden, a page was missing, and we had trimmed the build cache under one. |
| `f3ff2e72` | 25 | 21,161 | One test failed, beside some other work. It copied a running store while its log renamed a file, and the half-made copy failed every later try. It now begins again. |
| `8356ba31` | 21.6 | 22,087 | All 406 jobs passed. |

## On eight cores

CI then moved to eight cores, with the same 90 minutes. Every test, seed and planted bug still runs, under the same limits.

By the recorded times the old rules needed about 100 minutes. The timed jobs waited for the idle ones, since the gauge counted those, and then only four fitted at two cores each.

| change | what it gains by itself |
| --- | --- |
| Idle jobs run beside the timed ones, and the gauge leaves them out. | Their 6,100 s of CPU were 13 minutes of the whole machine. Eight busy cores slowed one test by a quarter. |
| A timed job gets 1.25 cores for each that it uses, and at least 1.1. The audit keeps two, and the libraries have three for six. One starts under 80% busy. | The timed jobs used 3.5 cores with 1.5, 1.25 and 55%, and 4.5 with 70%. |
| A timed job's compilers run at a lower priority. | Not measured. It keeps a build from starving another test's cluster. |
| MySQL's first files are made once, and copied. | 0.2 s of CPU for each server, where it took 2.3. |
| Planted bugs' tests are built without inlining. | 5.6 s of CPU for a build, where it took 9. The longest transcripts then take 9 s for 6. With no optimizing at all the build was no quicker, and they took 15. |
| Test programs have no debugging data, and builds collect garbage less often. | Not measured. |
| The lab runs two of its tests at once. | It is slower, and gives each four cores, as on the larger machine. |

An idle test may now take 45 minutes, since it mostly waits. The cost of a fuller machine is that a planted bug in real time is likelier to be "caught" by a missed deadline.

| commit | minutes | result |
| --- | --: | --- |
| `eeac4438`, on CI's 32 cores | 29 | One job of 421 failed: [disk-17005](bugs/disk-17005-a-quiet-archive-kept-dropped-lists.md), which we had put down to a slow machine. |
| The first change, with 55% | 25, of about 76 | Stopped. TypeScript's test of a forgotten await failed. Its call also had a malformed path, which the agent could report first, so it now has a proper one. A second reader found it as strict. |
| `159c790f`, with 70% | 50, of about 72 | Stopped, with other work beside it. One job of 313 failed: [core-17007](bugs/core-17007-an-outdated-mark-stopped-a-replica.md). |
| The quiet jobs alone, three of the lab's runs at once | 9 | `TestSparesTakeSeatsUnderLoad` saw no seat change hands, in a minute of which the host took 40%. Members count no silence while they are stalled, so we suspect that, but did not trace it. With 1.7 cores a run it passed six times in six, and with 0.6 it failed in other ways. |
| `e61c6455`, with 80% | 63.4 | 420 jobs of 421 passed, on 23,001 s of CPU. Nothing caught a new planted bug, which [has a test now](bugs/core-17007-an-outdated-mark-stopped-a-replica.md). That bug, the new test, the linters and the checks of the documents were then run by themselves. |

That run found most of its dependencies compiled. With an empty cache the builds take about two minutes more.
One test of the link takes 200 s of CPU, and that turned out to be [core-17004](bugs/core-17004-a-full-acceptor-is-sent-its-backlog-again.md).

## Less work for the same checks

The target after `aeb32630` was 40 minutes on eight cores. **It is missed.** The fixes' new tests took about as much as these changes saved.

| change | what it gains by itself |
| --- | --- |
| One build holds 388 of 399 planted bugs. Each changed function gets a copy, which a variable turns on. The record names the case that catches a bug, and not only its test. | 4,500 s of CPU became 1,215, on a crowded machine. |
| The control repeats only the catches. The other tests and seeds are the ones that their own packages run. | 1,215 s became 655. |
| The fix of [core-17004](bugs/core-17004-a-full-acceptor-is-sent-its-backlog-again.md). | One test of the link took 200 s, and takes a few. |
| Every build has `-trimpath`, so earlier commits and fresh clones share the cache. | Not measured. |

To put a bug's body in a nested block of the same function would have been simpler. But a `:=` there shadows a named result, where at the top of a function it assigns to it.

**What stands in the way.** The jobs with deadlines take about 18,000 s, which is 38 minutes of eight cores that are never idle, and their reservations keep about five busy.
Profiles of samples of the shards', MariaDB's and the reservations' tests are flat: the race detector and the kernel lead, and nothing of ours is above 1%. In MySQL's small tests, starting the server is over half.

**No one whole run has ended since these changes.** Both parts below shared the machine with other work.

| commit | jobs | result |
| --- | --- | --- |
| `b1243267` | The protocol, the models, the simulator, the planted bugs, MySQL, the server, and 11 of the audit's scenarios | 6,400 s of CPU, and all passed. TypeScript failed beside them ([fix-33301](bugs/fix-33301-a-loan-waited-for-the-pools-check.md)). |
| `adcea20f` | The rest, but for most quiet jobs, when it was stopped after 53 minutes | 15,700 s of CPU. Five jobs failed, each for one test: the order of two refusals, a package that the SDK may not link, and three tests that expected the earlier behaviour. Each was mended, and that test was run again by itself. |

## Left to try

- Share one database server among a package's slices. Each of MySQL's 23 starts its own.
- Let a short job start while a wide one waits for cores. Half of the machine was idle for three minutes behind one.
- Run MySQL's tests with its default `binlog_order_commits`, which is stricter and slower.
- Split the simulator's and the protocol's longest tests, which end last among the idle jobs.

## The checks of `9192646d`

No one whole run ended on it. One was stopped while the host took a quarter of the CPU, after the lint, the protocol, the models, the simulator and the planted bugs in virtual time had passed.
The lab, the quiet jobs, the other planted bugs, Python, `store/postgres`, restores, upgrades and the small packages were then run by themselves. Most of MySQL, the shards, the server, the agent and the audit's sample last passed at `7253b084`.

Two tests failed while two runs shared the machine, and neither was changed.

- The reference library's cost case counted 3.52 flushes, where 3.5 are allowed, as [on a slower machine](#on-a-slower-machine).
- `TestAnOverloadOfKeyedCallsIsAnsweredInTime` had one late call of 1,600. With two copies on two cores it failed 3 of 56 times, and so did `a8d63392`. The two calls that we looked at were asking about an earlier try, as in [stress-1001](bugs/stress-1001-an-overload-of-keyed-calls.md).
