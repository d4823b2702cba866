# Every SQL interface, from one commit

**Problem.** The work on [PostgreSQL](postgres-speed.md), [MariaDB and MySQL](xa-cost.md) and [the agent](lending-a-connection.md) was timed on a few loaded cores. Its aims are for eight, so we measured `6f59c382` there.

**Nearly every aim is missed.** The books balanced in every trial that finished.

| interface | aim, as a share of its floor's held rate | measured | CPU over its floor's, where the aim is 2 |
| --- | --: | --- | --- |
| `Commit` on PostgreSQL | 0.65 | 0.28 to 0.41 | 2.8 to 4.2 |
| steps | 0.26 | 0.18, 0.21 | 2.8, 3.4 |
| joined calls over HTTP | 0.26 | 0.07 to 0.10 | 4.8 to 6.3 |
| joined calls over gRPC | 0.26 | 0.12 | 4.9 |
| `Commit` on MariaDB | 0.3 | 0.05, 0.11 | 8.9, 10.8 |
| `Commit` on MySQL | 0.3 | 0.87 and 3.00, of a floor that we do not trust | 2.3, 2.4 |
| joined calls on MariaDB | 0.2 | 0.18 | 5.9 |
| joined calls on MySQL | 0.2 | no rate held | 5.3 |
| Node, Python and Java, beside Go | 0.7 | no rate held; with 16 callers, 0.10 to 0.14 for `Commit` and 0.48 to 0.52 joined | |

DTM was not measured again. Its shares of 0.26 for `Commit` on PostgreSQL, and 0.13 otherwise, are from an earlier study.

## Method, and what spoiled it

The virtual machine had 32 AMD EPYC cores and one disk, and ran nothing else. The servers were PostgreSQL 15.18, MariaDB 10.11.19 and MySQL 8.4.2.
Four copies of [`verify/versus`](../verify/versus/README.md) ran side by side, each under `taskset` on eight cores, and each with its own floors. A rate is tried for two seconds.

- We expected a quiet machine. But in those 383 s its cores waited 1,088 s for the host's, beside 6,301 s of work. In the run on 32 cores they waited 4 s.
- One stall fails a rate, so held rates vary up to fourfold. CPU a booking varies by under a half, and is the better guide.
- The floors suffered too. `floor-http` in run A, `floor-maria-http` in D and both floors in F gave out with over half their cores idle, perhaps on the shared disk. Shares of those are too high.
- MySQL's XA floor takes six or seven times the CPU of MariaDB's, and we do not know why.

Next time, run one at a time, with a longer `-duration`. A time limit ended the last runs, and the trials that it cut short have no row.

## Eight cores

| run | system | held a second | share | a second with 16 callers | CPU a booking, ms |
| --- | --- | --: | --: | --: | --: |
| A | `floor-prepared` | 1,288 | | 1,966 | 3.03 |
| A | `commit` | 421 | 0.33 | 482 | 11.38 |
| A | `queue` | 644 | 0.50 | 644 | 9.81 |
| A | `reserve` | 4,640 | 3.60 | 734 | 7.66 |
| A | `floor-http` | 433 | | 534 | 7.45 |
| A | `steps` | 90 | 0.21 | 307 | 20.68 |
| A | `joined` | 32 | 0.07 | 168 | 36.10 |
| A | `joined-grpc` | 50 | 0.12 | 168 | 36.46 |
| A | `reserve-joined` | 254 | 0.59 | 292 | 21.58 |
| A | `reserve-steps` | 741 | 1.71 | 454 | 13.52 |
| B | `floor-prepared` | 1,707 | | 1,116 | 3.82 |
| B | `commit` | 704 | 0.41 | 614 | 10.74 |
| B | `queue` | 1,053 | 0.62 | 853 | 8.26 |
| B | `reserve` | 4,480 | 2.62 | 1,187 | 5.27 |
| B | `floor-http` | 1,372 | | 992 | 5.87 |
| B | `steps` | 253 | 0.18 | 312 | 19.71 |
| B | `joined` | 135 | 0.10 | 180 | 35.33 |
| C | `floor-prepared` | 1,286 | | 1,960 | 2.99 |
| C | `commit` | 365 | 0.28 | 450 | 12.56 |
| C | `node-commit` | none | | 64 | 94.80 |
| C | `python-commit` | none | | 46 | 126.34 |
| C | `java-commit` | none | | 62 | 94.08 |
| C | `floor-http` | 1,073 | | 1,074 | 5.88 |
| C | `joined` | 73 | 0.07 | 142 | 37.17 |
| C | `node-joined` | none | | 72 | 91.82 |
| C | `python-joined` | none | | 68 | 95.78 |
| C | `java-joined` | none | | 74 | 88.16 |
| D | `floor-maria-xa` | 2,146 | | 2,748 | 2.51 |
| D | `maria-commit` | 116 | 0.05 | 267 | 27.06 |
| D | `floor-maria-http` | 240 | | 458 | 7.90 |
| D | `maria-joined` | 44 | 0.18 | 132 | 46.82 |
| D | `maria-steps` | 51 | 0.21 | 151 | 40.89 |
| E | `floor-maria-xa` | 2,336 | | 2,876 | 2.41 |
| E | `maria-commit` | 257 | 0.11 | 343 | 21.37 |
| F | `floor-mysql-xa` | 30 | | 206 | 17.03 |
| F | `mysql-commit` | 90 | 3.00 | 130 | 40.42 |
| F | `floor-mysql-http` | 172 | | 230 | 12.76 |
| F | `mysql-joined` | none | | 78 | 67.42 |
| F | `mysql-steps` | none | | 115 | 52.61 |
| G | `floor-mysql-xa` | 216 | | 308 | 13.66 |
| G | `mysql-commit` | 188 | 0.87 | 215 | 31.93 |

Java was warmed up by five loads of 16 callers, and its rows have the sixth. Through the agent, more than half of a `Commit`'s CPU is in PostgreSQL: 54 to 69 ms, where Go's takes 6.

## Other conditions

Each was run once, on PostgreSQL.

| condition | system | held a second | share | a second with 16 callers | CPU a booking, ms |
| --- | --- | --: | --: | --: | --: |
| 32 cores, `-servers 8` | `floor-prepared` | 8,265 | | 6,042 | 2.94 |
| | `commit` | 2,531 | 0.31 | 1,957 | 10.22 |
| | `floor-http` | 5,187 | | 1,503 | 7.20 |
| | `steps` | 1,445 | 0.28 | 692 | 20.73 |
| `-delay 500us` | `floor-prepared` | 1,765 | | 1,330 | 3.48 |
| | `commit` | 522 | 0.30 | 557 | 10.08 |
| | `floor-http` | 756 | | 582 | 6.88 |
| `-rate x16/x16` | `commit` | | | 583 | 10.57 |
| | `commit+tables=2000` | | | 671 | 9.93 |
| | `joined` | | | 172 | 35.01 |
| | `joined+tables=2000` | | | 184 | 34.52 |

So 2,000 unrelated tables cost nothing that we could see. On 32 cores `joined` was cut short, and its books were not checked. It had held about 500 a second and missed 1,000, and took 28.9 ms with 16 callers.

**Hot rows.** This is `-skew 0.99 -duration 3s -rate x16/200/400/800/1600/3200/200 commit`, with one client.

| offered a second | committed | failed, % | p50, ms | p99, ms |
| --: | --: | --: | --: | --: |
| 16 callers | 268 | 0 | 54 | 167 |
| 193 | 192 | 0 | 20 | 97 |
| 376 | 377 | 0 | 15 | 82 |
| 804 | 413 | 48 | 455 | |
| 1,572 | 306 | 81 | | |
| 3,184 | 305 | 92 | | |
| 193 | 192 | 0 | 16 | 55 |

At twice the rate that it held, the store committed its best, where the aim is 90% of that. At four and eight times it committed 74%. The commonest failure was a refusal as busy.
The harness times no refusal, and lets a backlog drain between rates, so this does not show how soon the store refuses or recovers.

## Reservations at the peak

One run of `scenarios/databases.toml`, on all 32 cores, **did not hold 30,000 a second**. Of 1,200,125 bookings 134,675 were refused, which is 11%, and the median wait was 236 ms. No promise was broken.
The aim is a p99 of 25 ms, and an earlier commit had 77. The disk stalled for up to 179 ms, and the cores waited 40 s for the host's in 1,452 s of work.
We did not run the earlier commit beside it, so this run does not say whether the code or the machine is to blame.
