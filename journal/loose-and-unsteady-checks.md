# The checks that had become looser, and the tests that failed at times

A review at `9d016a19` listed 22 checks that had been loosened, and 14 unsteady tests. This page has what became of each.

## Counting a bug, in place of excusing it

A checker that excuses an open bug hides it, and one that fails for it hides every new bug. So the [audit](../verify/audit/known.go) and the [simulator](../verify/sim/known.go) each have a table of marks, and count what those cover.

The simulator stops at its first violation. To mark that violation, as the audit does, would have cut short each run that met a known wait. So it times every late wait again with more and more marks, and counts it under the one that brings it in time.
That changes no run's course. In 450 seeds it counted core-2 twice, record-8 once, and core-8 for 308 transactions. The other marks counted nothing, probably because a round ends as soon as nothing unmarked is owed.
No mark covers what the oracle did not already excuse, so fresh seeds can still fail for core-20, core-123, core-124 and core-160, while those are open.

## The loosened checks

| id | what had become looser | state |
| --- | --- | --- |
| loose-1 | Failing cases of the five seconds were deleted. | **Strict.** They are back, and marked where they fail. |
| loose-2 | Marked tests were made to demand the wait. | **Strict.** The marked ones stand beside them. |
| loose-3 | CI ran one scenario of the audit. | **Partly.** It runs [a sample](#the-audits-sample) of 23. The whole audit has not been run again. |
| loose-4 | The hidden settings were tried only with a pool of one. | **Strict.** That test has other pools too; see [limit-5](bugs/limit-5-rows-under-the-wrong-tenant.md). |
| [loose-5](bugs/loose-5-any-group-excused-a-lookup.md) | Any restart excused a lookup for ever. | **Strict.** |
| [loose-6](bugs/loose-6-an-excuse-hid-core-14.md) | An excuse hid core-14. | **Counted,** in the audit and the simulator. |
| loose-7 | The cases of guard-5 and core-9 lost their marks. | **Strict.** They are back, and marked where they fail. |
| [loose-8](bugs/loose-8-a-test-demanded-early-work.md) | A test demanded work before the store's check. | **Strict.** |
| loose-9 | Failing seeds had no fixed test. | **Partly.** Seeds 71025461 and 4000900217 are [core-20](bugs/core-20-a-second-founding-leaves-locks.md), which has a marked test. In the first, two emptied disks opened a series while the third was down, and both were emptied again. 3000000432 reaches that state through a replacement, and 10051000016 is the simulator's own mistake. Those two have no test. |
| [loose-10](bugs/loose-10-threaded-python-met-one-script.md) | Threaded Python met one script, and `run` was not timed. | **Strict.** |
| [loose-11](bugs/loose-11-no-least-share-on-a-hot-row.md) | A hot row could refuse everything, and an even group's loss was dated early. | **Strict,** and counted where it fails. |
| loose-12 | A service may work for two seconds after its store's loss. | See [open-8](bugs/open-8-tables-went-back-between-marks.md). |
| [loose-13](bugs/loose-13-two-outcomes-without-a-bad-disk.md) | A hostile service's transaction could have two outcomes. | **Counted.** The oracle still takes heavy loss for a cut, so a test of its own demands P4 there. |
| [loose-14](bugs/loose-14-a-lease-got-extra-time.md) | Several times were longer than promised. | **Strict,** with half a second for "about". With loss, the last sessions get four seconds to return to UDP. One missed that in one of two runs, perhaps only by losing each knock. That is not marked. |
| loose-15 | The model of a fleet passes where the real one fails. | See [open-22](bugs/open-22-a-large-fleet-after-a-blackout.md). |
| loose-16 | Locks were excused after a majority's restart. | **Counted** as [open-28](bugs/open-28-a-service-that-is-down-after-a-blackout.md), with loose-5's narrower meaning of a restart. |
| loose-17 | A `Submit` could wait out a pause, and a refusal was excused while a service stopped. | **Strict,** and counted as [check-4202](bugs/check-4202-a-repeated-submit-waits-out-a-pause.md). The refusal is still excused. A second reader agrees with that, since a store that has gone back must take no work, and the excuse ends when its process stops. By reading, the 1.06 s is `awaitJobs`, which gives a store's calls one second to return, and some of the audit's ignore their context for three. |
| [loose-18](bugs/loose-18-an-upgrade-wanted-fewer-commits.md) | The upgrade wanted fewer commits. | **Strict.** |
| [loose-19](bugs/loose-19-a-test-was-fitted-to-the-board.md) | A test of the boards was fitted to the code. | **Strict.** |
| [loose-20](bugs/loose-20-a-store-with-only-its-name.md) | A store with only its name was left out. | **Strict** for that. Any overlap still meets the condition of `second-thread`. In one run, that thread had worked for 4 to 47 ms of the 0.4 s before each fault. |
| loose-21 | Bounds on cost were raised. | **Partly.** The mean of a handler's flushes is bounded again. A step's was 3.2 or 3.3, and up to 4.5 on crowded cores, so only its quartile is. What exceeds three grows with time, by six to eight flushes a second. The packets and probes stay, since they are what two designs cost. None guards an answer. |
| loose-22 | Two tests start their clocks when the server recovers. | **Partly.** A new case swamps a slow MariaDB with the service's own load, and does not restart the clock. Its lock lasted 2.7 to 2.8 s, so it does not show [check-50](bugs/check-50-a-lease-ends-late-on-a-starved-server.md). Like its control, it allows five seconds, and not three, which would leave a crowded machine 0.3 s. The audit and the lab allow three. |

## The audit's sample

[It](../verify/audit/sample.go) has a fixed seed, and a third of each scenario's load. A first trial gave those with databases their whole load, at which each takes nearly three cores.
It leaves out upgrades, the libraries, pauses, `force` and the rotation of keys, which have tests of their own. We ran each scenario five to eight times, mostly with one core each. These failed.

| scenario | rule | cause |
| --- | --- | --- |
| `chaos-and-bad-disks-6` | `locks-freed` | [open-24](bugs/open-24-a-noticed-old-disk-loses-its-vote.md). The transaction began 22 ms after an old disk came back, and waited 7.5 s. It is marked. |
| the same | `final-no` | The checker's mistake, [check-4203](bugs/check-4203-a-no-whose-veto-failed.md). |
| `mysql-replicas` | `no-needless-wait` | [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md): its server restarts while an acceptor is away. It is marked. |
| the same, in the first trial | `lease-ends` | Two leases took 3.03 and 3.49 s, beside a compiler and a sync of 345 ms. That looks like [check-50](bugs/check-50-a-lease-ends-late-on-a-starved-server.md), and is not marked. |
| `vandal` | `stalls-cost-time` | Nine calls were refused as busy, beside a compiler and other tests. That is [check-4204](bugs/check-4204-late-beside-a-flood-of-lookups.md). It is marked only while an acceptor queues for a processor for over a second in each. |
| the same, with sixteen at once on busy cores | `locks-freed` | A service voted at the deadline, 0.3 s after an acceptor was killed. The stores were then asked five times in 1.7 s, and the locks lasted 5.02 s. Why those ballots failed is not traced. It is marked as check-4204 too, up to 6 s and while a process is short of CPU. |
| `mysql-replicas` | `locks-freed` | After MySQL's restart its threads queued for 12.8 s a second, and the service gave no vote for 3.5 s. An acceptor and two replicas were killed meanwhile, and a lock lasted 5.01 s. It is marked as [record-2201](bugs/record-2201-a-service-is-slow-to-return-after-a-crash.md), up to 6 s and while that server is short of CPU. |
| four at once | `honest-answer` | The fix of [open-43](bugs/open-43-three-misleading-errors.md) gives `ErrInvalid` at a closed client, in place of *unknown*. The audit now takes that as a refusal, once it has told that client to stop. |

A later run of the whole audit had `tcp-restarts` (seed 1470842487) leave one lookup unanswered, for a service that does not exist. That is [open-21](bugs/open-21-a-lookup-for-no-service-waits.md), which the checker had not counted.
One acceptor restarted 1.3 s before the id was minted, and another 0.7 s after. The id's opener left its series only 1.6 s after the first, so that is when it seems to have heard, and the checker allowed a second. It now also dates such a lookup by its epoch, which widens that count.

## The unsteady tests

The runs below were made once each. A seed repeats the faults and not the timing, so a pass proves no cause.

| id | what failed | state |
| --- | --- | --- |
| [flake-1](bugs/flake-1-a-successor-was-killed-too-early.md), [flake-2](bugs/flake-2-a-late-prepare-was-taken-for-the-next.md) | `groups`, `pause-operator` | **Traced.** The second failed again, and is [check-4202](bugs/check-4202-a-repeated-submit-waits-out-a-pause.md). |
| flake-3, flake-4 | Fifteen scenarios, at a load of 400 on 32 cores | **Not proven.** All passed with their seeds at `9d016a19`, on six cores each. On one core, `hung` and `sql-chaos` still pass. `far-groups-5` then has 1,327 refusals and a lookup of 7.5 s, but no late lock. |
| flake-5 | `tcp-chaos`, with an answer after 5.17 s | **Not traced.** Its seed passes on six cores, and on one. |
| flake-6 | `libraries-agents`, with slow connections | **Not proven.** [record-9](bugs/record-9-restarted-agents-were-slow-to-connect.md) has three possible causes, of which two are fixed. Its seed now passes. |
| flake-7 | `crowd-5` and `crowd-steps` found no sole coordinator | **Not traced.** Both pass with seed 1 on four cores, and so does `crowd-sockets-slow`. |
| flake-8 | An empty store was not refused | See [loose-20](bugs/loose-20-a-store-with-only-its-name.md). |
| flake-9 | `TestForgedReplayedAndTruncatedPackets` lost four sessions | **Not traced.** We had suspected a stall of 2.5 s. But it passes if its whole process is stopped for 3 s between the two counts. The acceptor has five sessions, and a status that gets no answer reads as none, which would fit if it then had four. |
| flake-10 | `TestSeparateMachines`, with eight copies on three cores | **Not traced** beyond [time-20](bugs/time-20-the-lab-lost-a-lifes-syncs.md). It passes if its hosts are stopped for 2.5 s. The lab runs alone in `scripts/test`. |
| flake-11 | `TestKernelLossAndCuts` committed too few | **Traced** [earlier](test-runs.md#too-few-cores): a third of a core cannot do its load, and the rest is rightly refused. Unchanged. |
| flake-12 | Three tests missed their times on about one core | **Not traced.** `TestAHungHandlerLosesItsLocks` passes through a stop of 3 s. The others were not run again. |
| flake-13 | `TestHarborline`, if a coordinator stalls for 400 ms | **Traced** [earlier](agent.md#a-wrong-guess-in-the-examples-test). It demands more than P3 does. Unchanged, since to allow a second try once hid needless aborts. |
| flake-14 | An `Abort` met a lock time-out | **Traced** [by reading](testing-mysql.md#an-abort-that-maintenance-overtook), and not reproduced. The contract allows that failure. |

One case of `TestJoinedStatements` failed once for a lock conflict, and `eb3aa99b` let `Run` try again. A second reader found that right, and traced it. A `Run` whose function fails waits 20 ms for the rollback, and the next waits about 50 ms for the row.
With each rollback delayed by 120 ms, the earlier test fails on the same line with the same error, and today's passes. So do the other tests of joined work, in the stores, the middleware and `keelwrighttest`.
The two cases that look alike return no error, so their work is rolled back before the vote. They are unchanged.
