# Where a PostgreSQL booking's CPU goes

**Problem.** [Every interface missed its aim](versus-runs.md), and `databases` refused more bookings than at `28b0bb78`. This continues [the first attempt](postgres-speed.md).

**A booking now takes a tenth to a quarter less CPU. Every aim is still missed.**

## Results

A virtual machine with 32 AMD EPYC cores ran `b1bb3c70` and the new code in turn, three times each. Four copies of `verify/versus -log-size 192` ran side by side on eight cores each, with one disk, and the floors were one of them.
The new code was `1ef9cd44`, before a rebase. Each cell has the three runs.

| | aim | share of the floor, before | after | held a second, before | after |
| --- | --: | --- | --- | --- | --- |
| `commit` | 0.65 | 0.46, 0.43, 0.42 | 0.38, 0.43, 0.49 | 780, 752, 855 | 722, 763, 949 |
| `steps` | 0.26 | 0.18, 0.12, 0.14 | 0.19, 0.18, 0.20 | 317, 260, 309 | 375, 307, 404 |
| `joined` | 0.26 | 0.11, 0.08, 0.10 | 0.10, 0.12, 0.09 | 195, 170, 206 | 185, 213, 194 |

So only steps hold a larger share. This is a booking's CPU in ms, with 16 callers. The last column is from another machine at `6ad7a93a`, before a rebase, and includes a faster core. The floors took 2.8 to 3.4, and 3.7 to 4.6 over HTTP.

| | before | after | at the end |
| --- | --- | --- | --- |
| `commit` | 9.5, 10.0, 8.6 | 8.7, 8.2, 8.1 | 8.5, 9.0, 7.4 |
| `steps` | 19.1, 18.7, 16.3 | 16.0, 14.4, 14.6 | 13.8, 13.9, 12.6 |
| `joined` | 26.7, 26.8, 25.0 | 23.9, 22.5, 22.9 | 22.9, 23.8, 21.1 |

## The accounts

These are µs for one of a booking's five parts, with 16 callers on five cores of a busy machine, in one run.

| | server | services | acceptors | client | in all |
| --- | --: | --: | --: | --: | --: |
| `floor-prepared` | 354 | | | 75 | 429 |
| `commit` | 935 | 531 | 141 | 28 | 1,635 |
| `steps`, with five round trips | 1,055 | 805 | 270 | 78 | 2,208 |
| `joined` | 2,159 | 1,537 | 348 | 259 | 4,303 |

In `commit`, running statements is 10% of all the CPU and starting them 4%. Preparing and finishing are 9%, the guard's trigger 2%, and Go's scheduler 7%. The kernel has 42%, spread over all of those and the sockets.
We found no large item. Each round trip wakes two processes, and the floor has two where a handler has four. The services and acceptors alone take more than the floor does, so twice its CPU is out of this design's reach.
In `joined` the table of locks took 11%, where an earlier experiment had suggested 40%.

## What each change gained

Unless it says otherwise, these are single runs on the busy machine, where the same trial varied by a third or more.

| change | gain by itself | kept |
| --- | --- | --- |
| No parallel workers for the store's queries. With `enable_seqscan` off, the reading of the catalog forked some twice a second. | Not timed alone. It is the only change in the first table that helps steps more than `Commit`, and the server's CPU for steps fell by 11 to 25% there. | yes |
| The watcher reads the table of locks only for a wait that may be overdue. | [None in a first overload](hot-rows.md#many-clients-that-overload-a-store-together). | yes |
| System calls on the server's socket do not wake Go's monitor. | 4% of a service's CPU, measured against the server's in four runs each. | yes |
| Steps open with their first statement, and work does not read its settings. | Two steps take 12 statements and 4 round trips, from 15 and 5. Not timed alone. | yes |
| A reader keeps its thread for 2 ms (`583053b9`). | The services took 0.64 of the server's CPU, from 0.56. | no |
| Votes always rest between readings of the locks while work overlaps. | None: 22.8 ms against 21.9. They already did under load. | no |
| Outcomes that wait share one round trip, on one connection (`6ad7a93a`). | 5 to 15% of the CPU, in three runs on the quiet machine. But at 1,100 a second 44 to 76% failed, against none. The outcomes probably fell behind the prepares. | no |

We also looked for a cheaper way to find an advisory lock for the session, and built none of these. A scan of the text would be a guess. The session's memory shrinks when one is released, but to read that needs a privilege.
The catalog's cache shows whether a session has ever looked up those functions, but to ask loads them.

## A vote without the table of locks

We later built the reading of memory (`6c5bc8f0`), beside a vote with no check at all, which shows the most that any design could gain. Neither is kept.
Each ran twice in turn, on five cores of a busy machine, with `-rate x16/120/x16`. The machine drifted, so the yardstick is the services' CPU, which none of them changes.

| a joined vote | the server's CPU over the services', 16 callers | CPU saved, % | p99 at 120 a second, ms |
| --- | --- | --: | --- |
| reads the table of locks | 1.40, 1.30, 1.37, 1.32 | | 103, 61 |
| compares `TopMemoryContext` before and after it releases the session's locks | 1.17, 1.15, 1.21, 1.19 | 6 to 7 | 39, 52 |
| checks nothing | 1.01, 0.98, 0.96, 0.96 | 14 | 25, 31 |

So the aim, which needs about twice the rate, is not in this check. The reading of memory needs a privilege, so the table of locks would have to stay beside it, and it rests on where the server allocates a lock's owners.
We did not test that it finds every lock. It would probably lose on a server with fewer than the harness's 3,000 connections, whose table is smaller.

We had guessed that some statement was being planned for each part. `pg_stat_statements` showed that none is, in `joined` or `commit`. With four callers, 55% of the votes read the locks, for 2 ms each.
The services' profile was flat: system calls 21%, Go's scheduler 16%, allocation 9%, and the ticket's check 7%. In a full reservation batch, the take, the key's lock, the row's two inserts and the log had nearly all of the statements' time.

## Reservations

A batch cost about 1.3 ms before its first part, much of it in starting queries that asked the catalog the same things. The answers for an ordinary table are now constants in the session's plans, which the server drops when the table changes.
This is the server's CPU in µs a part, from `BenchmarkParts/take+insert`. The builds of each half ran side by side, twice.

| build | 16 callers | 256 callers |
| --- | --- | --- |
| `28b0bb78` | 443, 515 | 70, 81 |
| `b1bb3c70` | 334, 388 | 59, 64 |
| | | |
| `b1bb3c70` | 345, 325 | 47, 48 |
| with [the guard of held rows](bugs/sql-470-an-abort-after-a-change-in-place.md) | 367, 335 | 50, 55 |
| and the answers in the plans | 296, 241 | 47, 43 |

**Why `databases` got worse.** It was not the store's SQL, which had become cheaper. [Both builds](runs-at-126a4212.md) fill the machine, at 844 to 887 µs a booking, and a booking is refused once the queue is 250 ms long.
The later one took up to 4% more CPU and 40% more packets, and refused up to 4%. That fits, but we did not take the packets out to confirm it.

These runs are of `scenarios/databases.toml --set duration=8s` on 32 cores, in turn. No promise was broken. The new code's stolen time includes about 20 s of other trials.

| round | build | refused, % | p50, ms | p99, ms | stolen by the host, s |
| --- | --- | --: | --: | --: | --: |
| 1 | `b1bb3c70` | 11.4 | 281 | | 78 |
| 1 | new | 34.5 | 580 | | 150 |
| 2 | `b1bb3c70` | 11.7 | 264 | | 16 |
| 2 | new | 0 | 45 | 192 | 15 |
| 3 | `b1bb3c70` | 4.7 | 166 | | 0 |
| 3 | new | 3.9 | 141 | | 18 |

So it still does not hold 30,000 a second. At an eighth of its size, on five cores, it failed none and had a p99 of 42 ms. The servers had 35% of the CPU, and each store's one session was about 70% busy.

## What is left to try

- Outcomes that share a round trip, with a further connection for any that has waited 2 ms. It must be tried on a slow disk too, since their flushes are then one after another.
- A second session for a reservation store, so that one that is short of CPU does not set the rate. Or servers with machines of their own.
- If a joined call said that it is its transaction's first at that service, its opening could go with its first statement too.
