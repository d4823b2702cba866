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

Most of the other finds in fixes were cases that a fix had missed. Every search found something, so they have not run dry.

Leads that nobody has followed:

- Two MySQL users that start together may drop each other's triggers.
- A proxy may hide a restart of a service that keeps its own records from its agent.
- Services and clients may keep a revoked acceptor's layout, as the commands do (guard-2106).
- A SQLAlchemy listener with `named=True` may choose a tenant unseen.
- MySQL twice held locks for 33 s at `9d016a19`, and once for 9.5 s since, each time short of CPU. [sql-3901](bugs/sql-3901-waiting-calls-keep-a-server-slow.md) is a likely cause.
- On a starved machine, `verify/e2e/shards` once found a service not connected, and once no majority. Neither was traced.

## The promises, checked again

Somebody who wrote none of the fixes checked 59,158 calls on all five stores under faults, and ran 25 of the audit's scenarios in 33 runs, at `32179a67` and `a7274e05`. No data was lost, and no answer was wrong.
Eight runs broke a rule about time, on busy cores. Two are record-2201. The seeds of the other six passed with less load, and only one was traced, to a standby that missed the audit's time limit.
They were `steps-lost-after-word` (4158666477, twice), `sql-shards-restored` (147536242), `restored-store-6` (3063199192), `reserve-chaos` (546337115) and `mariadb-failover` (3448676783).
That check did not reach joined calls, the libraries, the outbox, upgrades, bad disks or PostgreSQL's failover. Nobody has attacked the fixes of sql-2201 to 2206, guard-2107 or shard-2301, and several just before those were only read.

1,500 fresh seeds of the simulator, from 7300000, passed after the changes to the protocol.

## Checks that changed

Somebody else read each change to an existing test, apart from the last few: one case of `TestJoinedStatements` that now expects an abort, and how many tests run at once. Most were as strict, and the simulator's and two planted bugs were tightened again after that reading. These remain looser than at `9d016a19`:

- The tests' MariaDB has the end of its redo log put back before a restart, so they no longer meet sql-1001. One marked test still does.
- The limits on a joined vote's round trips and reads of the catalog allow for limit-5's fix, and the test of built SQL accepts its refusal.
- The audit's repair of a restored SQL shard gives `--discard`, after it has seen the refusal.
- The lab's bookings that share a key differ, so it answers `ErrKeyReused` by fetching the first result. It would not notice a false one.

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

In single runs, a reservation's claim took about 30% more of the server's CPU, and a `Custom` 20%. The shards' triggers and digests, the libraries' guards and the changes for MariaDB and MySQL have not been timed.
