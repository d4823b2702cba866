# Where a joined part's time goes in PostgreSQL

**Problem.** After [the thin path](postgres-thin-path.md), joined calls had 0.26 of their floor's rate, where DTM has 0.28 and the target is 0.38. Every other PostgreSQL path missed its target too.

**Small savings were found, about 5% in all, and every target is still missed.** The two large ones each lose a guard, and were not built.

## The profile

These are shares of all the CPU in `verify/versus -rate x16 joined`, on four cores of a busy machine. A part costs about 4.5 ms there, and its floor 1.1.

| where | share, % | of which |
| --- | --: | --- |
| the server | 41 | running statements 8.5, flushes 4.8, starting statements 4, planning 3.6, page faults 2.5 |
| the services | 39 | the HTTP call 16 (its signature 1.5), the vote and the outcome 8.7, Go's scheduler and monitor 7, allocation 3 |
| the acceptors | 11 | |
| the client | 6 | |

We had guessed that our Go code woke needless threads. It starts and wakes goroutines for 1% of the CPU. The rest of the scheduler's share is one sleep for each round trip.
Each process runs for a moment and then sleeps, so its caches are probably cold: no function has over 2%.

## What was changed

Each gain is from `pg_stat_statements`, in µs of the server's time for a part at about 80 parts a second for each service, or from the profile. They are too small to time one by one.

| change | before | after |
| --- | --: | --: |
| Stalled sessions are looked for at most four times a second. | 67 | 21 |
| A look asks about all its commits at once, and the store's own statements keep their plans. | 65 | 15 |
| A plain statement is not scanned again for `COMMIT`, and a call's end starts no goroutine. | under 1% of all | |
| A batch of reservations reads the catalog's routines once, and not at all if it has no effects. | 4% of a lone batch | |
| A batch of nothing but commits waits up to 4 ms, while another part is held. | not counted apart | |

A commit could instead have waited beside other batches too, so that several share one step. But the next transaction's reservation would then overtake it, and miss a row that it inserts.

## Results

These are bookings a second from `verify/versus -rate x32 -warmup 1500ms -log-size 128`, four copies side by side on a machine of 32 cores that ran nothing else.
The builds ran in turn, three times each, and differ only by these changes. A share is the median of the runs' ratios to their floors. Joined calls ran twice in each.

| system | before | after | share before | share after | target |
| --- | --- | --- | --: | --: | --: |
| `commit` | 692, 738, 730 | 754, 700, 787 | 0.37 | 0.39 | 0.54 |
| `reserve` | 1,590, 1,623, 1,625 | 1,764, 1,577, 1,734 | 0.82 | 0.86 | 1.05 |
| `steps` | 430, 442, 446 | 446, 416, 444 | 0.30 | 0.30 | 0.45 |
| `joined` | 326, 376, 337, 356, 398, 358 | 358, 325, 372, 404, 380, 391 | 0.24 | 0.25 | 0.38 |
| `reserve-joined` | 440, 477, 450 | 496, 436, 509 | 0.30 | 0.32 | 0.45 |

The ranges overlap. **The shares before are lower than at `ecb9b950`, steps most of all, which had 0.39.** Those runs were on another day. A step sends the same statements as then, and the fall is not traced.

| `databases` at 10,000 a second | p50 before, ms | after | p99 before, ms | after |
| --- | --- | --- | --- | --- |
| one replica | 23, 22, 22 | 22, 23, 23 | 54, 41, 43 | 41, 44, 45 |
| two replicas | 69, 58, 57 | 56, 72, 57 | 167, 120, 139 | 121, 156, 119 |

Nothing changed there. With two replicas, under 1% of the batches are sent twice, so that is not the cause. The two take turns at one lock, which is kept through the flush.
At an eighth of the size, each then sent 120 batches a second, where a lone replica sent 350.

**Overload needed no change.** Offered 1,228 a second, joined calls committed 339, 286 and 339, which is 85, 82 and 88% of the same runs' rates with 32 callers. Before the changes the worst was 74%.
Part of the excess is refused by the client. Much of it reaches a service, which refuses it before the handler runs.

## What was not built

| option | gain | why not |
| --- | --- | --- |
| The work's own row records its ticket. | about 7% | If the replica dies, the ticket runs its handler again ([limit-15](bugs/limit-15-a-used-ticket-at-another-replica.md)). |
| The opening goes with the first statement. | about 4% | The handler starts before its ticket is known to be new. A ticket also says only whether its call is the try's first of all, which one in five is. |
| A ticket is not flushed, and those from before a crash are refused. | about 3% | It rests on two servers' clocks, and a replica of `3970b333` would not refuse them. |
| The first transaction has no savepoint. | about 2% | A failed statement would free the lock that keeps the work at one replica. |
| A batch of reservations frees its lock before its flush. | not estimated | A replica of `3970b333` could then vote on a row that a crash takes back. |
| One replica of a reservation store takes all the work, and the others stand by. | the figures for one replica | It needs an election, and handlers would no longer be spread. It is the next thing to try. |

The first four together would reach about 0.30, so the target needs fewer processes woken for a part, and not fewer statements.
