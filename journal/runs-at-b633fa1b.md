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
