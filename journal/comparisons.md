# Comparisons

Keelwright (`ac10a01`) against its own first version (`8ec046c`, "baseline" in the tables and plots), the two [2PC baselines](../verify/lab/README.md#baselines), and the designs that lost.
[Benchmarks](benchmarks-one-machine.md) has the figures against our targets.

The machine is an otherwise idle virtual one: 32 AMD EPYC cores, 125 GB, Linux 6.18, ext4 with a sync of 0.13 ms, Go 1.26.8.
Waking a thread is dear on it, and its host takes CPU time away unevenly. The versions that are compared ran in turn, with
the same seeds. **The runs are short**: 5 s after 2 s of warm-up, or a scenario from `scenarios/short/`. So they show little of the closing
of epochs, and many points have only one or two runs. Times are in ms; packets, bytes and CPU are for one booking.

A cell lists every run, by seed. ∞ is a percentile that lands on a failed booking. † marks a run that broke P4; among the
violations that the reports list there was no other kind. [sweeps.csv](plots/sweeps.csv) and [scenarios.csv](plots/scenarios.csv) have
more figures for each run, with the CPU seconds stolen during it (`steal_s`) and, as the host counts them, during its batch of runs.

## What the 2PC baselines share with Keelwright

`2pc` has Keelwright's transport, log, worker pool and rule for pings, so that the gap between the two is the price of fault tolerance.
`2pc-etcd` has the worker pool, and can be run with the kernel's least TCP retransmission timeout of 200 ms or with a lower one
(`cluster.tcp_rto_min`). [The lab's guide](../verify/lab/README.md#baselines) has the details. The figures below were measured before the 2PC baselines had the
worker pool and the thrifty link, and with the kernel's timeout.

## Wait against rate and loss

Each entry is p50 / p99. The 2PC baselines' runs at seeds 204 to 206 were earlier probes, on `c7a9ae2`. The baseline ran in its
own lab, so the gap includes changes to the lab, such as keeping off a core that takes all the disk's interrupts.

![Wait against rate, with no loss](plots/rate-calm.svg)

| rate | keelwright | baseline | 2pc | 2pc-etcd |
| --- | --- | --- | --- | --- |
| 3,000 | 3.17 / 5 | 4.17 / 13.3 | 3.19 / 5.19 | 8.29 / 16.5; 7.19 / 13.6 |
| 6,000 |  |  |  | 10.8 / 21.5; 9.78 / 20; 9.67 / 19.5 |
| 10,000 | 4.13 / 6.75; 4.19 / 6.86 | 6.38 / 21.6; 5.94 / 16.1 | 4.42 / 7.19; 4.15 / 6.36 | 12.9 / 32.1; 15.1 / 32.4; 12.9 / 29.2 |
| 20,000 |  |  |  | 22.7 / 63.5 |
| 30,000 | 5.62 / 9.65; 5.46 / 9.02; 5.36 / 9.26 | 9.28 / 31.7; 8.46 / 24.8 | 5.75 / 10.1; 5.43 / 8.55; 5.46 / 9.34 | 47.3 / 118 |
| 40,000 |  |  |  | 88.4 / 257 |
| 45,000 | 6.38 / 12; 6.16 / 11.1; 6.27 / 12.4 |  | 6.92 / 13.9; 6.54 / 12.2; 6.72 / 12 |  |
| 60,000 | 7.36 / 14.5; 7.4 / 15; 7.33 / 14.6 | ∞ / ∞† | 9.38 / 23.3; 8.3 / 18.1 |  |
| 75,000 | 9.1 / 19.8; 9.29 / 20.4 |  |  |  |
| 80,000 |  |  | 374 / ∞ |  |

![Wait against rate, with 5% loss](plots/rate-lossy.svg)

| rate | keelwright | baseline | 2pc | 2pc-etcd |
| --- | --- | --- | --- | --- |
| 3,000 | 3.5 / 5.81; 3.45 / 5.88 | 4.72 / 24.6; 4.38 / 16.9 | 3.32 / 5.71; 3.26 / 5.72 | 208 / 835 |
| 10,000 | 4.82 / 8.99; 4.43 / 7.25 | 7.32 / 26; 6.21 / 18.7 | 4.54 / 7.42; 4.22 / 6.99 | 336 / 2955; 299 / 938; 337 / 1489 |
| 30,000 | 8.03 / 15.5; 6.13 / 10.7; 6.39 / 11 | 15.3 / 48.7; 9.14 / 25.3; 9.71 / 78.8 | 9.13 / 16.7; 6.88 / 12.3; 6.64 / 12 | 441 / 1820 |
| 60,000 | 9.49 / 20.1; 8.75 / 18 | ∞ / ∞† | 12.7 / 39.5; 11.3 / 30 |  |

The first runs at 30,000 with 5% loss each had 8 to 19 CPU seconds stolen.

![Wait against loss, at 10,000 a second](plots/loss.svg)

| loss | keelwright | baseline | 2pc | 2pc-etcd |
| --- | --- | --- | --- | --- |
| 0% | 4.13 / 6.75; 4.19 / 6.86 | 6.38 / 21.6; 5.94 / 16.1 | 4.42 / 7.19; 4.15 / 6.36 | 12.9 / 32.1; 15.1 / 32.4; 12.9 / 29.2 |
| 1% | 4.28 / 7.03 | 6.01 / 16.6; 5.72 / 21.1 | 4.51 / 7.19; 4.42 / 6.89 | 14.6 / 217; 15.6 / 297 |
| 5% | 4.82 / 8.99; 4.43 / 7.25 | 7.32 / 26; 6.21 / 18.7 | 4.54 / 7.42; 4.22 / 6.99 | 336 / 2955; 299 / 938; 337 / 1489 |
| 20% | 5.07 / 10; 4.88 / 9.38 | 7.4 / 19.3; 6.97 / 17.5 | 5.05 / 9.7; 4.78 / 8.75 | 4289 / ∞† |

## A coordinator dies

`acceptor:0` is killed at 2 s for 5 s, at 30,000 a second with 5% loss. The plot is the first run, Keelwright's worst by p99.
`2pc-etcd` is already beyond its means at this load, so its line shows more than the death.

![A coordinator dies](plots/coordinator-dies.svg)

| case | version | longest gap | worst second's p99 | longest lock | failed, % | P4 violations |
| --- | --- | --- | --- | --- | --- | --- |
| coordinator-dies | keelwright | 5.03, 5.53, 4.86 | 14.5, 11.8, 15.3 | 38, 29.9, 34.9 | 0, 0, 0 | 0, 0, 0 |
| coordinator-dies | baseline | 7.57, 8.82 | 75.4, 49.3 | 94.5, 63.8 | 0, 0 | 0, 0 |
| coordinator-dies | 2pc | 5261, 5264, 5267 | ∞, ∞, ∞ | 5404, 5345, 5301 | 34.3, 34.4, 36.2 | 11884, 11044, 13080 |
| coordinator-dies | 2pc-etcd | 539, 2513 | ∞, ∞ | 30536, 30159 | 9.69, 26.6 | 13048, 9893 |

## Containment

Off is `6384c0c`, which also lacks the other work done before on, `c7a9ae2`. Refusals alone is `92a0483`. The slow service is
slow for 6 s, not 10; the slowish one takes 50 ms under escrow for 5 s; overload lasts 4 s, not 8. Six further runs of off
are missing, because the script that summed them up failed on its older report. Each plot shows one run; where
a second's p99 is ∞, more than 1% of its bookings failed, which includes being refused.

![A service holds its locks for 2 s](plots/slow-participant.svg)
![A service takes 50 ms](plots/slowish-participant.svg)
![Ten times the peak](plots/overload.svg)

| case | version | in doubt | bystanders' p99 | lock p99 | failed, % | P4 violations |
| --- | --- | --- | --- | --- | --- | --- |
| slow-participant | off | 32222, 32574, 30705 | ∞, ∞, ∞ | 16720, 5882, 9273 | 66.8, 56.9, 52.9 | 24324, 2664, 2910 |
| slow-participant | refusals-alone | 648, 828, 595, 638 | 15, 30, 15.3, 14.9 | 12.5, 19.2, 13.4, 12.6 | 22, 22.2, 22.3, 22.3 | 0, 0, 0, 0 |
| slow-participant | on | 550, 910, 490, 436 | 24.4, 24.4, 17.1, 13.9 | 13.6, 16.5, 13.1, 10.9 | 21.4, 21.5, 21.6, 21.6 | 0, 0, 0, 0 |
| slowish-participant | off | 15965, 18810, 14533 | 86.2, 174, 62.1 | 1048, 1233, 958 | 0, 0, 0 | 0, 0, 0 |
| slowish-participant | refusals-alone | 1410, 1180, 1103 | 18.4, 20.2, 26.2 | 61.5, 61.1, 61.2 | 2.29, 2.1, 1.66 | 0, 0, 0 |
| slowish-participant | on | 711, 691, 418 | 22.4, 17.2, 13.2 | 17.5, 14.4, 11 | 0, 0, 0 | 0, 0, 0 |

| case | version | committed, % | in doubt | cold p99 | lock p99 | P4 violations |
| --- | --- | --- | --- | --- | --- | --- |
| overload | off | 9, 9.12, 9.13 | 49757, 49768, 49680 | ∞, ∞, ∞ | 7225, 6214, 6132 | 26954, 17939, 17000 |
| overload | on | 37, 34.8, 34.1, 37.9 | 4765, 4370, 4050, 4663 | ∞, ∞, ∞, ∞ | 65.8, 69.5, 61.6, 62.2 | 0, 0, 0, 0 |
| exclusive-locks | off | 0.551, 0.259, 0.397 | 44912, 46901, 45147 | ∞, ∞, ∞ | 5702, 6423, 6013 | 10803, 26175, 11442 |
| exclusive-locks | on | 81.8, 82.1, 81.2 | 669, 631, 1167 | 35.7, 32.3, 48.2 | 18.2, 17, 20 | 0, 0, 0 |

Against a service that takes 2 s, refusals alone do about as well as asking it first. Against one that takes 50 ms they lose
about 2% of all bookings, nearly all in the first second, and others hold their locks for its 50 ms. Under overload, on committed
69,900 to 89,600 in each overloaded second, and off 2,100 to 14,700.

## Designs that lost

Kept is `09ab07a`, with relayed votes and spare copies. Broadcast is `a50b37c` ([why it lost](vote-paths.md)), and
resend-only is `6edd3d9` ([why](loss-recovery.md)). All predate the last tuning.

| case | version | p50 | p99 | lock p99 | packets | bytes | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peak | broadcast | 6.44, 8.75, 5.79 | 15, 48.1, 12.4 | 12.8, 24.8, 10.3 | 7.3, 6.7, 7.69 | 3854, 3874, 3882 | 464, 520, 445 |
| peak | resend-only | 6.72, 8.16, 6.12 | 17.9, 21.2, 14 | 13.8, 17.9, 12 | 7.34, 6.87, 7.59 | 1857, 1836, 1862 | 436, 484, 416 |
| peak | kept | 6.4, 8, 5.81 | 14.6, 18.4, 13 | 12.1, 15.8, 11.2 | 7.07, 6.75, 7.33 | 2694, 2719, 2691 | 446, 497, 419 |
| delay-5ms | broadcast | 27.9, 32, 27.4 | 53.4, 60.6, 59.6 | 37.5, 40.8, 36.5 | 6.99, 6.19, 7.24 | 4380, 4216, 4401 | 529, 597, 506 |
| delay-5ms | resend-only | 41.5, 48.2, 40 | 73.7, 90.9, 71.8 | 56.8, 68, 54.4 | 6.5, 5.68, 6.82 | 1755, 1697, 1780 | 499, 555, 476 |
| delay-5ms | kept | 38.7, 42, 37.9 | 69.2, 65.7, 57.4 | 48.7, 49.2, 41.6 | 6.58, 6.26, 6.84 | 2926, 2884, 2966 | 517, 572, 490 |
| rate-3000 | broadcast | 3.77, 4.39, 3.5 | 6.87, 10.5, 6.48 | 5.99, 8.78, 5.67 | 42.2, 41.8, 42 | 6502, 6510, 6473 | 3288, 3448, 3070 |
| rate-3000 | kept | 4.69, 4.41, 3.43 | 10.9, 9.23, 6.96 | 9.46, 8.47, 6.05 | 33, 32.9, 32.9 | 4623, 4612, 4597 | 3233, 3150, 2716 |
| bursts-of-4 | resend-only | 8.86, 7.08, 6.97 | 24.1, 18.3, 18.6 | 20.7, 15.4, 15.3 | 6.63, 7.14, 7.18 | 1887, 1911, 1907 | 495, 443, 429 |
| bursts-of-4 | kept | 8.96, 7.06, 6.72 | 23.6, 36.3, 26.7 | 19.8, 17.3, 18.6 | 6.83, 7.12, 7.2 | 2834, 2784, 2790 | 497, 435, 434 |
| loss-20% | resend-only | 11.6, 9.57, 8.86 | 48.8, 31.2, 21.5 | 32.5, 19.9, 17.5 | 7.24, 7.81, 8.02 | 2218, 2244, 2243 | 491, 447, 433 |
| loss-20% | kept | 9.44, 7.17, 7.32 | 24.6, 27.9, 21.8 | 19.7, 18.4, 15.7 | 6.96, 7.2, 7.18 | 3540, 3459, 3473 | 493, 425, 433 |

## Metrics and PostgreSQL

`79127a8` added the metrics; it is compared with its parent.

| case | version | p50 | p99 | acceptor CPU, µs | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| peak | no-metrics | 8.48, 7.54, 6.21 | 24.7, 51.6, 40 | 120, 116, 112 | 488, 458, 437 |
| peak | metrics | 8.73, 7.34, 6.23 | 23.5, 66.4, 24.5 | 123, 116, 112 | 497, 461, 436 |

Bookings a second on PostgreSQL 15, at `c7a9ae2`:

| run | through Keelwright | same statements, no coordinator | share |
| --- | --- | --- | --- |
| 1 | 1,180 | 1,184 | 100% |
| 2 | 1,458 | 1,739 | 84% |
| 3 | 1,701 | 1,688 | 101% |

## Making these again

    git worktree add ../baseline 8ec046c && (cd ../baseline && go build ./cmd/keelwright-lab)   # and so for each commit
    ../baseline/keelwright-lab run scenarios/peak.toml --out out --seed 301 \
        --set duration=5s --set load.rate=10000 --set network.loss=0.05
    sudo ./keelwright-lab run scenarios/short/coordinator-dies.toml --out out --seed 301 --set cluster.system=2pc-etcd
    sudo ./keelwright-lab run scenarios/peak.toml --out out --seed 301 --set cluster.system=2pc-etcd --set cluster.tcp_rto_min=5ms
    go test ./store/postgres -run '^$' -bench 'Bookings/(keelwright|direct)' -benchtime 60000x
    scripts/plots    # draws journal/plots/*.svg from the data beside them

The other cases set `network.delay=5ms`, `network.loss_burst=4` or `load.locking=exclusive`. For a timeline of an older
commit, run today's `keelwright-lab check` on its output, which adds `told_committed`.

## Key figures

| | Keelwright | baseline | `2pc` | `2pc-etcd` |
| --- | --- | --- | --- | --- |
| `peak`, worst p50 / p99 | 8.03 / 15.5 | 15.3 / 78.8 | 9.13 / 16.7 | 441 / 1,820 |
| highest rate tried that held a p99 of 25 ms in every run, no loss | 75,000 | 10,000 | 60,000 | 6,000 |
| next rate tried | none | 30,000 | 80,000 | 10,000 |
| longest gap in commits when a coordinator dies | 5.53 | 8.82 | 5,267 | 2,513 |

Keelwright holds at least 7.5 times the rate of `2pc-etcd`, and the aim was five. Its median is 0.75 to 1.06 times that of `2pc`
at the same rate, loss and seed, and the aim was 1.5. That does not make fault tolerance free: at `peak` it sends twice the packets
of `2pc` and uses 2.5 times the acceptors' CPU, and only Keelwright has been profiled and tuned.
