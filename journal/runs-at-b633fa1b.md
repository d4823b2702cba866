# Every run of `b633fa1b`

These are the runs behind [the results](../docs/results.md), with the warm-ups. None is left out.
They ran on 32-core AMD EPYC virtual machines that did nothing else, with Go 1.26.8 and each scenario's own seed.

*Stolen* is the time that the host kept from a run, from `/proc/stat`, as a share of the CPU time used. ∞ means that too many bookings failed for that percentile to exist.
Times are in ms. CPU, packets and bytes are for one booking offered. The worst second is the highest p99 of any second, and the gap the longest time with no commit, among bookings that touch no service under a fault. Memory is the most that an acceptor used.

## In turn with `28b0bb78`

*Old* is `28b0bb78`. The builds took turns on one machine, old first, and a turn ran all three loads. No run had a violation, and every failure was a refusal.

| load | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | gap | settling | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `harborline`, 4 s | warm-up | old | 3,698 | 119,864 | 42.6 | ∞ | 252.3 | 802 | 5.2 | 2,879 | ∞ | 247 | 43.2 | 1602.0 | 0.3 |
| `harborline`, 4 s | warm-up | new | 0 | 119,864 | 11.2 | 19.1 | 22.6 | 806 | 8.8 | 3,838 | 22.1 | 291 | 4.1 | 216.2 | 1.2 |
| `harborline`, 40 s | 1 | old | 0 | 1,199,049 | 27.0 | 102.8 | 76.9 | 764 | 5.7 | 2,967 | 169.6 | 426 | 30.1 | 1046.9 | 0.3 |
| `harborline`, 40 s | 1 | new | 0 | 1,199,049 | 11.3 | 21.5 | 23.2 | 799 | 8.9 | 3,953 | 30.9 | 400 | 7.1 | 228.1 | 1.6 |
| `harborline`, 40 s | 2 | old | 0 | 1,199,049 | 23.6 | 44.9 | 42.4 | 733 | 5.9 | 2,961 | 52.7 | 421 | 15.4 | 572.2 | 0.4 |
| `harborline`, 40 s | 2 | new | 0 | 1,199,049 | 9.3 | 16.0 | 21.3 | 804 | 9.8 | 4,010 | 20.1 | 394 | 5.6 | 225.2 | 0.1 |
| `harborline`, 40 s | 3 | old | 0 | 1,199,049 | 23.5 | 46.3 | 44.1 | 739 | 5.9 | 2,957 | 62.3 | 418 | 15.4 | 364.7 | 0.5 |
| `harborline`, 40 s | 3 | new | 0 | 1,199,049 | 9.3 | 15.5 | 21.2 | 805 | 9.8 | 4,010 | 19.2 | 396 | 8.5 | 249.9 | 0.1 |
| `peak`, 5 s | 1 | old | 0 | 150,094 | 7.4 | 12.8 | 11.1 | 583 | 7.9 | 3,315 | 13.2 | 193 | 4.0 | 50.0 | 0.2 |
| `peak`, 5 s | 1 | new | 0 | 150,094 | 7.4 | 14.5 | 12.0 | 690 | 12.4 | 3,984 | 15.7 | 342 | 2.5 | 38.3 | 3.4 |
| `peak`, 5 s | 2 | old | 0 | 150,094 | 7.2 | 13.2 | 11.6 | 575 | 7.9 | 3,319 | 15.2 | 294 | 2.3 | 27.5 | 0.1 |
| `peak`, 5 s | 2 | new | 0 | 150,094 | 6.2 | 11.2 | 9.4 | 677 | 13.8 | 4,066 | 12.5 | 242 | 3.4 | 30.8 | 0.2 |
| `peak`, 5 s | 3 | old | 0 | 150,094 | 7.3 | 12.3 | 10.7 | 582 | 7.9 | 3,315 | 12.7 | 194 | 2.6 | 29.0 | 0.1 |
| `peak`, 5 s | 3 | new | 0 | 150,094 | 6.2 | 11.1 | 9.3 | 689 | 13.8 | 4,065 | 12.3 | 336 | 2.3 | 41.3 | 0.1 |
| `peak`, 5 s, `load.rate=100000` | 1 | old | 91,548 | 500,037 | 230.9 | ∞ | 341.5 | 254 | 2.3 | 1,995 | ∞ | 326 | 11.7 | 1713.8 | 0.5 |
| `peak`, 5 s, `load.rate=100000` | 1 | new | 111,722 | 500,037 | 230.8 | ∞ | 425.2 | 249 | 2.7 | 2,314 | ∞ | 517 | 19.0 | 1535.5 | 3.5 |
| `peak`, 5 s, `load.rate=100000` | 2 | old | 88,818 | 500,037 | 214.4 | ∞ | 304.9 | 255 | 2.2 | 1,954 | ∞ | 323 | 12.9 | 1460.7 | 0.2 |
| `peak`, 5 s, `load.rate=100000` | 2 | new | 105,991 | 500,037 | 361.2 | ∞ | 561.7 | 256 | 2.8 | 2,511 | ∞ | 472 | 16.8 | 1930.3 | 0.2 |
| `peak`, 5 s, `load.rate=100000` | 3 | old | 54,828 | 500,037 | 207.4 | ∞ | 378.9 | 256 | 2.3 | 2,012 | ∞ | 335 | 17.3 | 1506.6 | 0.1 |
| `peak`, 5 s, `load.rate=100000` | 3 | new | 72,400 | 500,037 | 265.5 | ∞ | 438.0 | 254 | 3.0 | 2,651 | ∞ | 467 | 11.2 | 1645.9 | 0.0 |

## Scenarios at their full length

Each ran once, in this order, on a second machine.

| scenario | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | gap | settling | stolen, % | violations | failures |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| warm-up: `harborline`, 4 s | 1,239 | 119,864 | 19.6 | ∞ | 138.5 | 765 | 6.9 | 3,726 | ∞ | 301 | 14.2 | 1407.2 | 5.3 | 0 | 1,239 refused |
| `machine-dies`, `cluster.service_processes=400`, `cluster.disk=own` | 135 | 1,769,717 | 16.4 | 152.7 | 102.3 | 766 | 7.6 | 3,891 | 540.4 | 464 | 73.3 | 900.1 | 8.2 | 0 | 135 unknown |
| `two-disks` | 4,408 | 13,908 | 2.6 | ∞ | 3.7 | 2,739 | 28.7 | 5,095 | ∞ | 209 | 1189.8 | 287.2 | 0.1 | 0 | 4,408 refused |
| `blackout-old` | 233 | 554,553 | 8.0 | 42.4 | 29.1 | 712 | 10.7 | 4,020 | 150.4 | 360 | 3549.5 | 175.9 | 0.4 | 0 | 233 unknown |
| `overload` | 1,763,912 | 3,058,574 | ∞ | ∞ | 318.7 | 217 | 3.5 | 1,472 | ∞ | 545 | 16.7 | 1259.1 | 0.2 | 0 | 1,763,912 refused |
| `slow-participant` | 131,549 | 899,842 | 6.4 | ∞ | 10.0 | 667 | 13.6 | 3,826 | ∞ | 348 | 3.0 | 2029.2 | 0.2 | 0 | 131,542 refused, 7 conflicts |
| `hot-keys` | 338 | 900,737 | 6.3 | 13.2 | 11.2 | 696 | 13.7 | 4,168 | 18.0 | 462 | 3.0 | 79.0 | 0.2 | 0 | 338 conflicts |
| `fleet` | 486,576 | 1,499,111 | 438.0 | ∞ | 873.0 | 883 | 10.0 | 3,587 | ∞ | 777 | 5894.4 | 9096.5 | 0.0 | 24,139 | 476,135 refused, 92 timeouts, 10,349 unknown |
| `reshard` | 17,224 | 750,717 | 7.7 | ∞ | 14.2 | 1,562 | 18.1 | 5,870 | ∞ | 321 | 8.5 | 673.7 | 0.1 | 0 | 16,469 refused, 732 conflicts, 3 timeouts, 20 unknown |
| `databases` | 22,573 | 1,200,125 | 102.3 | ∞ | 394.8 | 866 | 6.8 | 3,874 | ∞ | 401 | 26.2 | 1657.4 | 0.1 | 0 | 22,573 refused |
| `hot-rows` | 12,695 | 35,341 | 294.7 | ∞ | 78.9 | 7,235 | 35.0 | 4,595 | ∞ | 152 | 68.5 | 2303.6 | 0.1 | 0 | 12,695 refused |
| `pauses` | 0 | 899,412 | 6.0 | 15.5 | 12.9 | 625 | 12.8 | 4,064 | 30.1 | 424 | 11.9 | 153.5 | 0.1 | 0 |  |
| `hiccups` | 0 | 749,724 | 6.1 | 272.4 | 30.1 | 663 | 14.2 | 4,179 | 347.9 | 367 | 479.6 | 653.8 | 0.1 | 0 |  |
| `old-disk` | 43,959 | 1,799,530 | 6.4 | ∞ | 40.1 | 632 | 12.0 | 4,063 | ∞ | 381 | 1485.2 | 301.8 | 0.1 | 0 | 43,959 refused |
| `blackout` | 301,238 | 1,393,559 | 8.2 | ∞ | 15.0 | 595 | 9.3 | 3,210 | ∞ | 390 | 10078.0 | 769.9 | 0.3 | 0 | 299,717 refused, 1,521 unknown |
| `peak` | 0 | 899,379 | 5.8 | 10.5 | 8.9 | 652 | 14.2 | 4,179 | 12.1 | 362 | 3.2 | 37.2 | 0.1 | 0 |  |

Time ran out before `grow`, `zone-dies`, `calm`, and `machine-dies` with its own 16 processes. [The results](../docs/results.md#not-measured) list what else was not run.

## What the runs showed

- **`fleet` still breaks P4.** A report lists only 100 violations, so we checked the history again with a checker that printed the rule of each. All 24,139 were of `settles`.
  It failed 3 to 24% in each of its first eight seconds, under 0.5% in the next twelve, and 3 to 63% between the kill and the blackout. In its last second, 12 s after the power returned, it still failed 9%.
- **`peak` at 100,000 a second refused more than the old build in all three pairs,** though the ranges overlap. Its two quiet runs refused 14 and 21%, where [`8e394f71`](runs-at-35083f81.md) refused 12 and 17% on another machine.
  The [limit that a process's services share](saturated-hosts.md) is new since then. We did not measure it by itself.
- **The worst second of `machine-dies` went from 141 ms at `30d64152` to 540.** But the host kept 8.2% of this run's time, and 0.2% of that one's. So this run cannot say whether the slower timers of a process that is short of CPU cost anything.
- The main job has little slack on a busy host: the second machine's warm-up refused 1% of its bookings.
- In `slow-participant`, over 1% of the bookings that touched no service under a fault failed in at least one second. We did not look at which second, or why.
- `reshard` failed 33 to 38% in the three seconds of its power loss, 10% in the next, and under 0.5% in any other.
