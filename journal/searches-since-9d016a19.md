# The searches since 9d016a19, and what their fixes cost

Each search used the unchanged programs as separate processes, and was made by somebody who had not written the code. [Each find has its file](bugs/README.md).
The classes are model-labelled: A is lost data or a wrong answer, B a crash, hang or security hole, and C any other broken promise.

## Finds

| search | ids | A | B | C | caused by a fix |
| --- | --- | --: | --: | --: | --: |
| the core at `9d016a19`, with a record of 187,233 calls | record-2001 to 2007 | 2 | 2 | 3 | |
| the clients and connectors at `9d016a19` | lang-2001 to 2008 | 6 | 1 | 1 | |
| the operator's tools at `9d016a19` | ops-2001 to 2010 | 6 | 2 | 2 | |
| the fixes of shards | shard-2101 to 2106 | 2 | 4 | 0 | 3 |
| the fixes of restored stores | core-2101 to 2103 | 2 | 1 | 0 | 1 |
| the fixes of databases and events | sql-2101 to 2106 | 2 | 3 | 1 | 5 |
| the fixes of joined work and keys | lang-2101 to 2108 | 5 | 2 | 1 | 3 |
| the fixes of credentials and commands | guard-2101 to 2107 | 0 | 3 | 4 | 5 |
| the second fixes of shards and stores | core-2201 to 2204 | 4 | 0 | 0 | 1 |
| the second fixes of databases | sql-2201 to 2206 | 4 | 2 | 0 | 5 |
| the core at `909104ce`, with a record of 53,370 calls | record-3001 and 3002 | 1 | 0 | 1 | 0 |
| the clients and connectors at `909104ce` | lang-3001 to 3008 | 5 | 2 | 1 | 4 |
| the operator's tools and upgrades at `909104ce` | ops-3001 to 3004 | 2 | 0 | 2 | 3 |
| the fixes of `replace` and the commands' layouts | guard-3101 to 3103 | 2 | 1 | 0 | 1 |
| the fixes of calls that escape | lang-3101 to 3111 | 1 | 5 | 5 | 8 |
| the fixes of standbys and reservations | sql-3101 to 3107 | 2 | 3 | 2 | 5 |
| the fixes of overload, ledgers and names | core-3101 to 3106 | 2 | 1 | 3 | 5 |
| the promises at `3c4ae407` and `c668367d` | record-3301 | 1 | 0 | 0 | 0 |
| the second fixes of joined work and the outbox | sql-3301 to 3305 | 4 | 0 | 1 | 4 |
| the core at `11818bf8`, with a record of about 348,000 calls | record-4001 to 4005 | 1 | 2 | 2 | 1 |
| the clients and connectors at `11818bf8` | lang-4001 to 4006 | 6 | 0 | 0 | 0 |
| the operator's tools at `11818bf8` | ops-4001 to 4006 | 3 | 0 | 3 | 0 |
| the fixes of overload, updates and the transport | core-4101 to 4104 | 1 | 1 | 2 | 2 |
| the fixes of shared outboxes, heirs and standbys | sql-4101 to 4105 | 3 | 1 | 1 | 2 |
| the fixes of repeated moves, listeners and `status` | ops-4101 to 4104 | 2 | 0 | 2 | 3 |
| the fixes of old and empty disks | core-4111 | 1 | 0 | 0 | 1 |
| the fix of open-13, and the outbox's second | core-4301 and 4302 | 1 | 0 | 1 | 2 |
| the promises at `b66163f6` | record-4301 | 0 | 0 | 1 | 1 |
| the core at `29e2a279`, with a record of 822,000 calls | record-5001 and 5002 | 0 | 1 | 1 | 0 |
| the clients and connectors at `29e2a279`, and its leads | lang-5001 to 5005, and 5011 to 5013 | 5 | 2 | 1 | 3 |
| the operator's tools at `29e2a279`, and its leads | ops-5001 to 5011, and 5021 to 5023 | 7 | 1 | 6 | 1 |
| the fixes of core-9, `pause` and `status` | core-5101 to 5104 | 0 | 0 | 4 | 4 |
| the fixes of orphans, guards and relays | sql-5101 to 5105 | 1 | 3 | 1 | 1 |
| the fixes of restored shards and of Prisma | shard-5101 to 5103, and lang-5101 | 3 | 0 | 1 | 2 |
| an earlier lead, and a reading of the changes | sql-5901 and 5902 | 1 | 1 | 0 | 1 |
| the lab's fault scenarios, and a reading of their fix | check-5001 | 0 | 1 | 0 | 1 |
| the last fixes of shards, and the promises at `24b31715` | shard-5201 and record-5201 | 0 | 0 | 2 | 0 |
| the fixes of check-5001 and record-5201 | core-5301 | 0 | 0 | 1 | 1 |

Most of the other finds in fixes were cases that a fix had missed. Every search found something, so they have not run dry.

Leads that nobody has followed:

- Two MySQL users that start together may drop each other's triggers. Three replicas that started together left nine triggers for three.
- A proxy may hide a restart of a service that keeps its own records from its agent.
- A counter that is NULL may fail every stated difference, and a referring table's column named `u` may make a guard's query ambiguous.
- Java may refuse pgjdbc's own pool, and TypeScript an `acquire` listener that sets each client up only once.
- Another service's overload may turn a keyed conflict into *unknown*.
- One load of the libraries said once that its events differed, and another (seed 3301) had three calls fail after its faults had ended. Neither recurred or was traced.
- On starved cores after the fix of open-13, calls failed for 10 to 14 s after PostgreSQL's failover with two groups, and MySQL with replicas of both releases timed out for most of 90 s.
- A neighbour's stuck events may block a move.
- If `replace` is interrupted, and its machine then serves from a copy of the folder and is lost, a repeat offers the same key again. That was seen twice.
- Ninety flaps of a link left 258 series, and nothing limits those. Hours of flapping were not tried.
- record-5001 may also strike the window of plain commits. Many retried keys in a lost group may use up a SQL service's connections.
- An embedded `Update` may be recorded only by a retiring group, after its handover.
- Reservations behind an alias of PgBouncer may use that alias at the standbys. A new shard may not be guarded at its start if a neighbour has used its database.
- On a starved machine, `verify/e2e/shards` once found a service not connected, and once no majority. Neither was traced.

## The promises, checked again

Somebody who wrote none of the fixes checked 59,158 calls on all five stores under faults, and ran 25 of the audit's scenarios in 33 runs, at `32179a67` and `a7274e05`. No data was lost, and no answer was wrong.
Eight runs broke a rule about time, on busy cores. Two are record-2201. The seeds of the other six passed with less load, and only one was traced, to a standby that missed the audit's time limit.
They were `steps-lost-after-word` (4158666477, twice), `sql-shards-restored` (147536242), `restored-store-6` (3063199192), `reserve-chaos` (546337115) and `mariadb-failover` (3448676783).
That check did not reach joined calls, the libraries, the outbox, upgrades, bad disks or PostgreSQL's failover. Nobody has attacked the fixes of sql-2201 to 2206, guard-2107 or shard-2301, and several just before those were only read.

1,500 fresh seeds of the simulator, from 7300000, passed after the changes to the protocol.

Somebody else did it again at `3c4ae407` and `c668367d`, with 36,356 calls, 104,189 events and seven of the audit's scenarios, in runs of about a minute. That had all five stores, joined calls behind HAProxy and nginx, the libraries, failovers, shards, restores and bad disks. It found only record-3301.
It did not reach moves and restores in MariaDB and MySQL, real brokers, changes of acceptors, jumping clocks or the promises of security.
Earlier, on crowded cores, two of the audit's joined scenarios and `mysql-failover` failed, and nobody traced them.

A third check, at `b66163f6`, `befb5cb8` and `39da1da9`, had 66,888 calls and no wrong outcome. It found record-4301, and checked the five seconds only in part.

The last, at `24b31715`, had about 190,000 calls on all five stores, with joined calls, the libraries, the outbox, moves, restores and upgrades from `9d016a19`. No data was lost, no outcome was split and no lock was late. It found record-5201, whose fix came after it.
It did not check security, load, installation, most commands, power cuts, jumping clocks, real brokers or upgrades from older releases.
One coordinator aborted hung handlers after one second for 11 s after a pause, and that was not traced. In a stall of 1.1 s, calls were refused after as little as 7 ms, since their second counts from the stall's start.

## The final runs are incomplete

**Seeds.** 33,000 of the planned 50,000 ran, at `96c2511a` and `24b31715`, from offset 64,000,000 in nine of the 21 ranges. 32 failed, and none for a wrong outcome.

| seeds | cause |
| --- | --- |
| 19 of the 4,000 from 3064000000 | core-4402 and core-4404, which are the price of guard-3103's guard. `9d016a19` passes them. |
| 64006330 | open-28, after a forged claim as in core-124. `9d016a19` fails it too. |
| 4064000968 | It fits core-20. `9d016a19` fails it too. |
| 11 of the 6,500 from 10064000000 and 11064000000 | They fit core-4401, which open-18's fix probably caused. There was no time to check an undoing of that. |

**The audit.** Only its sample in `scripts/test` ran after the last fixes. A full run at `3d1c3b2c` shared its cores, and was stopped after about 36 of 266 scenarios. `tcp-restarts` failed for open-21. Four of `libraries-*` broke rules about time while their Java application queued for a processor, and were not traced further.
`tcp-and-udp` once left a session on TCP for 4 s (seed 1886167937), which is untraced.

**The lab.** Sixteen of its 31 fault scenarios ran at full length. Ten did so first on five cores each, and mostly at a tenth of their rate. `machine-dies`, `two-disks`, `blackout`, `blackout-old-five` and `old-disk-then-long-outage` passed.
`old-disk` showed check-5001. With an identity for each store, it passed at full size on all cores, and so did `two-disks-of-five` and `blackout-old`, which had broken P4. `coordinator-dies` and `rolling-restart` also failed on five cores.
At `e1c62481` those two kept every promise at full size, as did `pauses`, `hiccups`, `tcp`, `slow-participant`, `zone-dies` and `zone-cut-off`. `zone-dies` failed 51% of its bookings, as it does at `9d016a19`.
After check-5001's fix, one run with an acceptor down for 15 s collapsed on shared cores, and did not on quieter ones. That is untraced.

## Checks that changed

Somebody else read each change to an existing test, apart from how many tests run at once. Most were as strict, and the simulator's and two planted bugs were tightened again after that reading. These remain looser than at `9d016a19`:

- The tests' MariaDB has the end of its redo log put back before a restart, so they no longer meet sql-1001. One marked test still does.
- The limits on a joined vote's round trips and reads of the catalog allow for limit-5's fix, and the test of built SQL accepts its refusal.
- The audit's repair of a restored SQL shard gives `--discard`, after it has seen the refusal.
- The lab's bookings that share a key differ, so it answers `ErrKeyReused` by fetching the first result. It would not notice a false one.

Readers of the later changes found these, and did not read them all:

- A joined call may cost a round trip and two statements more, for limit-15, and that test's server flushes less often by itself.
- The conformance suite accepts either answer to a proposal below the promise (core-181).
- open-21's test wants *unknown* with its cause, and has no control. That of `pending` has lost its limit of eight seconds.
- The successor of sql-8's test allows a refused vote. A Python pool with its own `getconn` is now expected to be refused.

A reader of the changes since `11818bf8` found these looser, and justified:

- The audit does not take a *no* for final if its veto failed (check-4203), and takes a closed client's `ErrInvalid` for a refusal.
- A MySQL part may make up to two more statements (sql-5), and a store may be read once for each commit (open-8).
- check-10, check-4202 and open-24 are marked in more of the audit's scenarios.

That reader objected to two marks, which passed late locks and answers on starved cores as other bugs. They now have their own ids, check-4204 and record-2201, and end at 6 s. They no longer cover answers.
The sample that `scripts/test` runs has its databases at a third of their load, after `mysql-replicas` missed two leases for a cause that nobody traced. [The rest](loose-and-unsteady-checks.md) is as strict or stricter.

A queue for one row was also allowed to end in conflicts, after it had failed under load. We undid that, and the test now runs by itself.
One case of `TestJoinedStatements` failed once for a lock conflict, probably with its own aborted try. It now returns that to `Run`, which a later reader found justified.

A reader of the changes since `befb5cb8` found these looser, and justified:

- The audit counts open-21 from the restarts that an id's epoch has seen, since the product does.
- Three tests of reservations keep autovacuum from shortening their table ([flake-3](bugs/flake-3-autovacuum-locked-a-tests-table.md)). Only one had failed.
- `TestNoPartReadsTheCatalog` passes over a summary of statements, which open-10's guard reads on a timer.

That reader also caught two weakenings of the guarantees, which were undone, and sql-5902.
It found the arguments sound for core-2 in groups of three, guard-3103, core-3105, limit-7, lang-1009, open-10 and limit-6. It saw a fix left to try for these:

| bug | left to try |
| --- | --- |
| core-8 | The model's fix. |
| open-9 | Ask a service that is up before each abort. |
| core-9 | A fence in every store. |
| open-8 | With one group, lists that give only what is new. |
| open-13 | Bar the late commit, or accept for the embedded store the lateness that SQL stores have. |
| open-4 | Hold every abort that has no origin. |
| open-5 | Save the step's transaction id. Parts that ran a trigger now miss some orphans that `29e2a279` spared. |
| limit-13 | Date keys again, or have an owner's migration set the default. |
| ops-5009 | Refuse without an operator's word. |

## Tests that failed on a crowded machine

Three full runs had failures in the SQL stores' tests, each time in other tests, at a load of 70 to 170 on 32 cores. Most were a lease or MariaDB's limit on idleness running out, and `TestAPartOfTwoStatementsCostsNoMoreThanItDid` counted periodic work.
No sync took over half a second in the last two runs. With 36 tests at once in place of up to 256, one more run failed: a store took its PostgreSQL for silent, and the test did not repeat its `Abort`.

A timer inside `verify/e2e/shards` then showed the whole process standing still for 0.3 to 0.5 s at a time, in the kernel, once it had grown to 3 GB. Every ten seconds or so its memory fell by 0.4 GB in 0.2 s, which fits the race detector clearing its shadow memory.
We did not catch a stall of the 1.5 s that the failure needs. `scripts/test` now deals each large package to several processes of three tests at a time, so that none grows so far, and counts costs by themselves.

## Speed

`9d016a19` and `32179a67` ran in turn on one 32-core virtual machine, for 15 s each, after one pair of runs to warm up. `harborline` ran at 30,000 bookings a second, and `databases`, which has reservations in PostgreSQL, at 10,000.
Every run is shown, in order. No booking failed, and no promise was broken.

| commit | `harborline` p99, ms | its CPU, µs a booking | `databases` p99, ms | its CPU, µs a booking | wait for the host, s |
| --- | --: | --: | --: | --: | --: |
| `9d016a19` | 20.7 | 810 | 30.3 | 2,308 | 15 |
| `32179a67` | 23.4 | 798 | 36.7 | 2,259 | 29 |
| `9d016a19` | 23.3 | 791 | 37.6 | 2,219 | 36 |
| `32179a67` | 29.4 | 763 | 53.9 | 2,136 | 73 |
| `9d016a19` | 24.7 | 781 | 42.0 | 2,150 | 51 |
| `32179a67` | 26.7 | 793 | 30.7 | 2,335 | 19 |

CPU has not moved. The host was busy, and the waits mostly follow it, but `harborline`'s p99 was higher in each pair. In an earlier set on a quiet host, at `6b61b58a`, which has most of the protocol's changes, it was 18.7, 19.6 and 18.1 ms against 19.1, 17.8 and 17.9.

We repeated that at `4ebf8f70`, on a quiet host. No booking failed.

| commit | `harborline` p99, ms | its CPU, µs a booking | `databases` p99, ms | its CPU, µs a booking |
| --- | --: | --: | --: | --: |
| `9d016a19` | 15.4 | 802 | 27.5 | 2,414 |
| `4ebf8f70` | 16.7 | 816 | 29.9 | 2,376 |
| `9d016a19` | 16.2 | 805 | 24.6 | 2,426 |
| `4ebf8f70` | 15.7 | 813 | 23.3 | 2,491 |
| `9d016a19` | 14.4 | 802 | 26.8 | 2,390 |
| `4ebf8f70` | 16.9 | 813 | 31.0 | 2,382 |

So `harborline` takes about 1% more CPU, and the medians of the p99s are 1 and 3 ms higher.
A set just before it, at `3c4ae407`, waited up to 143 s a run for its host. There `9d016a19`'s `harborline` had p99s of 150 to 570 ms, and failed bookings only in its warm-up, 119,678 of them. The new one failed 28,742, 793 and none, with waits of 143, 132 and 28 s.
Neither scenario has joined calls or a standby. Each joined call at a SQL store now makes one more write, and with a MariaDB or MySQL standby a part takes up to twice as long.

We did it a third time at `29e2a279`, on a quiet host, after the fixes of open-13, open-8 and overload. No booking failed, and no promise was broken.

| commit | `harborline` p50, ms | p99, ms | CPU, µs a booking | `databases` p50, ms | p99, ms | CPU, µs a booking |
| --- | --: | --: | --: | --: | --: | --: |
| `9d016a19` | 10.7 | 19.0 | 802 | 14.0 | 28.1 | 2,361 |
| `29e2a279` | 12.2 | 21.6 | 812 | 26.2 | 71.8 | 2,487 |
| `9d016a19` | 10.9 | 18.9 | 816 | 14.0 | 27.7 | 2,368 |
| `29e2a279` | 11.8 | 21.4 | 805 | 24.6 | 71.9 | 2,496 |
| `9d016a19` | 9.7 | 16.2 | 812 | 13.0 | 26.1 | 2,421 |
| `29e2a279` | 10.5 | 19.1 | 818 | 23.6 | 73.2 | 2,525 |

So with PostgreSQL the median wait is 1.8 times what it was, the p99 is 2.6 times, and a booking takes 5% more CPU. With the embedded store the waits are 1 and 3 ms longer.
The pair that warmed up had p99s of 42 and 35 ms before, and 23 and 112 ms now. Two earlier sets were thrown away, since their host was so busy that both builds failed bookings.

In single runs, a reservation's claim took about 30% more of the server's CPU, and a `Custom` 20%. The shards' triggers and digests, the libraries' guards and the other changes for MariaDB and MySQL have not been timed.
