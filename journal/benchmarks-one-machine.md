# Benchmarks on one machine

This is the record of every run at the commits named. [The results](../docs/results.md) have the current figures. **Everything from [At `f2fed31`](#at-f2fed31) on is about older code.**

## From `30f7b83` to `f5a504f`

Each table is one 32-core AMD EPYC virtual machine that ran nothing else. Within each kind of run the rows are in the order in which they ran, and old and new code took turns. No run had a violation.
Times are in milliseconds, CPU is in µs a booking, and ∞ is a percentile that lands on a failed booking. *Stolen* is the share of the machine's CPU that its host took, from `/proc/stat`, over the whole command.
A new machine's first runs are slow, so we warmed each with short runs, which are listed too. `8ec046c`, `42e4503` and `136a0c2` ran with `GOMAXPROCS=32 GOGC=100`, and `42e4503` with `--all-cores`, so that no lab tuned its processes.

### Against `ea3cd28`

**This machine's host took up to a quarter of its CPU, in spells.** `harborline` at its full rate failed bookings in every such spell, with either commit. In the other runs the p99 fell from 65 ms to 36, but the old code had only one.
At 10,000 a second the p99 is 15 ms, where `f2fed31`'s two better runs, on another machine, had under 10. Every run of `ea3cd28`'s `peak` lost some CPU, so the two do not compare; the acceptors' CPU was 134 µs before and about 150 now.

| run | commit | seed | stolen, % | p50 | p99 | lock p99 | failed | offered | CPU |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| warming, 3 s | `ea3cd28` | 902663 | 27.1 | ∞ | ∞ | 537.1 | 70307 | 89883 | 576 |
|  | `ea3cd28` | 980792 | 9.1 | 159.0 | ∞ | 303.6 | 9668 | 90065 | 813 |
| `harborline`, 20 s | `ea3cd28` | 763379 | 11.8 | 51.3 | ∞ | 380.7 | 78003 | 599967 | 768 |
|  | `30f7b83` | 452974 | 20.7 | 106.4 | ∞ | 448.8 | 165301 | 599833 | 600 |
|  | `ea3cd28` | 616003 | 12.5 | 70.5 | ∞ | 399.6 | 77472 | 600137 | 739 |
|  | `30f7b83` | 393326 | 0.1 | 19.1 | 34.8 | 33.9 | 0 | 600434 | 721 |
|  | `ea3cd28` | 763934 | 0.3 | 25.9 | 64.5 | 59.1 | 0 | 600158 | 851 |
|  | `30f7b83` | 590781 | 0.1 | 19.1 | 36.2 | 34.8 | 0 | 600238 | 722 |
| at 15,000, 6 s | `ea3cd28` | 230196 | 1.3 | 9.2 | 25.1 | 23.8 | 0 | 89669 | 1702 |
|  | `30f7b83` | 645387 | 19.7 | 30.9 | ∞ | 196.2 | 6249 | 90387 | 1139 |
|  | `ea3cd28` | 183505 | 0.9 | 8.7 | 23.1 | 22.2 | 0 | 89731 | 1697 |
|  | `30f7b83` | 593657 | 0.1 | 10.0 | 18.5 | 18.3 | 0 | 90484 | 1278 |
|  | `ea3cd28` | 998492 | 0.7 | 10.3 | 25.2 | 24.3 | 0 | 89664 | 1697 |
|  | `30f7b83` | 572732 | 1.5 | 10.1 | 21.6 | 21.8 | 0 | 89736 | 1305 |
| at 10,000, 4 s | `30f7b83` | 578696 | 0.2 | 8.1 | 14.9 | 15.6 | 0 | 39911 | 1651 |
|  | `30f7b83` | 391253 | 0.3 | 8.6 | 14.6 | 15.7 | 0 | 40132 | 1668 |
|  | `30f7b83` | 541226 | 8.7 | 23.0 | 66.0 | 62.7 | 0 | 40236 | 1412 |
| `peak`, 10 s | `ea3cd28` | 105527 | 2.6 | 7.1 | 17.0 | 14.6 | 0 | 299849 | 559 |
|  | `30f7b83` | 200466 | 19.5 | 32.4 | 110.7 | 90.3 | 0 | 299986 | 491 |
|  | `ea3cd28` | 543985 | 17.8 | 15.7 | 52.3 | 49.0 | 0 | 300566 | 515 |
|  | `30f7b83` | 893345 | 0.4 | 7.3 | 15.0 | 12.5 | 0 | 300424 | 580 |
|  | `ea3cd28` | 888326 | 15.1 | 13.6 | 63.2 | 55.1 | 0 | 299527 | 518 |
|  | `30f7b83` | 799752 | 0.3 | 7.1 | 15.3 | 12.6 | 0 | 300174 | 565 |
| `peak-steps`, 5 s | `30f7b83` | 151564 | 3.6 | 44.1 | 95.3 | 78.7 | 0 | 149783 | 784 |
|  | `30f7b83` | 209560 | 4.2 | 50.7 | 97.1 | 83.3 | 0 | 150473 | 766 |
|  | `30f7b83` | 626592 | 6.1 | 58.2 | 156.4 | 132.0 | 0 | 149984 | 727 |

At 10,000 a second there were 21.2, 20.3 and 13.7 context switches a booking.

### Faults, overload, distance and the first baseline

| run | commit | seed | stolen, % | p50 | p99 | lock p99 | failed | offered | CPU |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| warming with `harborline`, 2 s | `0513789` | 542971 | 0.2 | 32.4 | ∞ | 110.1 | 4402 | 59751 | 750 |
|  | `0513789` | 477225 | 1.1 | 27.6 | 105.4 | 95.3 | 0 | 59950 | 743 |
| `peak`, 5 s | `8ec046c` | 249431 | 2.6 | 18.0 | 49.3 | 39.8 | 0 | 150243 | 784 |
|  | `0513789` | 245631 | 0.5 | 7.3 | 14.6 | 12.4 | 0 | 150074 | 591 |
|  | `8ec046c` | 791783 | 0.3 | 11.8 | 29.2 | 25.5 | 0 | 149913 | 788 |
|  | `0513789` | 287622 | 0.1 | 6.8 | 12.8 | 11.3 | 0 | 149974 | 578 |
|  | `8ec046c` | 950117 | 0.1 | 10.1 | 24.5 | 20.6 | 0 | 149463 | 791 |
|  | `0513789` | 677878 | 0.1 | 7.1 | 12.7 | 11.1 | 0 | 150391 | 574 |
| with `system = "2pc"`, 5 s | `0513789` | 345460 | 0.0 | 4.7 | 9.2 | 8.2 | 0 | 150512 | 367 |
|  | `0513789` | 669564 | 0.0 | 4.2 | 8.4 | 7.6 | 0 | 149731 | 375 |
|  | `0513789` | 233049 | 0.0 | 4.3 | 8.4 | 7.5 | 0 | 149407 | 359 |
| with `vote_no = 0.5`, 5 s | `0513789` | 507552 | 0.2 | 7.0 | 13.6 | 11.8 | 0 | 150206 | 594 |
|  | `0513789` | 572622 | 0.1 | 6.9 | 12.2 | 10.6 | 0 | 149816 | 595 |
|  | `0513789` | 691899 | 0.0 | 6.4 | 11.5 | 9.9 | 0 | 149797 | 581 |
| with 5 ms each way, 4 s | `0513789` | 939931 | 0.9 | 29.3 | 40.9 | 24.5 | 0 | 120114 | 739 |
|  | `0513789` | 891131 | 0.1 | 28.0 | 36.7 | 22.1 | 0 | 120660 | 731 |
|  | `0513789` | 194248 | 1.4 | 28.6 | 39.9 | 24.9 | 0 | 119607 | 723 |
| in three zones, 4 s | `0513789` | 220014 | 0.7 | 21.7 | 33.7 | 26.2 | 0 | 120099 | 737 |
|  | `0513789` | 805641 | 0.1 | 20.8 | 27.4 | 22.9 | 0 | 119832 | 718 |
|  | `0513789` | 161795 | 0.1 | 20.8 | 33.7 | 25.3 | 0 | 119714 | 711 |
| with exclusive locks, 4 s | `0513789` | 528496 | 0.5 | 10.8 | ∞ | 23.0 | 16960 | 120120 | 695 |
|  | `0513789` | 917656 | 0.1 | 9.8 | ∞ | 22.1 | 15736 | 119820 | 681 |
|  | `0513789` | 614893 | 0.0 | 8.8 | ∞ | 22.4 | 14171 | 120028 | 655 |
| `machine-dies`, 400 processes at 15,000 | `0513789` | 864788 | 0.1 | 12.1 | 65.7 | 54.1 | 63 | 380835 | 1286 |
|  | `0513789` | 560974 | 0.0 | 10.5 | 46.0 | 40.5 | 43 | 381248 | 1294 |
|  | `0513789` | 903312 | 0.1 | 10.4 | 37.2 | 34.6 | 29 | 380716 | 1270 |
| `overload`, 14 s | `0513789` | 269388 | 0.0 | ∞ | ∞ | 326.4 | 1662571 | 2577910 | 121 |
|  | `0513789` | 489289 | 0.0 | ∞ | ∞ | 344.6 | 1617434 | 2580064 | 122 |
|  | `0513789` | 138858 | 0.1 | ∞ | ∞ | 322.6 | 1666542 | 2579550 | 121 |

`machine-dies` was compressed to 26 s, on modelled disks: its five faults began at 2, 7, 12, 17 and 22 s, and each lasted 2.5 s. The longest gaps in commits were 49.3, 61.7 and 49.5 ms, and the worst seconds' p99s
were 137, 143 and 106 ms. Every failure was *unknown*. Their number depends on the faults and not on the run's length, so as a share of the full 60 s it would be under 0.01%, but we did not run that.

`overload` had its full 8 s of ten times peak, from 3 s on. These are the thousands told that they had committed in each of those seconds. Three attempts to run `2pc-etcd` did not start, since this machine had no etcd.

| commits | worst over best | p99 in the three seconds after |
| --- | --: | --- |
| 79, 88, 93, 90, 89, 89, 95, 84 | 0.83 | ∞, 12.8, 11.4 |
| 79, 93, 97, 99, 98, 87, 90, 98 | 0.80 | 259, 12.3, 12.6 |
| 73, 91, 93, 92, 86, 91, 85, 94 | 0.78 | 174, 11.2, 11.8 |

### PostgreSQL, and against `42e4503`

The general store is `peak` with `store = "postgres"` and eight services, for 3 s. `42e4503`'s CPU leaves out the servers. Neither commit kept a p99 of 25 ms in every run, even at 2,400 a second.

| run | commit | seed | stolen, % | p50 | p99 | lock p99 | failed | offered | CPU |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| warming with `peak`, 2 s | `42e4503` | 695014 | 3.8 | 11.4 | 133.1 | 132.2 | 33 | 60091 | 655 |
| warming with the general store | `42e4503` | 837040 | 0.5 | 9.5 | 75.3 | 69.1 | 0 | 7334 | 4587 |
| `peak`, 5 s | `42e4503` | 760005 | 0.2 | 7.3 | 21.0 | 17.2 | 0 | 149864 | 610 |
|  | `ca985ad` | 654300 | 0.1 | 6.5 | 11.6 | 10.1 | 0 | 150377 | 556 |
|  | `42e4503` | 903398 | 0.2 | 6.8 | 16.7 | 14.5 | 0 | 150309 | 601 |
|  | `ca985ad` | 333114 | 0.0 | 5.5 | 10.3 | 9.0 | 0 | 150188 | 539 |
|  | `42e4503` | 863682 | 2.4 | 8.2 | 21.8 | 17.6 | 0 | 150415 | 616 |
|  | `ca985ad` | 789768 | 0.2 | 7.0 | 13.3 | 11.7 | 0 | 150813 | 568 |
| with `system = "2pc-etcd"`, 4 s | `ca985ad` | 441341 | 0.2 | 527.4 | ∞ | 1352.7 | 3641 | 119988 | 762 |
| the general store at 2,400 | `42e4503` | 760913 | 0.4 | 8.0 | 23.2 | 22.6 | 0 | 7089 | 4819 |
|  | `ca985ad` | 967213 | 0.1 | 7.5 | 75.2 | 69.3 | 0 | 7270 | 8095 |
|  | `42e4503` | 212050 | 0.3 | 7.6 | 18.8 | 17.9 | 0 | 7272 | 4721 |
|  | `ca985ad` | 319288 | 0.3 | 8.5 | 19.6 | 19.7 | 0 | 7342 | 8351 |
|  | `42e4503` | 760793 | 3.5 | 13.1 | 42.7 | 41.9 | 0 | 7066 | 4549 |
|  | `ca985ad` | 240158 | 0.7 | 9.9 | 28.6 | 27.8 | 0 | 7173 | 8369 |
| at 3,000 | `42e4503` | 206116 | 0.1 | 12.8 | 74.2 | 71.2 | 0 | 9175 | 3708 |
|  | `ca985ad` | 564393 | 0.1 | 18.7 | 79.7 | 69.4 | 0 | 9023 | 7296 |
|  | `42e4503` | 471357 | 0.1 | 10.0 | 28.3 | 26.7 | 0 | 8870 | 3906 |
|  | `ca985ad` | 791593 | 0.1 | 14.7 | 40.5 | 39.4 | 0 | 9139 | 7335 |
|  | `42e4503` | 240131 | 0.9 | 15.0 | 36.6 | 33.9 | 0 | 8883 | 3732 |
|  | `ca985ad` | 571842 | 0.3 | 23.0 | 56.9 | 56.3 | 0 | 9197 | 7246 |
| at 3,000, with queued statements | `ca985ad` | 363390 | 0.1 | 9.2 | 27.7 | 27.9 | 0 | 8766 | 7097 |
|  | `ca985ad` | 560994 | 0.1 | 9.5 | 24.6 | 26.4 | 0 | 8965 | 6980 |
|  | `ca985ad` | 891308 | 0.2 | 15.7 | 51.8 | 46.5 | 0 | 9115 | 7017 |
| `databases`, 10 s | `ca985ad` | 366681 | 0.1 | 31.8 | 76.8 | 78.7 | 0 | 300850 | 830 |
|  | `ca985ad` | 256311 | 0.0 | 26.9 | 59.0 | 62.9 | 0 | 299419 | 834 |
|  | `ca985ad` | 905155 | 3.9 | 55.3 | 128.6 | 137.7 | 0 | 300141 | 731 |
| `hot-rows`, 25 s | `ca985ad` | 497175 | 0.2 | 9.3 | ∞ | 61.8 | 5486 | 32011 | 9543 |
|  | `ca985ad` | 146926 | 0.0 | 8.4 | ∞ | 53.1 | 4880 | 31903 | 9210 |
|  | `ca985ad` | 817680 | 3.0 | 26.3 | ∞ | 76.5 | 9627 | 31983 | 10006 |
| with queued statements | `ca985ad` | 628393 | 0.1 | 7.6 | ∞ | 43.5 | 4137 | 32135 | 8702 |
|  | `ca985ad` | 947485 | 0.3 | 8.2 | ∞ | 52.6 | 4803 | 32190 | 8786 |
|  | `ca985ad` | 116012 | 0.1 | 8.2 | ∞ | 64.2 | 4922 | 31832 | 8737 |

`hot-rows` was cut short 3 s after its burst. No booking failed outside the burst and the second after it.

| statements | worst second's p99 outside the burst | commits in each second of the burst |
| --- | --: | --- |
| plain | 24.9 | 1553, 1959, 1927, 1650, 1949, 1838, 1863, 1616 |
| | 19.8 | 1646, 1929, 2018, 1941, 1855, 1710, 2010, 1857 |
| | 70.3 | 1376, 1346, 1260, 1217, 1230, 1311, 1239, 1204 |
| queued | 25.5 | 1758, 2042, 2084, 2027, 1965, 2046, 1937, 2034 |
| | 21.7 | 1602, 1903, 2010, 1927, 2006, 1840, 1899, 1967 |
| | 16.7 | 1423, 1958, 1896, 1964, 1872, 1865, 1916, 1915 |

### Against `136a0c2`, and the customer's scenarios in full

From the second `peak` on, each scenario ran once at its full rate and length. Several take away a majority or a service, or offer too much, so some of their bookings must fail.

| run | commit | seed | stolen, % | p50 | p99 | lock p99 | failed | offered | CPU |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| warming with `peak`, 2 s | `136a0c2` | 245501 | 6.2 | 9.9 | 25.3 | 21.1 | 0 | 60099 | 648 |
| `peak`, 5 s | `136a0c2` | 326271 | 2.3 | 8.9 | 23.0 | 19.0 | 0 | 149681 | 629 |
|  | `f5a504f` | 305508 | 0.7 | 7.4 | 14.1 | 11.9 | 0 | 149943 | 581 |
|  | `136a0c2` | 458510 | 0.1 | 7.1 | 17.6 | 14.9 | 0 | 150272 | 609 |
|  | `f5a504f` | 187835 | 0.2 | 7.2 | 12.8 | 11.3 | 0 | 149882 | 582 |
|  | `136a0c2` | 105329 | 0.0 | 7.0 | 18.5 | 16.1 | 0 | 149773 | 599 |
|  | `f5a504f` | 772994 | 0.0 | 6.2 | 11.5 | 10.0 | 0 | 150044 | 552 |
| warming with `harborline`, 2 s | `f5a504f` | 539724 | 0.1 | 18.5 | 37.2 | 36.8 | 0 | 59692 | 746 |
|  | `f5a504f` | 696926 | 0.1 | 19.2 | 34.9 | 36.3 | 0 | 59590 | 749 |
| `peak` | `f5a504f` | 366678 | 0.4 | 7.1 | 14.7 | 12.3 | 0 | 900041 | 584 |
| `calm` | `f5a504f` | 311062 | 0.1 | 5.5 | 10.8 | 9.2 | 0 | 898935 | 538 |
| `machine-dies` | `f5a504f` | 113850 | 0.1 | 7.1 | 14.9 | 12.6 | 70 | 1771777 | 554 |
| `blackout` | `f5a504f` | 631877 | 0.2 | 8.7 | ∞ | 14.0 | 301913 | 1395132 | 518 |
| `blackout-old` | `f5a504f` | 352414 | 0.3 | 8.4 | 17.6 | 14.1 | 332 | 560821 | 628 |
| `old-disk` | `f5a504f` | 683952 | 0.1 | 7.4 | ∞ | 12.9 | 39966 | 1800545 | 554 |
| `two-disks` | `f5a504f` | 639251 | 0.0 | 2.7 | ∞ | 5.0 | 4449 | 14209 | 2382 |
| `grow` | `f5a504f` | 388132 | 0.1 | 6.8 | 14.2 | 12.4 | 0 | 1799423 | 675 |
| `hiccups` | `f5a504f` | 581998 | 0.1 | 7.0 | 282.1 | 35.6 | 0 | 750638 | 582 |
| `pauses` | `f5a504f` | 265829 | 0.0 | 6.7 | 13.7 | 11.4 | 0 | 899574 | 540 |
| `slow-participant` | `f5a504f` | 884050 | 0.1 | 7.0 | ∞ | 10.9 | 131618 | 899162 | 578 |
| `hot-keys` | `f5a504f` | 495669 | 0.1 | 7.1 | 15.7 | 13.4 | 116 | 899230 | 594 |
| `overload` | `f5a504f` | 713343 | 0.1 | ∞ | ∞ | 351.7 | 1650567 | 3060084 | 192 |
| `hot-rows` | `f5a504f` | 315408 | 0.1 | 9.1 | ∞ | 51.5 | 5778 | 35956 | 9699 |
| `databases` | `f5a504f` | 566688 | 0.1 | 28.0 | 66.2 | 69.1 | 0 | 1199479 | 843 |
| `harborline` | `f5a504f` | 909370 | 0.2 | 18.3 | 32.4 | 31.6 | 0 | 1198936 | 747 |

In `machine-dies` the longest gap was 10.7 ms, and the worst second's p99 was 35.9. In `slow-participant` at most 466 were in doubt, and the bystanders' p99 was 13.1.
The slowest to settle was `slow-participant`, at 2.0 s. `endurance` was not run in full, and `BenchmarkTopRate` was not repeated.

### `harborline` again, and a short `endurance`

**These runs of `harborline` were far worse than the same commit's above.** The host took only 1% of the CPU, though that was several times as much. We kept no figures for each second.
`endurance` was cut to 130 s, with its service down for 50 s and one power loss. Its bystanders' p99 was 15.2.

| run | commit | seed | stolen, % | p50 | p99 | lock p99 | failed | offered | CPU |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| warming, 2 s | `f5a504f` | 673701 | 1.1 | 94.0 | ∞ | 205.6 | 7297 | 60172 | 773 |
| | `f5a504f` | 484897 | 2.2 | 31.5 | 74.3 | 67.3 | 0 | 60062 | 728 |
| `harborline`, 20 s | `f5a504f` | 842330 | 0.7 | 23.7 | 164.1 | 103.9 | 0 | 600056 | 737 |
| | `f5a504f` | 486269 | 1.1 | 21.8 | 632.8 | 113.9 | 2730 | 599596 | 731 |
| `endurance`, 130 s | `f5a504f` | 912249 | 0.1 | 7.2 | 24.9 | 12.8 | 26167 | 3902740 | 606 |

To see whether the commit was the cause, we ran `30f7b83` and `f5a504f` in turn on one more machine. They behaved alike. **The p99 follows what the host takes, even at 1%.** In all twelve runs of the two commits
at this rate, warming aside, it was 32 to 39 ms with at most 0.2% stolen, and 67 ms or more otherwise. In the three runs of 8 s that failed bookings, the first second was by far the worst, and no later one had a p99 above 53 ms.

| run | commit | seed | stolen, % | p50 | p99 | lock p99 | failed | offered | CPU |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| warming, 2 s | `30f7b83` | 153669 | 4.0 | 55.4 | ∞ | 139.8 | 5007 | 59956 | 723 |
| | `30f7b83` | 756204 | 0.2 | 26.2 | 93.0 | 87.4 | 0 | 59853 | 742 |
| `harborline`, 8 s | `30f7b83` | 848961 | 0.3 | 23.3 | 66.9 | 56.5 | 0 | 239893 | 728 |
| | `f5a504f` | 278286 | 1.4 | 26.0 | 159.1 | 139.9 | 111 | 240605 | 719 |
| | `30f7b83` | 156509 | 1.1 | 25.0 | 149.6 | 144.0 | 101 | 239131 | 724 |
| | `f5a504f` | 321097 | 1.2 | 25.4 | 73.1 | 64.9 | 747 | 240007 | 723 |
| | `30f7b83` | 893694 | 0.1 | 18.8 | 39.4 | 37.0 | 0 | 240191 | 743 |
| | `f5a504f` | 637807 | 0.1 | 18.2 | 32.1 | 32.8 | 0 | 240150 | 741 |

## At `f2fed31`

One 32-core machine now carries Harborline's peak as it really is: 400 service processes and 30,000 bookings a second, with 5% of packets lost on every link. Nothing fails, where
`136a0c2` failed about half. **But the p99 is 56 to 78 ms, and the goal is 10.** The machine has no CPU to spare, and [most targets are missed](#targets).

[Separate machines](benchmarks-separate-machines.md) has the same load on 27 of them. [Comparisons](comparisons.md) and [the earlier benchmarks](earlier-benchmarks.md) are from older commits.

## How they were measured

    go run ./cmd/keelwright-lab run scenarios/harborline.toml --out out/harborline --seed 101 [--set load.rate=15000 ...]

The machines were 32-core AMD EPYC virtual machines that ran nothing else, on hosts that did. They differed from one batch of runs to the next, and the first runs on a new one were slower.
Their kernel left about a fifth of the cores idle even with threads waiting. Every run had a fresh seed and its whole history was checked; none on this page had a violation.
Old and new code ran in turn on the same machine. The lab sets no `GOGC`, `GOMAXPROCS` or pinning.

Times are in milliseconds, CPU is in µs for each booking, and the terms are [the lab's](../verify/lab/README.md). A cell lists its runs in order. ∞ is a percentile that lands on a failed booking.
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
