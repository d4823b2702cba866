# What the fixes since df0bf7a cost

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
