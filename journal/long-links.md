# Long links on a real cluster

**Problem.** The [direct path](vote-paths.md) met its targets in the simulator, where CPU is free. At `ea3cd28`, `peak` with 5 ms each way had a p50 of 3.7 round
trips and a p99 of 6.3, against targets of 2.4 and 3.0. We timed each stage from the histories, and added temporary counters to the link and to the lab's delay.

Unless they say otherwise, the figures are in ms, from single runs of 3 s with 5% loss and the real disk, on a 32-core virtual machine that ran nothing else.

## What we found

- **The direct path kept switching off.** It gave way whenever queues added 2.5 ms to a round trip between acceptors. Even with the
  state machine on a thread of its own, that relayed 8% of transactions, and each of those takes a round trip longer. It now gives way when 5 ms has lasted for 100 ms, or at once for 20 ms (`a3a4047`).
  It must still give way: forced on, on a machine that had other work, its p99 was 207 and 618 ms in two runs.
- **Spare copies were withdrawn when they mattered most.** A round trip that met 5 ms of queueing took them all away, which on a machine that had other work left 67% of messages with none.
  On the quiet one that was 1%, but spares for another 7% were dropped for want of credit. A link now tolerates a queue as long as its own round trip, up to 20 ms, and a long link's allowance covers
  whole copies (`78e12d9`). Links under 4 ms are as they were.
- **A far service was taken for a slow one.** One whose votes take 15 ms is asked before the quick ones. Between zones the distance alone is 10 of those, so under load the near services waited for
  the far ones. The distance no longer counts (`43a42a6`).
- **The lab stalled what it measured.** It wrote delayed packets while holding a lock that senders need, and copied each to the heap (`ee4fd0d`, `68ac595`). Its delay is also late: by 0.1 ms a hop
  at 5,000 a second, and by 0.2 at 30,000, where 3% of an acceptor's packets were over 1 ms late. That remains in every figure here.

## The options, at 30,000 a second with 5 ms each way

| | p50 | p99 | lock p99 |
| --- | --: | --: | --: |
| as it was, with `7855ba1` | 33.2 | 59.5 | 44.2 |
| the new spares, always relayed | 41.2 | 59.8 | 45.2 |
| the new spares, always direct | 29.8 | 42.4 | 24.6 |
| and the second spare an eighth of a round trip later, not a quarter (**kept**) | 29.2 | 40.3 | 23.2 |
| and only a majority gathers the votes (as in `3108029`) | 29.7 | 42.0 | 28.3 |
| the third row, with the lab's delay on a thread that blocks | 29.5 | 47.6 | 24.5 |

The host was busier during the first two rows. In all but the first, the services did not read at intervals, and the choice of path was forced.

**Having only a majority gather** halves the extra messages, and saved 4% of the acceptors' CPU and 14% of the bytes. But two of three acceptors hide a stall at one, and two of two do not.
From the last vote to the client's answer took 24 ms at the p99 in place of 17.5.

## Where the rest goes

With 5 ms each way, and the direct path always on:

| stage | the distance | p50 at 5,000 a second | p50 at 30,000 | p99 at 5,000 | p99 at 30,000 |
| --- | --: | --: | --: | --: | --: |
| submit to a lock | 10 | 11.4 | 12.9 | 13.9 | 22.6 |
| a lock to its vote | 0 | 0.7 | 1.0 | 1.8 | 3.2 |
| the last vote to the client's answer | 10 | 12.2 | 13.7 | 13.9 | 17.5 |
| in all | 20 | 24.9 | 29.2 | 28.5 | 40.3 |

A p50 of 2.4 round trips leaves 4 ms for four hops, two syncs and the slowest of five services. On this machine `peak` takes 7.1 ms with no distance at all, and the direct path's messages
raise its CPU from 17 cores to 22. The tail is mostly in the first stage, where one coordinator's stall has nothing to hide it.
In a run on a machine that had other work, each acceptor's queue rose by 5 to 20 ms a few times a second, about as often as it collected garbage.

In three zones a booking usually crosses three times, which is 15 ms of the 16 that the target allows. At 5,000 a second its p50 was 18.4 and its p99 21.4. Two crossings would need
[a Paxos record for each vote](vote-paths.md#not-built).

## Wrong guesses

- We blamed the thrifty link. It already gives spares their own packets from a round trip of 4 ms.
- We took the long first stage in zones for clients that turn to a far coordinator whenever the near one stalls. Making them far more loyal changed nothing: in two runs each, on a machine that had
  other work, the p50 was 28.3 and 24.4 before, and 28.5 and 24.7 after.
- We expected a thread of its own to make the lab's delay punctual. It helped the quiet processes, made the acceptors' packets later, and cost context switches.

## With all of it

These are every run of `0198998`, which also has other changes to the acceptor. **The host was busy**: `peak` itself had a p99 of 17 to 20 ms, where it had 12.5 above. No run of the old code
alternated with them. Every target for long links is still missed at peak.

| | p50 | p99 | lock p99 |
| --- | --- | --- | --- |
| 5 ms each way | 29.2, 34.5, 29.9 | 39.9, 50.9, 50.2 | 25.1, 32.5, 26.1 |
| the same, at 5,000 a second | 26.6 | 33.0 | 20.1 |
| three zones | 25.2, 24.7, 22.8 | 40.0, 40.8, 41.3 | 30.5, 31.9, 28.8 |
| `peak` | 9.3, 8.2 | 20.4, 16.8 | 18.0, 14.3 |
| `peak` with half declined | 8.3, 8.1 | 18.9, 18.4 | 16.1, 15.1 |

With half declined, the acceptors had used 5 to 10% more CPU than in `peak`, and the p99 was 12 to 17% higher. Each abort was five objects for the garbage collector to visit, and is now packed into
bytes (`beb46f9`). The acceptors' CPU is now the same in both, but these runs are too noisy to show the p99's target as met.

**Commits.** Options with figures and no commit were trials that were not committed.
