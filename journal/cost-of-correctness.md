# What the fixes since df0bf7a cost

[Each bug's file](bugs/README.md) has its own cost. This entry has their sum, and the largest.

## Speed

`df0bf7a` and `1c4214d` ran in turn on one 32-core virtual machine, three times each, for 15 s at 30,000 bookings a second. Every run is shown, in order. None broke a promise.

| scenario | commit | p50, ms | p99, ms | failed, % | CPU a booking, µs |
| --- | --- | --: | --: | --: | --: |
| `peak` | `df0bf7a` | 9.1 | 21 | 0 | 576 |
| `peak` | `1c4214d` | 9.0 | 22 | 0 | 580 |
| `peak` | `df0bf7a` | 7.2 | 178 | 0 | 584 |
| `peak` | `1c4214d` | 7.2 | 14 | 0 | 589 |
| `peak` | `df0bf7a` | 6.4 | 12 | 0 | 560 |
| `peak` | `1c4214d` | 7.2 | 14 | 0 | 582 |
| `harborline` | `df0bf7a` | 40 | ∞ | 5.97 | 670 |
| `harborline` | `1c4214d` | 28 | 111 | 0 | 746 |
| `harborline` | `df0bf7a` | 20 | 41 | 0 | 723 |
| `harborline` | `1c4214d` | 22 | 48 | 0 | 747 |
| `harborline` | `df0bf7a` | 18 | 32 | 0 | 743 |
| `harborline` | `1c4214d` | 20 | 43 | 0 | 754 |

The host was busiest in the first pair. In the last, when it was quietest, `peak`'s p99 was a seventh higher and `harborline`'s a third. Each takes 1 to 4% more CPU.

An earlier set, a few commits before, ran while the host took a third of the CPU or more. There `peak` failed 3.1%, 2.6% and none of its bookings, against none for `df0bf7a`; we did not find out why.
`harborline` failed 35 to 51%, against 38 to 54%. None of those runs broke a promise either.

The PostgreSQL and MariaDB stores make more statements for each part, and were not measured. In one run the reservation store's guards took a booking with a key and a foreign key from 104 to 153 µs of the server's CPU.

## Availability

- While an acceptor is away, a service that dies before its vote holds up its transactions ([check-10](bugs/check-10-a-dead-service-holds-up-a-whole-majority.md)). That is the price of surviving an acceptor that is resumed from a snapshot.
- A transaction whose service contradicts a bare majority can wait for the missing acceptor ([core-14](bugs/core-14-a-contradicted-majority-waits.md)).
- At MariaDB's default isolation level, joined reads lock, and work that deadlocks takes turns. Calls to two services in opposite orders then commit about five times a second.
- SQL that a store cannot read is refused, until it is given grants or marked as trusted.
- The vote deadline comes sooner on long links. From a round trip of about 310 ms, a service that takes 2 s never commits.
- The lease is 2.7 s, where it was 3.
- An emptied store is not served until an operator says so. A restored one waits two seconds, and may need `keelwright force`.

## Formats

Ids, messages, data directories, tickets, every store's tables and the `Store` contract changed. A cluster from `df0bf7a` is refused, and cannot be upgraded in place.
The acceptors' lists are half as long again, each store keeps a receipt of each commit for the retention, and the embedded store writes its log twice.
