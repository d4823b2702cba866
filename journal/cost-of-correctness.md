# What the fixes since df0bf7a cost

[Each bug's file](bugs/README.md) has its own cost. This entry has their sum, and the largest.

## Speed

`df0bf7a` and `335b50f` ran in turn on one 32-core virtual machine, three times each, for 15 s at 30,000 bookings a second. Every run is shown, in order. None broke a promise.
The last column is how long the machine waited for its host, over a pair of runs.

| commit | `peak` p99, ms | `harborline` p99, ms | `harborline` failed, % | CPU for both, s | wait for the host, s |
| --- | --: | --: | --: | --: | --: |
| `df0bf7a` | 92 | ∞ | 1.0 | 879 | 34 |
| `335b50f` | 25 | 178 | 0 | 867 | 65 |
| `df0bf7a` | 21 | 43 | 0 | 854 | 35 |
| `335b50f` | 14 | 54 | 0 | 871 | 5 |
| `df0bf7a` | 13 | 37 | 0 | 858 | 1 |
| `335b50f` | 14 | 43 | 0 | 882 | 6 |

No booking of `peak` failed. In the quietest runs the fixes cost about a tenth of `peak`'s p99, between a sixth and a half of `harborline`'s, and 1 to 3% more CPU.
In a set at `35abaa4`, on a busier host, `harborline` failed 0, 13.3 and 0% of its bookings, against 2.3, 0 and 3.5%.

An earlier set, shortly before `1c4214d`, ran while the host took a third of the CPU or more. There `peak` failed 3.1%, 2.6% and none of its bookings, against none for `df0bf7a`; we did not find out why.
`harborline` failed 35 to 51%, against 38 to 54%. None of those runs broke a promise either.

The PostgreSQL and MariaDB stores make more statements for each part, and have been measured only in single noisy runs. A joined vote in PostgreSQL takes a second flush. Each statement in MariaDB takes another round trip, which took a part of one statement from 3.0 to between 3.9 and 7.4 ms of CPU.
Since then MariaDB's votes have gained a flush, and its statements a round trip for each table that they read. The PostgreSQL store has one more connection, which watches for lock waits.
The reservation store's guards took a booking with a key and a foreign key from 104 to 153 µs of the server's CPU.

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
- The lease is 2.7 s, where it was 3.
- An emptied store is not served until an operator says so. A restored one waits two seconds, and may need `keelwright force`.

## Formats

Ids, messages, data directories, tickets, every store's tables and the `Store` contract changed. A cluster from `df0bf7a` is refused, and cannot be upgraded in place.
The acceptors' lists are half as long again, each store keeps a receipt of each commit for the retention, and the embedded store writes its log twice.
