# Recorded runs, and a review of the checks that changed since 832a2110

A tester who wrote none of the code did both, up to `f3ff2e72`. No answer was wrong in 636,269 calls. One check had become looser, and is restored.
The recorder and the checker use only the public API, share nothing with the audit, and are not in the repository. The review's verdicts are model-labelled.

## What ran

Two clients made 300 to 500 calls a second to two embedded services and two on PostgreSQL 15 or 18, one of which had two replicas. Each program had a network namespace of its own.
They used `Commit`, `Go`, repeated `Submit`, `Exec`, steps and joined HTTP calls. A quarter of the calls had a key that both clients drew.

Acceptors, zones, services, clients and the database were killed, paused and cut off, alone and together, and all at once. A bare majority decided, one of its disks came back old or empty, and others of it were then swapped for those that had been away.
About half of the rounds lost 5% of UDP packets. Last, one store came back old and another empty.

There were 16 runs, half with three acceptors and half with six, with 175 rounds of faults and 443,457 commits. Ten of the runs were at `f3ff2e72`. All held.

| promise | what the record must show |
| --- | --- |
| P1 | One outcome for each id, at clients, services and a last lookup. Each committed part is in its store once, no other is, and no declined part commits. |
| P2 | A told commit stays. Nothing that is submitted while a majority is dead is told an outcome meanwhile. |
| P3 | Nothing that was refused has a vote of yes. Every service commits within five seconds of each repair. |
| P4 | No held part or answer outlasts five seconds of calm. The longest lock took 1.9 s. The stores themselves are asked. |
| New: if the acceptor went first, no lock waits for a service that is down | The same five seconds, while both stay away. |
| Steps, results and keys | The rows are those of the runs that the client saw. A key commits once, its repeats get that id and those results, and an error is final. |
| Locks, leases and reads | No update is lost. No unprepared write in PostgreSQL lasts over 3 s. `ReadYourWrites` sees its row. |
| New: `Go` | It calls back exactly once, though its operations are overwritten as it returns. |
| Restores | An old or empty store commits nothing. |

## The checker can fail

It caught all 18 doctored records of every run. With a quorum one too small planted in the programs, the run with six acceptors showed commits that no majority had saved; a short run with three showed nothing.
At `832a2110`, three acceptors kept 24 locks for a dead service, which is the part of [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md) that has since been fixed.

## Misses

- Eight short runs shared four cores, and two missed the five seconds in a rolling restart. The recorder had counted an acceptor as up from its launch, which there took up to 2.5 s. By the acceptors' logs, the locks went within 3.5 s of a steady majority.
  It now waits for a program's first sign of life, and the same eight held.
- With no fault, bursts of calls were refused as *busy*, most of them at once. The largest had 209. The cores were shared, and `832a2110` has such bursts too. They were not traced.

## Not reached

Groups of four or five, several groups, shards, MySQL, standbys, reservations, the agent, gRPC, upgrades, credentials, clocks, delayed packets, ordinary statements before the verdict, and the full rate.
Data was on a file system in memory, so nothing lost unsynced writes, and a missing sync could not show.

## The checks that changed

No test of `832a2110`, scenario or planted bug is gone. No limit on time rose, and no checker has a new excuse.

| change | verdict |
| --- | --- |
| `TestAnUpdateJustAfterStartIsNotConfirmedOffTheRecord` takes any error, since the update no longer runs | **Looser.** It was the only test that an update which stays gives `ErrUnknown`. `TestAnUpdateThatNoAcceptorHearsOfIsUnknown` restores that, and fails with another error planted. |
| CI starts tests with deadlines only while the machine has room, gives them more cores, and runs `TestJoinedReservationsSellEachSlotOnceThroughFaults` among the quiet ones | **Easier conditions,** with the same tests and limits. CI will meet fewer faults of a crowded machine by chance. |
| PostgreSQL's test of cost takes a fresh reading of the catalog before it measures | **Easier conditions,** with lower limits. It no longer counts the parts before a session's first reading. |
| The roll back waits a second after it stops the first acceptor | It reaches series that leave a member out, in place of a quick restart. |
| Ordinary statements after a start must wait for the verdict, and PostgreSQL allows `SERIALIZABLE` first | They follow the new rules, and demand the wait and the later refusal. |
| Three tests of disks stop their service before they read its store; Python's batch answers once all have read | The assertions are the same. |
| The lab's bookings share a deadline | It is up to 20 ms sooner, and waits still count from when a booking was due. |
| Some planted bugs have new text, and one is now caught by a story in place of the simulator | Each is the same fault. |
| The simulator's waits, the model's liveness, one test of check-10, and the limits on statements | Stricter. |

## Two other searches

Neither searcher wrote the code, and neither found a wrong answer.

**The commit path, at `b06517f2`.** A commit's row was deleted under two or three PostgreSQL replicas, beside other faults, and all 104 losses were noticed within 1.7 s. Replicas of `3970b333` took part in 48 of them. Each of 18,412 calls of `Client.Go` had one callback, which matched the stores.
Of 3,000 fresh seeds, 77312779 misses P4 by the known [core-20](bugs/core-20-a-second-founding-leaves-locks.md). Of 26 audit scenarios, 14 failed, mostly on time with five running at once on four cores. Their waits were not all traced. Those that were are [check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md), and one check fires when a second replica stops for the same loss.
In small runs with PostgreSQL, the median of the longest time to settle rose from 852 ms to 1,518. The three cases that were read came at a cold start, and the rise is **not traced.**

**The databases' features together.** It found [mix-1](bugs/mix-1-an-unguarded-table-stopped-the-relay.md), [mix-2](bugs/mix-2-keys-failed-serializable-work.md) and [mix-4](bugs/mix-4-the-look-for-guards-has-a-price.md), which came from these changes, and the older [mix-3](bugs/mix-3-a-repeated-deletion-stopped-a-move.md).
No handler ran twice for 12,612 replayed tickets, and 4,261 mostly SERIALIZABLE commits had no write skew. It left out failovers to a standby.

## After the last fix

The recorded runs were repeated at `8356ba31`, on 26 cores with new seeds. All eight held, with 283,422 calls, 202,906 commits and 90 rounds of faults. The longest lock after healing was 0.5 s, and each run's checker caught its 18 doctored records.
