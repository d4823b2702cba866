# What the fixes cost

The first three sections are of the fixes since `df0bf7a`, and [the last](#since-aeb32630) of those since `aeb32630`.

[Each bug's file](bugs/README.md) has its own cost. This entry has their sum, and the largest.

## Speed

`df0bf7a` and `60ab664` ran in turn on one 32-core virtual machine, three times each, for 15 s at 30,000 bookings a second. Every run is shown, in order. None broke a promise.
The last column is how long the machine waited for its host, over a pair of runs.

| commit | `peak` p99, ms | `harborline` p99, ms | `harborline` failed, % | CPU for both, s | wait for the host, s |
| --- | --: | --: | --: | --: | --: |
| `df0bf7a` | 15 | 205 | 0.9 | 876 | 26 |
| `60ab664` | 18 | 116 | 0 | 885 | 7 |
| `df0bf7a` | 200 | 31 | 0 | 867 | 1 |
| `60ab664` | 12 | 62 | 0 | 872 | 1 |
| `df0bf7a` | 12 | 31 | 0 | 854 | 1 |
| `60ab664` | 12 | 36 | 0 | 873 | 1 |

No booking of `peak` failed, and its p99 has not moved by more than the noise. In the quiet runs `harborline`'s is a sixth higher, or twice as high. The fixes take 1 to 2% more CPU.
In a set at `335b50f`, `harborline`'s p99 was 178, 54 and 43 ms, against ∞, 43 and 37.
In a set at `35abaa4`, on a busier host, `harborline` failed 0, 13.3 and 0% of its bookings, against 2.3, 0 and 3.5%.

An earlier set, shortly before `1c4214d`, ran while the host took a third of the CPU or more. There `peak` failed 3.1%, 2.6% and none of its bookings, against none for `df0bf7a`; we did not find out why.
`harborline` failed 35 to 51%, against 38 to 54%. None of those runs broke a promise either.

The PostgreSQL and MariaDB stores make more statements for each part, and have been measured only in single noisy runs. A joined vote in PostgreSQL takes a second flush. Each statement in MariaDB takes another round trip, which took a part of one statement from 3.0 to between 3.9 and 7.4 ms of CPU.
Since then MariaDB's votes have gained a flush, and its statements a round trip for each table that they read. The PostgreSQL store has one more connection, which watches for lock waits.
The reservation store's guards took a booking with a key and a foreign key from 104 to 153 µs of the server's CPU.
Its batches now go one part at a time if the application's code could see the difference ([sql-360](bugs/sql-360-a-limit-did-not-see-its-batch.md)). In one run with a harmless trigger, that took three times as long.

## Availability

- While an acceptor is away, a service that dies before its vote holds up its transactions ([check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md)). That is the price of surviving an acceptor that is resumed from a snapshot.
- A transaction whose service contradicts a bare majority can wait for the missing acceptor ([core-14](bugs/core-14-a-contradicted-majority-waits.md)).
- After a machine is replaced, the answer about an earlier abort waits for one of its services ([core-91](bugs/core-91-an-old-abort-waits-for-a-service.md)).
- A joined call that is answered with 408 or a server error aborts its try, where the caller used to choose.
- At MariaDB's default isolation level, joined reads lock, and work that deadlocks takes turns. Calls to two services in opposite orders then commit about five times a second.
- After most acceptors restart, or one is replaced, an earlier abort waits for every service that is connected, however slow ([core-8](bugs/core-8-more-than-f-old-disks.md)).
- SQL that a store cannot read is refused, until it is given grants or marked as trusted. That includes PostgreSQL's functions in C, but for well-known extensions. To call a procedure in MariaDB takes a further grant.
- A joined service with Gin or Echo must add `kwhttp.Guard`. Fastify's routes cannot join.
- A service whose store has been slow stops a handler sooner, but leaves it 2.2 s.
- The vote deadline comes sooner on long links. From a round trip of about 310 ms, a service that takes 2 s never commits.
- A revocation no longer takes a name back from a thief's store, unless it has `--free-name` ([core-251](bugs/core-251-a-theft-withdraws-the-holders-word-too.md)). Until then the right store stays stopped, with its locks.
- A store is not served in another cluster until an operator says so, and a service stops if its PostgreSQL database is loaded from a dump.
- In MariaDB, writes that may change a `FULLTEXT` index, or a table that is versioned by transaction id, are refused. So is turning `unique_checks` off.
- The lease is 2.7 s, where it was 3.
- An emptied store is not served until an operator says so. A restored one waits two seconds, and may need `keelwright force`.

## Formats

Ids, messages, data directories, tickets, every store's tables and the `Store` contract changed. A cluster from `df0bf7a` is refused, and cannot be upgraded in place.
The acceptors' lists are half as long again, each store keeps a receipt of each commit for the retention, and the embedded store writes its log twice.

## Since aeb32630

**The main job is as fast as it was.** These are three pairs in turn on 32 cores, at `aeb32630` and `d5885539`, by `scripts/bench harborline six production duration=10s seed=901`. `production` is `harborline` with six acceptors and `shows_parts`. No run broke a promise.

| load | build | p99 in ms, or the share that failed | CPU a booking, µs | stolen, % |
| --- | --- | --- | --- | --- |
| `harborline` | `aeb32630` | 29.6, 12.2, 13.3 | 813, 795, 806 | 1.4, 0.1, 0.3 |
| | `d5885539` | 15.1, 13.5, 12.4 | 801, 802, 801 | 0.6, 0.1, 0.1 |
| `six` | `aeb32630` | 28.0, 17.4, 18.3 | 838, 847, 848 | 2.7, 0.1, 0.2 |
| | `d5885539` | 19.0, 18.2, 15.8 | 847, 852, 846 | 0.5, 0.1, 0.1 |
| `production` | `aeb32630` | 60%, 49%, 45% | 890, 903, 903 | 2.0, 0.1, 0.0 |
| | `d5885539` | 43%, 52%, 46% | 888, 906, 921 | 0.2, 0.2, 0.0 |

`production` still collapses ([load-24004](bugs/load-24004-listed-parts-collapse-with-no-fault.md)). The SQL paths' costs were counted in statements, and have not been timed.

| fix | what it costs |
| --- | --- |
| [Keys after a restore](keys-after-a-restore.md) | New keys wait for `keelwright lost`, which takes at least 22 s. One entry with no client holds them until it is repaired or they are freed. |
| [A store's check](who-has-the-record.md) | A service that starts takes no work while a group's only majority has a new, old or regained disk. Posts of counts double with several groups. |
| [Switchovers and poolers](switchovers-and-poolers.md) | Up to ten queries a second for each replica, and 100 ms for each start and failover. A pooler needs a direct route beside it, and a statement through it carries one more. A read-only server refuses reads too. |
| [MySQL's switchovers](mysql-switchovers.md) | With a standby, one more statement for a commit and one more round trip for an abort. |
| [Events' ids](event-ids.md) | Steps and joined calls with events take one more round trip in MySQL, and three in PostgreSQL. |
| Tables of one moment | Each SQL replica writes four rows every five seconds, even while idle. |
| A pause beside a restore | Scheduled backups fail until the restored store is repaired. |
| [Repeats to a full peer](work-added-when-behind.md) | A peer that was full may wait 25 ms for its next packet. At a full store, most failed keyed calls get *unknown*. |
| [Version 7](versions-of-messages.md#version-7-and-the-end-of-version-5-on-the-link) | Programs of 0.1.0 are refused. |
