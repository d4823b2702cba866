# Hot rows

**Problem.** With skewed keys and too much load, `Commit` on PostgreSQL fell to a third of its best rate. Admission allowed 128 transactions and a queue of 250 ms, so 190 to 270 parts were prepared at once, for 260 to 810 ms each.
Rows were held in queues, which made conflicts, and the watcher of locks then polled every 2 ms. Sixteen callers who wanted one row at each of several services deadlocked, and nearly all failed.

Earlier trials on eight cores, at 475 a second offered, committed 73 to 167 unchanged. A fixed 16 in flight gave 274 to 463, a watcher that rests 115 to 476, four connections about 220, 64 connections 28, and waits of 5 or 200 ms about 90.

## The design

| option | verdict |
| --- | --- |
| The store refuses the excess | Not built. The booking's other services have done their work by then. |
| A lower limit for each service, at the coordinator | Not built. The best is about four bookings in all, or one for each service and coordinator, and a refusal costs a pause of 100 ms. |
| Wound-wait or wait-die by age | Not built. A prepared part cannot be wounded, and the store knows neither the row nor its holder. |
| A limit that follows latency | Not built. One client's transactions differ too much to have one unloaded time. |
| **The client bounds its tries by their share of conflicts** | Chosen. It holds no lock there, and it serves every store and interface. It replaces the stores' [detection of contention and surges](row-locks.md). |
| **From the second retry, ask the services in order and wait up to 400 ms** | Chosen, for separate clients. Any deadlock then has a member that waits only briefly. |

These are single runs of 2 or 3 s of `verify/versus`, on three cores of a busy machine. Four to six callers gave 194 to 284 commits a second in different runs, so only large differences count.

| load | before, commits/s | before, failed | after, commits/s | after, failed |
| --- | --: | --: | --: | --: |
| `-skew .99 -rate 600 commit` (500 before) | 88 | 76% | 223 | 64% |
| `-items 1 -rate x16 commit` | 2 | 99% | 98 | 0% |
| the same with `steps` | 2 | 94% | 32 | 0% |
| `-items 1 -rate x16 -clients 16 commit`, before ordering | 5 | 25% | 45 | 0% |
| the same with `maria-commit` | | | 21 | 0% |

The first three rows have the turns and no ordering, and counted a commit as quick under 20 ms. In the first, six callers had 198 in the same run. The last two add ordering.
A watcher that rests for eight times its look showed no gain by itself: 247 against 255 with eight callers. It now rests for four times, and at most 50 ms, which bounds its load.

## What failed

- The first bound had no ceiling until a round ended. A burst put 300 in flight, which took over two seconds to drain. Now the first conflict caps it at about what is in flight.
- Rounds of one or two tries would take a single stuck row for a collapse. A round now needs sixteen tries or three conflicts, and late retries take no room.
- At first only commits and conflicts were counted. Where nearly all work is declined, or given up by its own function, one conflict in a hundred tries then took the bound to one, and nothing raised it. Such tries now count as commits do.
- With "quick" at 20 ms, a model of a store in virtual time settled at 88% of its best. At 10 ms it passes 90%.
- Ordering was first left out for services that looked slow. Waits for rows made them all look so, and long waits with no order gave 2 commits a second.
- With the embedded store at a skew of 1.3, turns made cold bookings wait 33 ms in place of 2. That store knows which key is hot, so its `ErrContended` now suspends turns for a second, and they wait 2 to 4 ms.
  Of 8,916 bookings, 63, 277, 408 and 1,429 failed in runs from before this work, and 410, 865, 994, 1,047 and 1,196 in runs since. The machine was too noisy to rule out a cost.

One run each of `hot-keys`, `overload` and `slow-participant`, scaled down to 1,500 a second, showed no cost.

## Many clients that overload a store together

Each client's bound needs a few conflicts of its own. With sixteen clients the store collapsed first: 523 parts were prepared, for 1.4 s each, while their transactions' other parts queued for connections behind waiters for rows.
So a wait for a connection now counts as a conflict, if it lasts twice a wait for a row, and at least three prepares and one in twenty have met conflicts meanwhile. That drains the queue, and tells every client at once. Only `store/postgres` does this.

These are single runs of `-skew .99 -clients 16 -rate x4/900/900 commit`, of 2 or 3 s each, on five cores of a busy machine. They are commits a second.

| | four callers | the first overload | the second |
| --- | --: | --: | --: |
| before | 274 | 98 | |
| The watcher reads the table of locks only for a wait that may be overdue. | 288 | 93 | 231 |
| **And a long wait for a connection is a conflict.** | 299 | 380 | 260 |

## Steps in MySQL and MariaDB

There a step waited 50 ms whatever its priority. A retry joins the end of the row's queue, so once that was longer than 50 ms, callers used up their eight tries while the row was changing hands all the time.
These are the bookings that failed, of 576, in twelve runs of `TestCallersWhoWantTheSameRowsAllCommit/in_steps_from_16` under the race detector. The two builds in a column ran at the same time, on nine cores that other tests had filled.

| the last try waits | a busy machine | a busier one |
| --- | --: | --: |
| 50 ms | 102 | |
| 225 ms, as in PostgreSQL | 5 | 52 |
| **400 ms, as a part that is submitted whole does** | | 18 |

So a lasting conflict now takes about 2 s of waits to fail, and not 0.4. The effect on true deadlocks was not measured.

## What is left

- A waiter cannot tell a queue that moves from a holder that is stuck. Separate clients whose queue for a row outlasts the longest wait can still use up their tries.
- Sixteen clients whose steps take the same rows in random orders fail 40 to 88%. Those are true deadlocks. With pauses 25 times as long before a retry, 31% failed, and still only 2 a second committed, so that was not kept.
- Recovery within a second is shown only in the model (`TestTwiceTheLoadOnHotRowsCostsOnlyTheExcess`).
- A coordinator of `28b0bb78` does not ask in order, so during an upgrade a deadlock of two retries can last 400 ms.
