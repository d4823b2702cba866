# Every run of `35083f81` and two commits near it, against `28b0bb78`

These are the runs behind [the results](../docs/results.md) and [the SQL interfaces' rates](#sql-interfaces), with the warm-ups. None is left out.
They ran on three 32-core AMD EPYC virtual machines that did nothing else, with Go 1.26.8 and each scenario's own seed.
*Old* is `28b0bb78`. *New* is `8e394f71` on machine 1, `35083f81` on machine 2, and `30d64152` on machine 3, since fixes were still being made. Where both builds ran, they took turns, old first. A turn ran several scenarios.

*Stolen* is the time that the host kept from a run, from `/proc/stat`, as a share of the CPU time used, and † marks 3% or more. ∞ means that too many bookings failed for that percentile to exist.
Times are in ms. CPU, packets and bytes are for one booking offered. The worst second is the highest p99 of any second, among bookings that touch no service under a fault. Memory is the most that an acceptor used.

| machine | seconds that its cores waited for the host's, by the host's count, in each turn | CPU seconds in all |
| --- | --- | --: |
| 1 | 61, 13, 1, 2, 1 | 5,808 |
| 2 | 221, 139, 13, 63, 2, 47 | 17,275 |
| 3 | 61, 4, 4, 3, 1, 1 | 13,365 |

## What the runs showed

- **The main job shows no gain over [`126a4212`](runs-at-126a4212.md).** In the one quiet round its p99 was 0.47 of the old build's, where that commit's was 0.43 to 0.51. Both builds were slower on this machine than on that one. We did not run the two newer commits in turn.
- **`fleet` collapsed, and broke P4.** The checker counted 36,265 violations. We read only the first two, which were of the rule `settles`, so we cannot say that all were. Settling took up to 18.8 s.
  It committed 4,000 to 10,000 a second before any fault, 1,000 to 7,000 after the restart, and next to nothing from the blackout to the end. Of its failures, 1,298,167 were refusals, 23,175 unknown and 857 timeouts.
  This was before `fb7715e5` [paced the handshakes of a crowd](thousands-of-processes.md). No other run broke a promise.
- `reshard` failed 3 bookings in the second before its power loss, 15,943 in its three seconds, 1,475 in the next, and no others. Its p99 was 54 ms in the worst second of the first move, and about 25 otherwise.
- `peak` committed 78,000 to 96,000 in each second on a quiet host, whether 100,000 or 150,000 were offered. Its clients and services share the machine, so that is not the limit of a group alone.
- Three zones with 400 processes went from 289 to 332 ms at `126a4212`, to 57 to 68. Steps at 10,000 a second went from 44 to 55 ms, to 44 to 49.
- Several rows are slower than at that commit: 50,000 a second, 22 cores, two threads, `peak` in steps, and 16 services. The machine was slower too, and these runs cannot tell that from a regression.
- With 16 services in three zones, a booking takes 102 packets, against 43 in one zone. We did not trace why.
- `databases` got better with each round, in both builds. We do not know why, and every round counts.
- While machines failed, the longest gap in commits was 106 ms against 57, and settling took 324 ms against 903. Every failure there was *unknown*, in the two seconds around the death of two clients. Every failure in `hot-keys` was a conflict.

## The main job

`scenarios/harborline.toml`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 † | old | 2,293 | 1,199,049 | 60.2 | 254.3 | 181.2 | 708 | 4.9 | 2,791 | ∞ | 456 | 14.7 |
| 2 | 1 † | new | 0 | 1,199,049 | 14.0 | 29.5 | 28.0 | 772 | 8.0 | 3,894 | 38.2 | 404 | 6.2 |
| 2 | 2 | old | 0 | 1,199,049 | 28.9 | 59.3 | 54.1 | 740 | 5.6 | 2,931 | 80.7 | 438 | 1.2 |
| 2 | 2 † | new | 0 | 1,199,049 | 14.2 | 27.7 | 26.5 | 774 | 8.1 | 3,893 | 36.7 | 400 | 4.5 |
| 2 | 3 | old | 0 | 1,199,049 | 22.7 | 44.7 | 41.7 | 742 | 6.0 | 2,971 | 90.2 | 423 | 0.1 |
| 2 | 3 | new | 0 | 1,199,049 | 11.6 | 21.2 | 23.4 | 816 | 8.9 | 3,950 | 28.8 | 400 | 0.4 |

## Two threads a process

`scenarios/harborline.toml --set duration=5s --set cluster.procs=2`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 | new | 0 | 149,822 | 10.9 | 18.8 | 22.4 | 774 | 8.9 | 3,840 | 19.9 | 289 | 1.5 |
| 2 | 2 | new | 0 | 149,822 | 12.3 | 23.3 | 24.4 | 779 | 8.4 | 3,814 | 29.9 | 284 | 1.8 |
| 2 | 3 | new | 0 | 149,822 | 11.3 | 20.0 | 22.7 | 790 | 8.8 | 3,837 | 21.7 | 291 | 0.3 |

## 50,000 a second

`scenarios/harborline.toml --set duration=5s --set load.rate=50000`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 † | new | 18,296 | 249,327 | 199.7 | ∞ | 367.6 | 509 | 4.3 | 2,791 | ∞ | 355 | 3.8 |
| 2 | 2 | new | 5,275 | 249,327 | 122.7 | ∞ | 322.8 | 523 | 4.7 | 3,061 | ∞ | 368 | 1.4 |
| 2 | 3 | new | 0 | 249,327 | 59.4 | 498.7 | 273.2 | 518 | 4.8 | 3,294 | 855.3 | 362 | 0.4 |

## 22 cores, under `taskset -c 0-21`

`scenarios/harborline.toml --set duration=5s`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 | new | 0 | 149,822 | 32.6 | 503.3 | 335.4 | 650 | 6.0 | 3,529 | 577.6 | 313 | 0.7 |
| 2 | 2 | new | 0 | 149,822 | 24.9 | 90.5 | 73.2 | 630 | 6.2 | 3,628 | 120.6 | 305 | 0.0 |
| 2 | 3 | new | 0 | 149,822 | 24.9 | 53.3 | 51.0 | 644 | 6.4 | 3,657 | 69.4 | 309 | 0.0 |

## Loss in slots

`scenarios/harborline.toml --set duration=5s --set network.loss_slot=200us`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 † | new | 0 | 149,822 | 15.8 | 31.0 | 30.2 | 770 | 6.0 | 2,962 | 37.9 | 292 | 7.1 |
| 2 | 2 | new | 0 | 149,822 | 13.2 | 27.2 | 26.4 | 810 | 6.3 | 2,938 | 30.6 | 288 | 0.1 |
| 2 | 3 | new | 0 | 149,822 | 15.0 | 31.0 | 29.0 | 816 | 6.1 | 2,964 | 42.4 | 313 | 1.8 |

## Loss in bursts

`scenarios/harborline.toml --set duration=5s --set network.loss_burst=4`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 † | new | 0 | 149,822 | 15.7 | 35.8 | 33.1 | 765 | 6.4 | 3,305 | 41.0 | 294 | 6.5 |
| 2 | 2 | new | 0 | 149,822 | 12.9 | 28.0 | 28.2 | 817 | 6.9 | 3,326 | 29.1 | 397 | 0.2 |
| 2 | 3 † | new | 0 | 149,822 | 14.6 | 31.0 | 30.5 | 805 | 6.5 | 3,288 | 34.2 | 292 | 3.0 |

## 400 clients

`scenarios/harborline.toml --set duration=5s --set cluster.clients=400 --set load.rate=10000`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 † | new | 0 | 50,148 | 9.9 | 25.5 | 27.2 | 2,019 | 18.4 | 4,483 | 34.8 | 283 | 7.4 |
| 2 | 2 | new | 0 | 50,148 | 8.2 | 20.4 | 24.5 | 2,027 | 19.1 | 4,528 | 25.7 | 241 | 0.1 |
| 2 | 3 | new | 0 | 50,148 | 8.8 | 21.0 | 25.0 | 2,060 | 18.6 | 4,499 | 23.8 | 238 | 1.8 |

## Steps at 10,000 a second

`scenarios/harborline.toml --set duration=5s --set load.style=steps --set load.rate=10000`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 † | new | 0 | 49,711 | 24.3 | 43.6 | 47.1 | 2,519 | 39.1 | 9,072 | 47.0 | 216 | 3.0 |
| 2 | 2 | new | 0 | 49,711 | 25.2 | 43.6 | 47.7 | 2,615 | 39.0 | 9,055 | 46.5 | 216 | 0.8 |
| 2 | 3 † | new | 0 | 49,711 | 28.5 | 49.2 | 52.1 | 2,527 | 37.1 | 8,957 | 51.1 | 218 | 4.1 |

## Steps at 30,000 a second

`scenarios/harborline.toml --set duration=5s --set load.style=steps`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 | new | 33,811 | 149,822 | 763.9 | ∞ | 523.0 | 904 | 10.6 | 5,302 | ∞ | 283 | 0.3 |
| 2 | 2 | new | 38,102 | 149,822 | 601.6 | ∞ | 501.0 | 925 | 10.3 | 5,198 | ∞ | 290 | 0.4 |
| 2 | 3 † | new | 36,908 | 149,822 | 609.3 | ∞ | 476.7 | 903 | 9.6 | 4,968 | ∞ | 269 | 3.0 |

## Six acceptors

`scenarios/harborline.toml --set duration=5s --set cluster.acceptors=6`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 | new | 0 | 150,343 | 15.9 | 32.0 | 31.0 | 816 | 8.8 | 4,338 | 41.7 | 304 | 0.7 |
| 2 | 2 | new | 0 | 150,343 | 12.7 | 21.1 | 24.2 | 820 | 9.6 | 4,380 | 23.7 | 297 | 0.1 |
| 2 | 3 | new | 0 | 150,343 | 19.4 | 39.6 | 37.0 | 834 | 8.6 | 4,312 | 43.7 | 301 | 2.1 |

## 400 processes in three zones

`scenarios/harborline.toml --set duration=5s --set cluster.zones=3 --set network.zone_delay=5ms`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 | new | 0 | 149,822 | 44.4 | 64.6 | 52.6 | 842 | 7.8 | 4,241 | 70.7 | 310 | 0.6 |
| 2 | 2 | new | 0 | 149,822 | 42.0 | 57.0 | 47.7 | 846 | 8.4 | 4,280 | 57.5 | 304 | 0.1 |
| 2 | 3 | new | 0 | 149,822 | 47.1 | 68.2 | 56.4 | 846 | 7.3 | 4,205 | 69.5 | 305 | 1.1 |

## 16 services

`scenarios/harborline.toml --set duration=5s --set cluster.services=16 --set cluster.service_processes=16 --set load.rate=1200`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 | new | 0 | 6,006 | 2.5 | 4.7 | 3.9 | 2,739 | 43.1 | 5,835 | 6.4 | 85 | 0.2 |
| 2 | 2 | new | 0 | 6,006 | 2.3 | 4.4 | 3.7 | 2,526 | 43.2 | 5,849 | 5.9 | 185 | 0.1 |
| 2 | 3 | new | 0 | 6,006 | 2.4 | 4.7 | 3.9 | 2,661 | 43.2 | 5,846 | 5.2 | 186 | 0.1 |

## 16 services in three zones

`scenarios/harborline.toml --set duration=5s --set cluster.services=16 --set cluster.service_processes=16 --set load.rate=1200 --set cluster.zones=3 --set network.zone_delay=5ms`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 | new | 0 | 6,006 | 17.3 | 28.4 | 18.6 | 6,041 | 101.8 | 13,517 | 32.6 | 204 | 0.1 |
| 2 | 2 | new | 0 | 6,006 | 17.3 | 31.8 | 22.3 | 5,815 | 102.0 | 13,590 | 36.5 | 104 | 0.1 |
| 2 | 3 | new | 0 | 6,006 | 17.2 | 28.8 | 21.4 | 5,590 | 102.3 | 13,625 | 32.3 | 104 | 0.1 |

## 16 processes

`scenarios/peak.toml --set duration=5s`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 † | old | 0 | 150,094 | 11.7 | 25.1 | 21.9 | 592 | 6.3 | 3,094 | 28.0 | 195 | 18.2 |
| 2 | 1 † | new | 0 | 150,094 | 8.2 | 16.9 | 14.5 | 696 | 11.8 | 3,950 | 17.8 | 240 | 5.2 |
| 2 | 2 | old | 0 | 150,094 | 7.8 | 16.8 | 14.5 | 612 | 7.6 | 3,285 | 19.1 | 295 | 0.4 |
| 2 | 2 | new | 0 | 150,094 | 7.3 | 16.4 | 13.9 | 704 | 12.4 | 3,989 | 18.0 | 234 | 2.4 |
| 2 | 3 | old | 0 | 150,094 | 7.5 | 14.8 | 13.5 | 594 | 7.8 | 3,306 | 16.3 | 194 | 0.2 |
| 2 | 3 | new | 0 | 150,094 | 7.5 | 14.4 | 12.2 | 708 | 12.4 | 3,983 | 15.1 | 242 | 2.1 |

## 16 processes in three zones

`scenarios/peak.toml --set duration=5s --set cluster.zones=3 --set network.zone_delay=5ms`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 | new | 0 | 150,094 | 21.9 | 31.2 | 25.3 | 823 | 11.2 | 7,340 | 32.4 | 362 | 0.8 |
| 2 | 2 | new | 0 | 150,094 | 21.7 | 30.0 | 24.7 | 815 | 11.3 | 7,341 | 33.1 | 262 | 1.0 |
| 2 | 3 | new | 0 | 150,094 | 21.3 | 31.1 | 24.9 | 814 | 11.3 | 7,351 | 33.4 | 261 | 0.1 |

## 16 processes in steps

`scenarios/peak-steps.toml --set duration=5s`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | 1 | new | 0 | 150,094 | 42.8 | 91.1 | 75.5 | 852 | 17.5 | 7,788 | 105.8 | 354 | 1.6 |
| 2 | 2 | new | 0 | 150,094 | 34.0 | 68.9 | 58.0 | 847 | 19.0 | 7,859 | 72.2 | 252 | 1.0 |
| 2 | 3 | new | 0 | 150,094 | 30.7 | 61.5 | 51.9 | 856 | 19.9 | 7,896 | 65.6 | 251 | 0.1 |

## UDP with no loss

`scenarios/peak.toml --set duration=5s --set network.loss=0`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | 1 † | new | 0 | 150,094 | 6.9 | 15.1 | 12.9 | 651 | 6.6 | 2,024 | 18.3 | 238 | 6.6 |
| 1 | 2 | new | 0 | 150,094 | 5.6 | 11.2 | 9.4 | 642 | 7.4 | 2,062 | 11.7 | 336 | 0.2 |
| 1 | 3 | new | 0 | 150,094 | 5.7 | 9.6 | 8.3 | 648 | 7.4 | 2,061 | 10.5 | 242 | 0.3 |

## TCP with no loss

`scenarios/peak.toml --set duration=5s --set network.loss=0 --set network.udp=false`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | 1 † | new | 0 | 150,094 | 8.2 | 17.9 | 15.4 | 683 | 6.1 | 1,997 | 18.8 | 245 | 9.0 |
| 1 | 2 | new | 0 | 150,094 | 6.0 | 12.2 | 10.1 | 690 | 7.1 | 2,050 | 12.5 | 242 | 0.3 |
| 1 | 3 | new | 0 | 150,094 | 5.7 | 11.1 | 9.4 | 693 | 7.4 | 2,063 | 14.7 | 242 | 0.2 |

## 100,000 a second

`scenarios/peak.toml --set duration=5s --set load.rate=100000`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | 1 † | new | 152,218 | 500,037 | 321.3 | ∞ | 449.8 | 235 | 2.3 | 1,996 | ∞ | 379 | 11.0 |
| 1 | 2 | new | 83,898 | 500,037 | 305.4 | ∞ | 434.4 | 255 | 3.0 | 2,615 | ∞ | 459 | 0.2 |
| 1 | 3 | new | 62,485 | 500,037 | 209.9 | ∞ | 442.9 | 254 | 3.0 | 2,619 | ∞ | 450 | 0.1 |

## 150,000 a second

`scenarios/peak.toml --set duration=5s --set load.rate=150000`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | 1 † | new | 379,539 | 749,584 | ∞ | ∞ | 408.3 | 163 | 1.5 | 1,376 | ∞ | 525 | 5.2 |
| 1 | 2 | new | 305,981 | 749,584 | 367.4 | ∞ | 386.3 | 171 | 1.8 | 1,648 | ∞ | 458 | 0.1 |
| 1 | 3 | new | 308,620 | 749,584 | 362.8 | ∞ | 403.7 | 171 | 1.9 | 1,674 | ∞ | 556 | 0.2 |

## 4,000 endpoints

`scenarios/fleet.toml`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | 1 | new | 1,322,199 | 1,499,111 | ∞ | ∞ | 12550.1 | 932 | 11.0 | 3,211 | ∞ | 609 | 0.7 |

## Adding shards

`scenarios/reshard.toml`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | 1 | new | 17,421 | 750,717 | 7.4 | ∞ | 12.8 | 1,516 | 18.4 | 5,904 | ∞ | 323 | 0.2 |

## Reservations in PostgreSQL

`scenarios/databases.toml --set duration=8s`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 3 | 1 † | old | 33,101 | 239,951 | 216.8 | ∞ | 869.4 | 806 | 3.8 | 2,538 | ∞ | 343 | 4.6 |
| 3 | 1 | new | 6,973 | 239,951 | 183.7 | ∞ | 366.3 | 856 | 6.9 | 3,709 | ∞ | 274 | 0.1 |
| 3 | 2 | old | 4,676 | 239,951 | 55.0 | ∞ | 288.0 | 866 | 4.5 | 2,732 | ∞ | 234 | 0.2 |
| 3 | 2 | new | 4,188 | 239,951 | 132.2 | ∞ | 349.2 | 864 | 7.0 | 3,697 | ∞ | 274 | 0.2 |
| 3 | 3 | old | 0 | 239,951 | 39.1 | 130.9 | 135.9 | 864 | 4.9 | 2,863 | 149.1 | 235 | 0.1 |
| 3 | 3 | new | 0 | 239,951 | 37.5 | 138.5 | 148.6 | 882 | 7.4 | 3,739 | 157.8 | 266 | 0.0 |

## Machines fail

`scenarios/machine-dies.toml --set cluster.service_processes=400 --set cluster.disk=own`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 3 | 2 | old | 273 | 1,769,527 | 23.8 | 119.0 | 80.4 | 762 | 6.1 | 3,023 | 263.8 | 459 | 0.2 |
| 3 | 2 | new | 116 | 1,770,245 | 10.7 | 49.1 | 37.1 | 810 | 9.5 | 4,088 | 140.9 | 466 | 0.2 |

## Hot keys

`scenarios/hot-keys.toml --set duration=8s`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 3 | 1 | old | 120 | 240,383 | 8.1 | 22.1 | 18.1 | 611 | 7.5 | 3,299 | 35.1 | 234 | 2.7 |
| 3 | 1 | new | 184 | 240,383 | 6.8 | 20.6 | 17.7 | 679 | 13.0 | 4,057 | 26.9 | 259 | 0.7 |
| 3 | 2 | old | 46 | 240,383 | 7.4 | 15.8 | 13.8 | 590 | 7.9 | 3,340 | 16.4 | 233 | 0.2 |
| 3 | 2 | new | 90 | 240,383 | 6.2 | 13.1 | 11.2 | 685 | 13.8 | 4,080 | 16.4 | 358 | 0.2 |
| 3 | 3 | old | 36 | 240,383 | 7.4 | 15.6 | 13.5 | 596 | 7.9 | 3,340 | 16.5 | 234 | 0.2 |
| 3 | 3 | new | 65 | 240,383 | 5.6 | 13.3 | 11.4 | 654 | 14.4 | 4,116 | 25.6 | 357 | 0.1 |

## Pauses

`scenarios/pauses.toml`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 3 | 1 † | old | 0 | 899,412 | 8.7 | 22.6 | 18.6 | 569 | 6.6 | 3,194 | 57.7 | 398 | 6.1 |
| 3 | 1 | new | 0 | 899,412 | 6.3 | 16.7 | 13.9 | 643 | 12.4 | 4,039 | 41.0 | 502 | 0.4 |

## The first and third machines' warm-ups

`scenarios/peak.toml --set duration=3s`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | warm-up † | new | 0 | 89,787 | 9.0 | 21.5 | 18.2 | 682 | 11.2 | 3,941 | 26.3 | 333 | 8.1 |
| 3 | warm-up | old | 0 | 89,787 | 8.0 | 17.3 | 15.4 | 613 | 7.6 | 3,287 | 20.9 | 279 | 1.2 |

## The second machine's warm-up

`scenarios/harborline.toml --set duration=10s`

| machine | round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | memory, MB | stolen, % |
| --- | --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | warm-up † | old | 44,317 | 299,329 | 180.0 | ∞ | 379.4 | 703 | 4.0 | 2,370 | ∞ | 314 | 19.6 |

## SQL interfaces

`taskset -c CORES go run ./verify/versus -log-size 192 SYSTEM`, on machine 3, whose host was quiet. Four lanes of eight cores ran side by side on one disk, each in the order below.
The servers were PostgreSQL 15, MariaDB 10.11.19 and MySQL 8.4.2. To warm them, Node and Python had `-rate x16/x16/x16/up`, and Java had `x16` seven times. The books balanced in every trial.

Of [the aims](versus-runs.md), only steps on PostgreSQL clearly meet theirs, with 0.35 of the floor against 0.26, in one run. `Commit` on MySQL has 0.75, but of a floor that is slower than MySQL's HTTP calls, and that we do not trust.
Only reservations with `Commit` take under twice the CPU of a bare driver. Neither `28b0bb78` nor DTM was run.

| lane | system | held a second | a second with 16 callers | CPU a booking, ms |
| --- | --- | --: | --: | --: |
| A | `floor-prepared` | 2,122 | 2,612 | 2.22 |
| A | `commit` | 1,056 | 983 | 6.95 |
| A | `queue` | 1,179 | 954 | 6.99 |
| A | `reserve` | 8,035 | 1,730 | 3.61 |
| A | `node-commit` | 157 | 282 | 24.55 |
| A | `python-commit` | 87 | 158 | 42.44 |
| A | `floor-prepared` | 2,492 | 2,660 | 2.21 |
| A | `commit` | 1,163 | 1,163 | 6.02 |
| B | `floor-http` | 1,475 | 1,374 | 4.59 |
| B | `steps` | 521 | 556 | 11.68 |
| B | `joined` | 216 | 308 | 21.19 |
| B | `joined-grpc` | 235 | 290 | 22.87 |
| B | `reserve-steps` | 1,902 | 717 | 9.26 |
| B | `reserve-joined` | 442 | 442 | 14.67 |
| B | `node-joined` | 90 | 162 | 39.94 |
| C | `floor-maria-xa` | 2,390 | 2,942 | 2.35 |
| C | `maria-commit` | 465 | 496 | 13.88 |
| C | `floor-maria-http` | 1,483 | 1,168 | 5.43 |
| C | `maria-joined` | 161 | 307 | 22.93 |
| C | `maria-steps` | 171 | 326 | 21.40 |
| C | `python-joined` | 86 | 154 | 42.86 |
| C | `java-commit` | 208 | 222 | 31.42 |
| D | `floor-mysql-xa` | 352 | 404 | 7.24 |
| D | `mysql-commit` | 263 | 468 | 14.69 |
| D | `floor-mysql-http` | 661 | 616 | 8.35 |
| D | `mysql-joined` | 87 | 179 | 38.38 |
| D | `mysql-steps` | 119 | 170 | 38.76 |
| D | `java-joined` | 138 | 186 | 36.17 |
