# Earlier benchmarks

These are the figures of commits up to `136a0c2`, kept for the record. [The current ones](benchmarks-one-machine.md) supersede them.
Most are from before the participants could stand in for an acceptor; [the last section](#the-latest-figures) is from after.

## How they were measured

    go run ./cmd/keelwright-lab run scenarios/peak.toml --out out/peak --seed 101 [--set network.loss_burst=4 ...]

The machine is a 32-core Intel Xeon virtual machine with one virtual disk, on which a lone sync takes 0.15 ms. All 27
processes share it, with encryption on and every sync real. Every run's whole history was checked, and none on this page broke
a promise unless it says so. Times are in milliseconds, and the terms are [the lab's](../verify/lab/README.md). Runs lasted 8 s unless
another length is given.

The commit is `48376f9`, unless another is named.

**For these figures the lab kept off the one core that takes the disk's interrupts, and set `GOGC` and `GOMAXPROCS`. It no longer does.** With that core in use, `peak` had a p99 of 12 to 45 ms
in the tuning runs just before `ac10a01`; the [journal](wake-ups.md) says why. **On a second, slower machine several targets are missed** that are met
below: `peak` had a p99 of [10.5 to 13.7 ms](#the-baseline) there, and [Comparisons](comparisons.md) has more, from `ac10a01`.

## Targets

Each is judged by the worst of three runs, unless it says one.

| scenario | target | worst run | |
| --- | --- | --- | --- |
| `peak` | p99 ≤ 10, p99.9 ≤ 25, lock p99 ≤ 10, failed ≤ 0.01% | 7.3, 13.3, 6.6, none | met |
| `peak` against `calm` | at most twice the packets and the bytes | 1.82 and 1.91 times | met |
| | at most 20 packets and 0.5 acceptor syncs | 16.7 and 0.18 | met |
| bursts of 4 | p99 ≤ 20 | 9.2 | met |
| 5 ms each way | p99 ≤ 7 round trips | 4.5 | met |
| 20% loss | p99 ≤ 50, failed ≤ 0.1% | 8.5, none | met |
| 100 a second | p50 ≤ 2 | 1.5 | met |
| 150,000 a second | p99 ≤ 25 | 5.8% were refused | [**missed**](#where-the-time-goes) |
| | acceptors ≤ 50 µs a booking | 29 | met |
| `machine-dies` | gap ≤ 100, worst second's p99 ≤ 50, failed ≤ 0.01% | 13, 18, 0.0018% | met |
| | no lock over 250; ballots: mean ≤ 1.2, max ≤ 3 | 102; 1.0 and 1 | met |
| `slow-participant` | at most 1,500 in doubt | 771 | met |
| | bystanders' p99 ≤ 15; 500 of its bookings commit | 7.4; about 5,700 | met |
| | each second's p99 ≤ 15, from 3 s after | 21, 17 and 16, in three seconds of 21 | **missed** in two runs |
| paused or cut instead (one run each) | the same for bystanders; no lock past the deadline; in doubt | 7.5; 307; 1,490 | met |
| killed instead | the same | ∞, 25 and 8.5; 313; 559 | bystanders **missed** in two runs |
| 50 ms under escrow (one run) | failed ≤ 0.1% | none | met |
| `hot-keys` | p99 ≤ 25, failed ≤ 0.1% | 9.0, 0.013% | met |
| `peak`, exclusive locks | 75% commit; cold p99 ≤ 25 | 86%; 18.8 | met |
| `overload` | 90,000 commits in each second; memory under 1 GB | 97,000; 339 MB | met |
| | p99 ≤ 10 again within 2 s | 7.8 | met |
| 2PC baselines (second machine, `ac10a01`) | five times the rate of `2pc-etcd`; within 1.5 times the median of `2pc` | at least 7.5; at most 1.06 | met |
| `grow` (one run) | failed ≤ 0.01%, worst second's p99 ≤ 50 | none, 29 | met |
| `grow-under-faults` (one run, `85ad717`, on a busy machine) | the same, and no violation | 0.81%, ∞; none | **missed** but for the last; the scenario keeps a service down |
| `idle`: 60 acceptors, 1,200 service processes (one run) | under 2% of a core for each service process | 0.6%, as a mean | met |

The slow seconds of `slow-participant` came 5 to 9 s after the service had recovered, and `peak` has such seconds too. A killed service takes about
200 ms to start again, and the lab counts the 2,700 to 3,200 bookings refused meanwhile as bystanders; in a run of 12 s that is just about one in a hundred.
The 5,700 is a difference: that many fewer were refused than when the service is down. At `ac10a01`, one run in three also missed the targets for
transactions in doubt, the cold p99 and `overload`, so those have little to spare.

## Every run

Packets, bytes, syncs and CPU are for each booking offered. "All" includes the lab's own load generator and recording.

| scenario | seed | p50 | p99 | p99.9 | lock p99 | failed | packets | bytes | acceptor syncs | acceptor µs | all µs |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `peak`, 30 s | 601 | 3.9 | 7.1 | 11.1 | 6.4 | 0% | 16.5 | 3,539 | 0.17 | 119 | 442 |
|  | 602 | 3.8 | 7.1 | 13.3 | 6.5 | 0% | 16.7 | 3,552 | 0.18 | 118 | 438 |
|  | 603 | 4.1 | 7.3 | 11.5 | 6.6 | 0% | 16.2 | 3,510 | 0.16 | 121 | 450 |
| `calm` | 641 | 3.3 | 6.2 | 8.7 | 5.8 | 0% | 9.3 | 1,871 | 0.18 | 98 | 389 |
|  | 642 | 3.5 | 6.1 | 7.3 | 5.6 | 0% | 9.2 | 1,864 | 0.17 | 99 | 388 |
|  | 643 | 3.2 | 6.3 | 12.9 | 5.7 | 0% | 9.4 | 1,877 | 0.18 | 94 | 373 |
| `loss_burst = 4` | 651 | 4.1 | 9.2 | 12.0 | 8.1 | 0% | 15.8 | 3,439 | 0.17 | 116 | 428 |
|  | 652 | 4.0 | 9.2 | 12.1 | 8.3 | 0% | 15.9 | 3,443 | 0.18 | 114 | 423 |
|  | 653 | 3.9 | 9.1 | 11.9 | 8.0 | 0% | 16.2 | 3,466 | 0.18 | 109 | 407 |
| `delay = "5ms"` | 661 | 34.8 | 44.9 | 49.2 | 30.6 | 0% | 9.0 | 4,540 | 0.17 | 143 | 507 |
|  | 662 | 35.0 | 45.0 | 49.8 | 30.2 | 0% | 8.9 | 4,517 | 0.15 | 143 | 502 |
|  | 663 | 34.7 | 44.7 | 48.7 | 29.4 | 0% | 9.1 | 4,557 | 0.17 | 143 | 507 |
| `loss = 0.2` | 671 | 4.1 | 7.8 | 9.9 | 7.0 | 0% | 21.9 | 5,103 | 0.18 | 126 | 475 |
|  | 672 | 4.1 | 8.5 | 11.6 | 7.9 | 0% | 21.8 | 5,095 | 0.17 | 126 | 472 |
|  | 673 | 3.9 | 7.9 | 9.9 | 7.2 | 0% | 22.3 | 5,131 | 0.18 | 123 | 462 |
| 100/s, no loss | 681 | 1.5 | 2.4 | 2.9 | 1.9 | 0% | 31.1 | 3,433 | 3.20 | 2,083 | 6,558 |
|  | 682 | 1.5 | 2.1 | 2.4 | 1.8 | 0% | 31.4 | 3,401 | 3.20 | 2,127 | 6,571 |
|  | 683 | 1.4 | 2.3 | 3.0 | 1.9 | 0% | 30.5 | 3,307 | 3.18 | 1,896 | 5,863 |
| 100,000/s, 5 s | 751 | 6.5 | 12.2 | 17.1 | 10.4 | 0% | 5.9 | 2,635 | 0.05 | 47 | 210 |
| 150,000/s, 4 s | 731 | 21.9 | ∞ | ∞ | 32.6 | 1.623% | 3.0 | 2,387 | 0.02 | 29 | 154 |
|  | 732 | 24.8 | ∞ | ∞ | 30.0 | 2.143% | 3.0 | 2,382 | 0.02 | 29 | 154 |
|  | 733 | 37.0 | ∞ | ∞ | 37.7 | 5.784% | 2.7 | 2,268 | 0.02 | 29 | 157 |
| `hot-keys` | 691 | 4.0 | 8.2 | 13.8 | 6.8 | 0.0021% | 16.4 | 3,489 | 0.17 | 119 | 441 |
|  | 692 | 4.4 | 9.0 | 17.8 | 7.5 | 0.0134% | 16.0 | 3,459 | 0.14 | 117 | 426 |
|  | 693 | 3.6 | 7.4 | 12.1 | 6.1 | 0% | 17.1 | 3,545 | 0.18 | 115 | 420 |
| `machine-dies`, 60 s | 621 | 3.9 | 7.4 | 14.3 | 6.6 | 0.0018% | 15.6 | 3,446 | 0.16 | 111 | 434 |
|  | 622 | 3.7 | 7.2 | 15.0 | 6.5 | 0.0015% | 15.8 | 3,465 | 0.16 | 108 | 423 |
|  | 623 | 3.8 | 7.2 | 14.9 | 6.5 | 0.0012% | 15.7 | 3,456 | 0.16 | 108 | 424 |
| `grow`, 60 s | 741 | 3.9 | 7.7 | 23.4 | 6.9 | 0% | 21.4 | 3,966 | 0.29 | 168 | 512 |

`machine-dies`:

| seed | longest gap | worst second's p99 | longest lock | ballots: mean, max |
| --- | --: | --: | --: | --: |
| 621 | 7.3 | 16.0 | 101 | 1.0, 1 |
| 622 | 10.0 | 15.1 | 102 | 1.0, 1 |
| 623 | 13.3 | 17.7 | 102 | 1.0, 1 |

A slow, dead or contended service. Its refused bookings count as failed, and it is in 45% of them.

| scenario | seed | peak in doubt | bystanders' p99 | cold p99 | longest lock elsewhere | failed |
| --- | --: | --: | --: | --: | --: | --: |
| `slow-participant`, 30 s | 631 | 473 | 7.3 | ∞ | 2,006 | 14.32% |
|  | 632 | 771 | 7.4 | ∞ | 2,009 | 14.38% |
|  | 633 | 771 | 7.2 | ∞ | 2,008 | 14.37% |
| killed instead, for 5 s of 12 | 721 | 559 | 25.1 | ∞ | 313 | 19.3% |
|  | 724 | 285 | 8.5 | ∞ | 305 | 19.4% |
|  | 725 | 295 | ∞ | ∞ | 305 | 19.6% |
| paused | 722 | 1,490 | 7.2 | ∞ | 307 | 18.71% |
| cut off | 723 | 316 | 7.5 | ∞ | 307 | 18.62% |
| 50 ms under escrow, for 5 s of 8 | 711 | 335 | 8.3 | 60.4 | 56.7 | 0% |
| `peak`, exclusive locks | 701 | 566 | ∞ | 18.8 | 33.4 | 12.86% |
|  | 702 | 541 | ∞ | 15.5 | 31.3 | 11.45% |
|  | 703 | 342 | ∞ | 13.4 | 20.3 | 10.92% |

## Where the time goes

**At peak, the disk.** A booking waits for two syncs in a row, and for each the one already under way. Nineteen logs share a
disk that gives 26,000 syncs a second, so each takes 0.6 ms, and by our estimate those waits are 2.2 of the median's 4 ms. The rest is
seven turns of busy loops, each with its wait for a beat. With a quiet disk the median is 1.5 ms. Loss adds 0.4 to 0.8 ms.

**CPU at peak is far from its floor.** A booking costs 440 µs at 30,000 a second and 210 µs at 100,000, so most of it is
the price of waking and syncing often, which buys the low wait. At 90,000 a second system calls were a quarter of an acceptor's
profile and a fifth of a service's. We have not got to where the kernel is most of it.

**At 150,000 a second, an acceptor's one thread.** At `ac10a01`, which refused 15%, its loop was 94% busy. Of that the protocol was half, decoding a sixth, and
the link and reading the rest; no function has more than a few percent. We moved sending to a second thread, sized the epochs'
tables ahead and kept the latest at hand. Clients now also even out the coordinators' load. The next step would be to run the link and the protocol on
separate threads, and the busiest service's one thread is not far behind. Two groups on the one machine refused as many, with 25 of its 31 cores busy; on [separate machines](benchmarks-separate-machines.md)
groups do scale.

**With 400 service processes, this machine.** At 5,000 a second the p99 was 56 and 67 ms (`e384f05`). At `ac10a01` it was 465, and at 30,000 about three
quarters were refused; we have not tried that rate since. `idle` starts in about 30 s, and then its acceptors use 7.5 cores and its services 7.2.
[The journal](idle-sessions.md) says why it once did not start at all.

## Faults at full rate

These ran on `85ad717` while `endurance` and the audit ran beside them on the same machine and disk, so their waits mean
little. Bookings fail while the scenario has no majority or no service.

| scenario | acceptors | rate | seed | transactions | violations | `settle_ms` | failed |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `machine-dies` | 5 | 30,000 | 515 | 1,831,009 | 0 | 112 | 0.00% |
| `blackout` | 3 | 30,000 | 511 | 1,155,049 | 0 | 1,436 | 21.69% |
| `blackout` | 5 | 30,000 | 513 | 1,460,275 | 0 | 519 | 0.02% |
| `old-disk` | 3 | 30,000 | 512 | 1,821,431 | 0 | 461 | 2.25% |
| `old-disk` | 5 | 30,000 | 514 | 1,828,630 | 0 | 816 | 2.03% |
| `grow-under-faults` | 3 | 30,000 | 518 | 2,160,687 | 0 | 591 | 0.81% |
| `postgres` | 3 | 500 | 516 | 21,104 | 0 | 793 | 17.10% |
| `mariadb` | 3 | 500 | 517 | 21,005 | 0 | 3,229 | 13.05% |

On the final code, with the machine to themselves, `blackout` (seed 771) and `old-disk` (772) ran again at 30,000 a second with three acceptors. Neither
broke a promise, in 1,155,975 and 1,823,044 transactions, and they settled within 1,382 and 502 ms.

`endurance` is twenty minutes with six power cuts and one service away for three times the retention. None of its runs broke a promise.

| commit | acceptors | rate | transactions | `settle_ms` | memory, MB | disk, MB |
| --- | --: | --: | --: | --: | --: | --: |
| `85ad717` | 3 | 30,000 | 36,056,207 | 822 | 233 | 455 |
| `65e1551` | 5 | 30,000 | 36,062,497 | 805 | 229 | 437 |

Each minute's peak of memory stayed between 225 and 233 MB from the first minute to the last. It used to creep up by 2 MB a minute, which matched
[the archive's cache](archive.md). Memory holds only open epochs, so it should not depend on `retention`; we did not run two retentions to the end to show it.

## The baseline

`8ec046c` is the first commit that did the whole job. It ran alternately with `9356460`, which lacks only a change to the SQL stores, on the second
machine, for 15 s a run at 30,000 a second. Each entry is one run's p50 / p99.

| | baseline | `9356460` |
| --- | --- | --- |
| no loss | ∞ / ∞, and a promise broken; 12.3 / 40.2; 8.2 / 30.6 | 5.9 / 10.3; 5.5 / 10.0; 5.5 / 9.5 |
| `peak` | 11.6 / 44.5; 10.1 / 45.8; 10.2 / 42.7 | 7.4 / 13.7; 6.0 / 10.5; 6.3 / 11.4 |
| `peak`'s lock p99 | 36.4; 39.0; 31.9 | 12.3; 9.3; 10.2 |
| `peak`'s CPU, µs a booking | 709; 714; 720 | 489; 473; 481 |

Part of that gap is the lab's: the baseline's own did not keep off the disk's core. In the first pair of runs the host also took much more time
from the baseline than from its rival.

## Against the version before

`0db7b87` chose its coordinator at random ([why that changed](steering.md)). These are p99s from the second machine, in alternating runs of
8 s at 30,000 a second and 5% loss. A fault lasts 4 s.

| | `0db7b87` | `48376f9` |
| --- | --- | --- |
| `peak` | 21.1; 12.0; 12.5 | 11.9; 11.8; 11.4 |
| 20 ms are added to one acceptor's links | ∞; 212; ∞ | 13.7; 13.6; 14.1 |
| one acceptor is cut off from the services | 127; 121; 116, each with about 700 failed | 13.1; 12.2; 12.4, with none |
| three zones, 5 ms apart each way | 54.7; 51.9; 51.5 | 36.5; 35.0; 36.4 |

The 21.1 was in a run from which the host took ten times as much as from the others.

## The latest figures

These are from a 32-core AMD EPYC virtual machine, with no tuning by the lab, and with fresh seeds. "Before" is `42e4503` with the lab of `0c91b2d`.
The runs alternated, and are in order. None of the `peak` runs had a violation or a failed booking.

| `peak`, 30 s | before | `905713a` |
| --- | --- | --- |
| p50 | 11.5; 9.1; 7.5 | 15.7; 8.2; 7.7 |
| p99 | 30.7; 27.8; 19.4 | 48.8; 24.9; 20.8 |
| lock p99 | 25.3; 22.8; 16.3 | 40.6; 19.8; 17.4 |
| CPU for each booking, µs | 635; 638; 635 | 598; 646; 642 |
| seconds that the host kept its cores waiting | 101; 35; 4 | 185; 12; 5 |

The p99 follows the host more than the version. In the one quiet pair the new version was 7% slower at the p99, and used 1% more CPU.
In three earlier pairs, with `d32a7c5`, it had the lower p99 each time: 26.1, 21.6 and 20.8 against 28.9, 23.6 and 21.7.

`harborline` is the customer's real shape, with each service in a process of its own. **One such machine cannot yet carry it.** These are the figures to beat.

| `harborline`, 25 s | before | `5ec16cb` |
| --- | --- | --- |
| failed | 70%; 52%; 45% | 61%; 57%; 56% |
| violations of P4 | 6,132 in one run | none |
| lock p99 | 501 to 1,269 | 339 to 376 |
| CPU for each booking offered, µs | 801 to 841 | 811 to 840 |
