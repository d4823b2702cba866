# Every run of `126a4212` against `28b0bb78`

These are the runs behind that commit's results, with the warm-ups. [Later runs](runs-at-35083f81.md) have replaced them. *New* is `126a4212` and *old* is `28b0bb78`. No run broke a promise.

They ran on three 32-core AMD EPYC virtual machines that did nothing else, with Go 1.26.8 and each scenario's own seed. On each machine the builds took turns, old first, for a warm-up and three rounds. A turn ran several scenarios.
*Stolen* is the time that the host kept from a run, from `/proc/stat`, as a share of the CPU time used. † marks 3% or more, in the run or, by the host's count, in its whole turn. ∞ means that too many bookings failed for that percentile to exist.
Times are in ms. CPU, packets and bytes are for one booking offered. The worst second is the highest p99 of any second, among bookings that touch no service under a fault.

## What the runs showed

- **The main job's wait halved, and its cost rose:** a tenth more CPU, a third more bytes, and over half as many packets again. With 16 processes the CPU rose by about a sixth, for a much smaller gain.
- **`databases` got worse.** Neither build holds its rate, but the new one refused about 4% in two runs of three. We did not trace why. The machine is full there, so the extra packets are the first suspect.
- **Three zones with 400 processes are slow, but that is no regression.** We had suspected one from [a run with a p99 of 399 ms](holding.md#left-to-try). The old build fails a fifth or more of the bookings there.
- **Single runs suggest three more regressions.** `hot-keys` had three times the conflicts. `pauses` had twice the worst second, though its host was a little busier. While machines failed, the longest gap in commits was 83 ms against 51.
- **The second machine's first round was its slowest in most rows,** by up to four times, though little time was stolen. Its host had been busy just before. We do not know the cause, and the round counts.
- In `overload` the new build committed 69,000 to 82,000 a second, and the old 73,000 to 86,000. Both were back to normal a second after it.
- In `slow-participant` the bystanders' p99 was 12.3 ms against 15.5, with at most 439 in doubt against 584. In both builds, over 1% of all bookings still failed in the second after the service recovered.

## The main job

`scenarios/harborline.toml`, on machine 1.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| warm-up † | old | 8,987 | 1,199,049 | 34.0 | 319.5 | 141.1 | 730 | 5.4 | 2,918 | ∞ | 5.7 |
| warm-up | new | 0 | 1,199,049 | 12.2 | 22.7 | 24.8 | 793 | 9.2 | 3,970 | 28.9 | 2.4 |
| 1 | old | 0 | 1,199,049 | 20.8 | 41.2 | 39.4 | 751 | 6.2 | 2,985 | 69.2 | 0.3 |
| 1 | new | 0 | 1,199,049 | 10.1 | 17.8 | 22.2 | 824 | 9.8 | 4,011 | 28.9 | 0.1 |
| 2 | old | 0 | 1,199,049 | 19.3 | 37.5 | 35.0 | 752 | 6.3 | 2,990 | 48.6 | 0.1 |
| 2 | new | 0 | 1,199,049 | 10.0 | 17.5 | 22.4 | 827 | 10.0 | 4,023 | 22.5 | 0.1 |
| 3 | old | 0 | 1,199,049 | 19.1 | 35.6 | 34.3 | 755 | 6.4 | 2,998 | 45.1 | 0.1 |
| 3 | new | 0 | 1,199,049 | 10.2 | 18.2 | 22.3 | 822 | 9.7 | 4,005 | 23.2 | 0.3 |

## Two threads a process

`scenarios/harborline.toml --set duration=10s --set cluster.procs=2`, on machine 1.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| warm-up | new | 0 | 299,329 | 9.9 | 18.1 | 22.2 | 792 | 9.8 | 3,906 | 20.3 | 1.1 |
| 1 | new | 0 | 299,329 | 8.7 | 15.3 | 21.2 | 809 | 10.4 | 3,941 | 17.6 | 0.1 |
| 2 | new | 0 | 299,329 | 8.4 | 14.2 | 21.0 | 808 | 10.5 | 3,949 | 16.8 | 0.1 |
| 3 | new | 0 | 299,329 | 9.1 | 15.7 | 21.3 | 801 | 10.3 | 3,935 | 17.9 | 0.2 |

## The second machine's warm-up

`scenarios/harborline.toml --set duration=5s`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| warm-up | old | 10,835 | 149,822 | 56.4 | ∞ | 307.2 | 798 | 5.0 | 2,800 | ∞ | 1.5 |
| warm-up † | new | 0 | 149,822 | 15.6 | 29.4 | 29.8 | 787 | 8.1 | 3,793 | 32.9 | 7.1 |

## 40,000 a second

`scenarios/harborline.toml --set duration=5s --set load.rate=40000`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 0 | 199,928 | 20.4 | 53.1 | 49.0 | 632 | 6.8 | 3,687 | 63.9 | 0.2 |
| 2 | new | 0 | 199,928 | 15.7 | 31.5 | 30.6 | 642 | 7.0 | 3,714 | 38.9 | 0.1 |
| 3 | new | 0 | 199,928 | 15.9 | 34.4 | 31.7 | 638 | 7.0 | 3,711 | 39.3 | 0.1 |

## 50,000 a second

`scenarios/harborline.toml --set duration=5s --set load.rate=50000`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 3,481 | 249,327 | 57.2 | ∞ | 255.0 | 521 | 5.3 | 3,329 | ∞ | 0.2 |
| 2 | new | 0 | 249,327 | 25.4 | 143.6 | 113.0 | 513 | 5.5 | 3,560 | 189.3 | 0.1 |
| 3 | new | 0 | 249,327 | 30.7 | 136.6 | 129.4 | 517 | 5.6 | 3,552 | 194.0 | 0.1 |

## 22 cores, under `taskset -c 0-21`

`scenarios/harborline.toml --set duration=5s`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 † | old | 16,174 | 149,822 | 119.4 | ∞ | 347.6 | 612 | 4.5 | 2,580 | ∞ | 1.1 |
| 1 | new | 0 | 149,822 | 29.9 | 127.4 | 94.9 | 658 | 7.2 | 3,641 | 152.9 | 0.1 |
| 2 | old | 668 | 149,822 | 39.7 | 80.2 | 70.8 | 601 | 5.0 | 2,780 | ∞ | 0.0 |
| 2 | new | 0 | 149,822 | 16.8 | 38.9 | 37.2 | 640 | 7.8 | 3,774 | 59.6 | 0.0 |
| 3 | old | 0 | 149,822 | 32.9 | 73.9 | 66.9 | 600 | 5.2 | 2,794 | 88.5 | 0.0 |
| 3 | new | 0 | 149,822 | 16.2 | 35.0 | 33.7 | 634 | 8.0 | 3,784 | 50.2 | 0.0 |

## Loss in slots

`scenarios/harborline.toml --set duration=5s --set network.loss_slot=200us`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 0 | 149,822 | 12.2 | 27.5 | 26.9 | 822 | 6.7 | 3,083 | 33.2 | 0.3 |
| 2 | new | 0 | 149,822 | 10.8 | 21.7 | 24.6 | 833 | 7.0 | 3,059 | 26.7 | 0.1 |
| 3 | new | 0 | 149,822 | 10.3 | 20.8 | 23.7 | 830 | 7.1 | 3,066 | 27.0 | 0.0 |

## Loss in bursts

`scenarios/harborline.toml --set duration=5s --set network.loss_burst=4`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 0 | 149,822 | 11.6 | 27.2 | 28.5 | 826 | 7.2 | 3,354 | 29.3 | 0.2 |
| 2 | new | 0 | 149,822 | 10.8 | 27.9 | 27.9 | 830 | 7.3 | 3,326 | 33.4 | 0.1 |
| 3 | new | 0 | 149,822 | 9.7 | 24.9 | 26.4 | 829 | 7.6 | 3,306 | 26.4 | 0.0 |

## 400 clients

`scenarios/harborline.toml --set duration=5s --set cluster.clients=400 --set load.rate=10000`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 0 | 50,148 | 10.8 | 73.7 | 58.9 | 2,192 | 19.7 | 4,575 | 104.3 | 0.2 |
| 2 | new | 0 | 50,148 | 7.1 | 17.9 | 23.2 | 1,950 | 20.6 | 4,598 | 21.5 | 0.1 |
| 3 | new | 0 | 50,148 | 7.6 | 24.5 | 24.9 | 1,981 | 21.0 | 4,626 | 26.8 | 0.0 |

## Steps at 10,000 a second

`scenarios/harborline.toml --set duration=5s --set load.style=steps --set load.rate=10000`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 0 | 49,711 | 31.5 | 55.0 | 55.6 | 2,608 | 41.5 | 9,032 | 61.9 | 0.1 |
| 2 | new | 0 | 49,711 | 30.0 | 53.9 | 54.1 | 2,620 | 42.3 | 9,075 | 58.4 | 0.2 |
| 3 | new | 0 | 49,711 | 26.3 | 44.3 | 47.9 | 2,603 | 44.1 | 9,171 | 48.7 | 0.0 |

## Steps at 30,000 a second

`scenarios/harborline.toml --set duration=5s --set load.style=steps`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 41,170 | 149,822 | 373.8 | ∞ | 475.4 | 958 | 13.0 | 5,181 | ∞ | 0.0 |
| 2 | new | 25,689 | 149,822 | 466.2 | ∞ | 513.3 | 967 | 13.2 | 5,502 | ∞ | 0.0 |
| 3 | new | 32,105 | 149,822 | 497.4 | ∞ | 500.5 | 958 | 13.7 | 5,653 | ∞ | 0.0 |

## 16 services

`scenarios/harborline.toml --set duration=5s --set cluster.services=16 --set cluster.service_processes=16 --set load.rate=1200`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 0 | 6,006 | 2.1 | 3.9 | 3.3 | 2,529 | 43.7 | 5,849 | 3.9 | 0.1 |
| 2 | new | 0 | 6,006 | 2.1 | 4.0 | 3.5 | 2,492 | 43.7 | 5,852 | 4.6 | 0.0 |
| 3 | new | 0 | 6,006 | 2.1 | 3.8 | 3.3 | 2,454 | 43.7 | 5,854 | 6.6 | 0.1 |

## Six acceptors

`scenarios/harborline.toml --set duration=5s --set cluster.acceptors=6`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 0 | 150,343 | 15.4 | 48.4 | 42.7 | 861 | 10.1 | 4,424 | 62.0 | 0.1 |
| 2 | new | 0 | 150,343 | 14.0 | 32.3 | 31.2 | 849 | 9.7 | 4,392 | 45.9 | 0.1 |
| 3 | new | 0 | 150,343 | 14.0 | 36.8 | 31.9 | 840 | 9.7 | 4,385 | 48.1 | 0.1 |

## 400 processes in three zones

`scenarios/harborline.toml --set duration=5s --set cluster.zones=3 --set network.zone_delay=5ms`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 † | old | 97,509 | 149,822 | ∞ | ∞ | 283.4 | 807 | 6.7 | 1,956 | ∞ | 11.8 |
| 1 | new | 0 | 149,822 | 159.6 | 332.3 | 225.8 | 904 | 10.0 | 4,656 | 363.1 | 0.2 |
| 2 | old | 32,516 | 149,822 | 158.5 | ∞ | 225.7 | 890 | 7.6 | 3,084 | ∞ | 0.1 |
| 2 | new | 0 | 149,822 | 134.7 | 288.5 | 195.3 | 961 | 11.5 | 5,050 | 299.3 | 0.1 |
| 3 | old | 60,321 | 149,822 | 668.7 | ∞ | 227.1 | 881 | 8.3 | 2,938 | ∞ | 0.2 |
| 3 | new | 0 | 149,822 | 135.7 | 327.2 | 221.8 | 962 | 11.6 | 5,122 | 357.3 | 0.0 |

## 16 processes

`scenarios/peak.toml --set duration=5s`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 † | old | 0 | 150,094 | 8.8 | 19.4 | 16.3 | 593 | 7.2 | 3,225 | 25.6 | 7.0 |
| 1 † | new | 0 | 150,094 | 7.3 | 17.4 | 14.6 | 687 | 12.3 | 3,992 | 21.6 | 3.0 |
| 2 | old | 0 | 150,094 | 6.8 | 13.5 | 11.9 | 574 | 8.1 | 3,342 | 13.9 | 0.1 |
| 2 | new | 0 | 150,094 | 6.2 | 11.1 | 9.5 | 666 | 13.7 | 4,067 | 12.3 | 0.1 |
| 3 | old | 0 | 150,094 | 7.1 | 12.8 | 11.4 | 565 | 8.0 | 3,330 | 14.1 | 0.1 |
| 3 | new | 0 | 150,094 | 6.1 | 11.8 | 10.1 | 679 | 13.8 | 4,066 | 13.5 | 0.3 |

## 16 processes in steps

`scenarios/peak-steps.toml --set duration=5s`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 0 | 150,094 | 34.6 | 66.7 | 56.6 | 835 | 17.6 | 7,569 | 70.2 | 0.1 |
| 2 | new | 0 | 150,094 | 31.8 | 62.7 | 52.6 | 836 | 18.2 | 7,586 | 79.4 | 0.1 |
| 3 | new | 0 | 150,094 | 29.9 | 57.0 | 48.1 | 825 | 18.7 | 7,605 | 61.3 | 0.0 |

## 16 processes in three zones

`scenarios/peak.toml --set duration=5s --set cluster.zones=3 --set network.zone_delay=5ms`, on machine 2.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | new | 0 | 150,094 | 21.0 | 30.3 | 23.7 | 813 | 11.5 | 7,373 | 40.1 | 0.2 |
| 2 | new | 0 | 150,094 | 21.0 | 28.0 | 23.8 | 811 | 11.5 | 7,375 | 29.8 | 0.2 |
| 3 | new | 0 | 150,094 | 20.9 | 28.8 | 23.9 | 807 | 11.5 | 7,379 | 30.3 | 0.3 |

## Reservations in PostgreSQL

`scenarios/databases.toml --set duration=8s`, on machine 3.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| warm-up † | old | 34,882 | 239,951 | 316.4 | ∞ | 557.1 | 816 | 3.7 | 2,520 | ∞ | 5.3 |
| warm-up | new | 20,946 | 239,951 | 226.9 | ∞ | 521.0 | 858 | 5.8 | 3,549 | ∞ | 0.9 |
| 1 | old | 0 | 239,951 | 174.8 | 336.1 | 345.6 | 856 | 4.5 | 2,727 | 350.1 | 0.1 |
| 1 | new | 10,297 | 239,951 | 226.3 | ∞ | 412.4 | 887 | 6.3 | 3,604 | ∞ | 0.1 |
| 2 | old | 579 | 239,951 | 58.0 | 574.5 | 348.9 | 844 | 4.5 | 2,781 | ∞ | 0.1 |
| 2 | new | 0 | 239,951 | 183.0 | 537.1 | 380.4 | 864 | 6.3 | 3,673 | 840.1 | 0.1 |
| 3 | old | 0 | 239,951 | 61.2 | 173.1 | 183.9 | 861 | 4.4 | 2,707 | 188.5 | 0.2 |
| 3 | new | 9,471 | 239,951 | 201.3 | ∞ | 402.4 | 865 | 6.3 | 3,704 | ∞ | 0.1 |

## Machines fail

`scenarios/machine-dies.toml --set cluster.service_processes=400 --set cluster.disk=own`, on machine 3.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | old | 221 | 1,769,588 | 24.6 | 126.7 | 80.4 | 766 | 6.0 | 2,998 | 277.7 | 0.2 |
| 1 | new | 127 | 1,770,282 | 11.6 | 82.2 | 54.5 | 826 | 9.4 | 4,018 | 221.4 | 0.1 |

## Hot keys

`scenarios/hot-keys.toml --set duration=10s`, on machine 3.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | old | 43 | 300,585 | 7.6 | 16.6 | 14.3 | 614 | 7.7 | 3,321 | 17.8 | 0.3 |
| 1 | new | 141 | 300,585 | 6.5 | 13.2 | 11.3 | 694 | 13.5 | 4,081 | 14.3 | 0.2 |

## Overload

`scenarios/overload.toml --set duration=22s`, on machine 3.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | old | 1,746,338 | 2,818,679 | ∞ | ∞ | 284.4 | 162 | 1.7 | 999 | ∞ | 0.1 |
| 2 | new | 1,754,344 | 2,818,679 | ∞ | ∞ | 349.7 | 173 | 2.7 | 1,242 | ∞ | 0.1 |

## A slow participant

`scenarios/slow-participant.toml --set duration=22s`, on machine 3.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 | old | 131,090 | 660,196 | 7.3 | ∞ | 12.6 | 568 | 8.1 | 3,027 | ∞ | 0.1 |
| 2 | new | 131,043 | 660,196 | 6.1 | ∞ | 9.6 | 649 | 13.6 | 3,658 | ∞ | 0.1 |

## Pauses

`scenarios/pauses.toml`, on machine 3.

| round | build | failed | offered | p50 | p99 | lock p99 | CPU, µs | packets | bytes | worst second | stolen, % |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 3 | old | 0 | 899,412 | 7.0 | 14.8 | 12.5 | 533 | 7.4 | 3,291 | 25.2 | 0.1 |
| 3 | new | 0 | 899,412 | 6.5 | 23.4 | 17.9 | 643 | 12.1 | 4,025 | 50.7 | 0.9 |
