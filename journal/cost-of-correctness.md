# What the fixes since df0bf7a cost

[Each bug's file](bugs/README.md) has its own cost. This entry has their sum, and the largest.

## Speed

`df0bf7a` and `2e41a96` ran in turn on one 32-core virtual machine, three times each, for 15 s at 30,000 bookings a second. Every run is shown, in order. None broke a promise.

| scenario | commit | p50, ms | p99, ms | failed, % | CPU a booking, µs |
| --- | --- | --: | --: | --: | --: |
| `peak` | `df0bf7a` | 10.7 | 24 | 0 | 594 |
| `peak` | `2e41a96` | 7.7 | 16 | 0 | 596 |
| `peak` | `df0bf7a` | 8.0 | 17 | 0 | 590 |
| `peak` | `2e41a96` | 7.7 | 16 | 0 | 594 |
| `peak` | `df0bf7a` | 6.8 | 269 | 0 | 573 |
| `peak` | `2e41a96` | 7.0 | 13 | 0 | 578 |
| `harborline` | `df0bf7a` | 38 | ∞ | 1.56 | 710 |
| `harborline` | `2e41a96` | 28 | 93 | 0 | 739 |
| `harborline` | `df0bf7a` | 22 | 45 | 0 | 711 |
| `harborline` | `2e41a96` | 24 | 79 | 0 | 742 |
| `harborline` | `df0bf7a` | 18 | 33 | 0 | 741 |
| `harborline` | `2e41a96` | 20 | 41 | 0 | 750 |

`peak` is no slower. `harborline` takes 1 to 4% more CPU, and in the last pair, when the host was quietest, its p99 was a quarter higher. The host was busiest in the first pair.
The SQL stores were not measured again.

## Availability

- A transaction whose service contradicts a bare majority waits for the missing acceptor ([core-14](bugs/core-14-a-contradicted-majority-waits.md)).
- At MariaDB's default isolation level, joined reads lock. With six clients that each looked for a new key and inserted it, 546 of 842 transactions aborted, against none at READ COMMITTED.
- The vote deadline comes sooner on long links. At a round trip of 300 ms, a service that takes 2 s never commits.
- The lease is 2.7 s, where it was 3.
- An emptied store is not served until an operator says so, and a restored one may need `keelwright force`.

## Formats

Messages, data directories, tickets and the `Store` contract changed, and the embedded store writes its log twice. A cluster from `df0bf7a` is refused, and cannot be upgraded in place.
