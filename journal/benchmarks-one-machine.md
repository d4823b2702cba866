# Benchmarks on one machine

This is the record of every run at the commits named. [The results](../docs/results.md) have the current figures.

One 32-core machine now carries Harborline's peak as it really is: 400 service processes and 30,000 bookings a second, with 5% of packets lost on every link. Nothing fails, where
`136a0c2` failed about half. **But the p99 is 56 to 78 ms, and the goal is 10.** The machine has no CPU to spare, and [most targets are missed](#targets).

[Separate machines](benchmarks-separate-machines.md) has the same load on 27 of them. [Comparisons](comparisons.md) and [the earlier benchmarks](earlier-benchmarks.md) are from older commits.

## How they were measured

    go run ./cmd/keelwright-lab run scenarios/harborline.toml --out out/harborline --seed 101 [--set load.rate=15000 ...]

The machines were 32-core AMD EPYC virtual machines that ran nothing else, on hosts that did. They differed from one batch of runs to the next, and the first runs on a new one were slower.
Their kernel left about a fifth of the cores idle even with threads waiting. Every run had a fresh seed and its whole history was checked; none on this page had a violation.
Old and new code ran in turn on the same machine. The lab sets no `GOGC`, `GOMAXPROCS` or pinning.

Times are in milliseconds, CPU is in µs for each booking, and the terms are [the lab's](../docs/internals/lab.md). A cell lists its runs in order. ∞ is a percentile that lands on a failed booking.
`harborline`'s disks are **modelled**, unless it says otherwise.

## Targets

Each is judged by its worst run.

| scenario | target | measured | |
| --- | --- | --- | --- |
| `harborline` | failed ≤ 0.01% | none | met |
| | p99 ≤ 25 | 78 | **missed** |
| at 15,000 a second | p99 and lock p99 ≤ 10 | 42 and 37 | **missed** |
| the same with `loss_slot = "200us"` (one run †) | p99 ≤ 13 | 63 | **missed** |
| at 10,000 a second | ≤ 1,600 µs and ≤ 25 switches | 2,522 and 28.4 | **missed** |
| at 15,000 a second with `machine-dies`'s faults (one run †) | gap ≤ 50; failed ≤ 0.01% | 41; 0.009% | met |
| | worst second's p99 ≤ 30 | 242 | **missed** |
| `harborline` on the one real disk (one run †) | failed ≤ 0.1% and p99 ≤ 100 | 8.1% failed | **missed** |
| `peak` | p50, p99 and CPU each ≤ 0.75 of before | 0.88, 0.73 and 0.92 | **missed** but for the p99 |
| an idle service process (one run †) | under 0.2% of a core | 0.19%, with the clients' share | met |
| `peak` with 5 ms each way | p50 ≤ 2.4 and p99 ≤ 3.0 round trips | 3.7 and 6.3 | **missed** |
| `peak` in three zones | p50 ≤ 1.6 and p99 ≤ 2.2 round trips | 2.7 and 5.2 | **missed** |
| `peak` with `vote_no = 0.5` | p99 within 10% of `peak`'s | 14% above | **missed** |
| `peak` with exclusive locks | 95% do not fail | 84% | **missed** |
| `pauses` and `rolling-restart` (`4ce47d0`) | failed ≤ 0.01% | none, in three runs of each | met |
| `hot-rows` (`4ce47d0`) | outside the burst, failed ≤ 0.1% and p99 ≤ 50 | in one run 60 failed in one second, and another had a second of 65 | **missed** |
| | in the burst, no second under 1,800 commits | 809 in the first, and then 1,361 to 1,895 | **missed** |

† On a host that was slower than the others, and with a draft of `f2fed31` that spaced its reads half as far.

The PostgreSQL stores' figures are in [the guide to stores](../docs/guides/stores.md#choosing), with [the reservation store's runs](reservations.md) and [the others'](sql-round-trips.md).
[Overload](overload.md) and [steps](steps.md) have theirs in the journal.

## 400 service processes

| rate | commit | length | failed | p50 | p99 | lock p99 | CPU | switches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | `136a0c2` | 22 s | 60%, 42%, 48% | ∞, 390, 429 | ∞ | 397, 403, 344 | 756, 822, 839 | 14, 15, 16 |
| | `0648242` | 22 s | none | 31, 29, 30 | 74, 65, 69 | 67, 61, 63 | 843, 865, 858 | 8.3, 8.6, 8.5 |
| | **`f2fed31`** | 22 s | none | 30, 25, 24 | 78, 57, 56 | 70, 53, 51 | 859, 865, 866 | 8.2, 8.9, 9.1 |
| 15,000 | `136a0c2` | 22 s | 29%, 7.4%, 7.0% | 293, 192, 183 | ∞ | 367, 288, 284 | 1,534, 1,636, 1,664 | 27, 31, 31 |
| | `0648242` | 22 s | none | 16, 11, 12 | 45, 40, 41 | 44, 37, 38 | 1,595, 1,684, 1,664 | 17, 19, 18 |
| | **`f2fed31`** | 8 s | none | 12, 8.4, 9.1 | 42, 21, 21 | 37, 20, 21 | 1,740, 1,723, 1,716 | 20, 21, 20 |
| 10,000 | `136a0c2` | 8 s | 7.4%, 2.0%, 3.6% | 194, 141, 146 | ∞ | 277, 212, 214 | 2,270, 2,465, 2,452 | 42, 46, 46 |
| | `0648242` | 8 s | none | 10, 4.5, 13 | 38, 10, 39 | 37, 11, 38 | 2,217, 2,339, 2,030 | 25, 27, 24 |
| | **`f2fed31`** | 5 s | none | 7.3, 4.1, 4.3 | 32, 9.2, 9.5 | 30, 9.5, 10 | 2,522, 2,266, 2,264 | 28, 28, 27 |

`136a0c2` alternated with `0648242`, and `f2fed31` ran on another machine. A saturated machine spends all that it has, so the CPU differs little: the old code was saturated even at 10,000.
Some of the gain is [the lab's own](run-to-completion.md#what-is-left), and some of the failures were ended by [the new rule for overload](../docs/concepts/overload.md).

## 16 service processes, on the real disk

`peak` is `0648242`, for 22 s. The others are `f2fed31`, for only 3 s, and none failed a booking unless it says so.

| | p50 before | p50 now | p99 before | p99 now | CPU before | CPU now |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 12, 8.3, 7.6 | 8.1, 6.6, 6.7 | 173, 23, 19 | 18, 13, 14 | 639, 638, 638 | 569, 586, 589 |
| 20% loss | 8.3, 7.9, 7.9 | 7.0, 7.1, 6.9 | 22, 21, 19 | 14, 15, 14 | 685, 681, 673 | 628, 633, 631 |
| losses in runs of 4 | 8.6, 7.8, 7.8 | 6.7, 6.6, 6.6 | 30, 20, 20 | 17, 16, 16 | 622, 608, 621 | 555, 555, 556 |
| 5 ms each way | 42, 40, 41 | 37, 36, 37 | 64, 57, 58 | 62, 60, 63 | 721, 716, 714 | 538, 541, 544 |
| three zones, 5 ms apart | 29, 28, 29 | 27, 25, 27 | 51, 45, 42 | 52, 46, 49 | 657, 658, 665 | 526, 539, 535 |
| exclusive locks | 16, 16, 15 | 13, 10, 11 | ∞ | ∞ | 746, 752, 752 | 741, 718, 716 |

The old code's first `peak` run was on a busy host, and failed 0.5%. With exclusive locks 22 to 23% failed before, and 14 to 16% now. **On long links the p99 is up to a sixth worse,** and so is the time for which locks are held.
In one pair of runs of 5 s †, plain two-phase commit on the same link and participant had a p50 of 4.7 ms and a p99 of 9.4, against our 6.5 and 12.4.

## Where the time goes

The median of each stage, from the histories of single runs of 5 s just before reads were [spaced under load](moderation.md):

| stage | `peak` | `harborline`, 15,000 | 20,000 | 30,000 |
| --- | --: | --: | --: | --: |
| submit to the last lock | 1.8 | 3.5 | 9.3 | 27 |
| a lock to its vote | 0.8 | 0.4 | 0.5 | 0.6 |
| the last vote to the client's answer | 2.6 | 3.7 | 9.1 | 34 |
| in all | 5.6 | 8.5 | 20 | 64 |

The services are quick. What grows is the acceptors' wait for a CPU, and **what uses the CPU is waking 400 processes.** The services take two thirds of it, at about 73 µs for each context switch and
14 µs for each part. A quiet service's profile is flat:

| | share |
| --- | --: |
| Go's scheduler and the kernel's, going to sleep and waking | 31% |
| reading, decrypting and decoding | 13% |
| sending | 10% |
| the handler and the store's prepare | 9% |
| the log's write | 8% |
| the store's maintenance, mostly prewriting the log | 6% |
| setting timers | 4% |

A skeleton with the same packets and syncs, and no store or sessions, had a p99 of 9 ms at this rate on another 32-core machine, with 13 switches a booking. We can afford only 9, and have to wait for
batches to get that few. We did not run the skeleton on these machines. One coordinator for a whole group would halve the p99 at 20,000 a second, but needs an acceptor that uses several cores.
