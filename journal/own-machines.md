# The main job when services have machines of their own

## The question

On one machine the limit of `harborline` is the CPU that 400 processes share, and the disks are modelled. That cannot say what the p99 is when services have cores to spare and real disks, nor what limits it then.
In particular the acceptors coalesce only if the *services* are short of CPU, and here they would have to send every message in a packet of its own. Does that make them the limit?

The smallest cluster that leaves the services spare cores has 3 machines for acceptors, 12 for services and 2 for clients, each with eight cores.

## The runs

The build had the shared interval of [crowded zones](crowded-zones.md), and a switch that fixes the interval. Each run lasted 8 s, with 5% loss and an MTU of 1500, and none broke a promise. An idle TCP connect took 1.3 ms at the median.
*Stolen* is the most of its time that any service's machine lost to its host, and *stall* the slowest sync of a probe that is no part of the system.

| rate | interval | failed | p50, ms | p99 | CPU, µs | batches a booking | stolen | stall, ms |
| --: | --- | --: | --: | --: | --: | --: | --: | --: |
| 30,000 | its own | 0 | 35 | 125 | 750 | 0.95 | 57% | 53 |
| 3,000 | its own | 0 | 13 | 47 | 3,117 | 4.45 | 23% | 61 |
| 30,000 | its own | 0 | 33 | 106 | 802 | 0.92 | 54% | 64 |
| 30,000 | 1.5 ms | 14% | 99 | ∞ | 967 | 1.35 | 63% | 148 |
| 30,000 | 4 ms | 0 | 32 | 132 | 864 | 1.42 | 55% | 66 |

## The answer

**The target of 10 ms is missed, and these machines cannot show whether it can be met.** They were virtual, on shared hosts, and several lost half of their time. A tenth of the load had a p99 of 47 ms. The figures are worse than the 54 to 92 ms of an older build on other such machines, which was not run here.

The guess was wrong. The services' machines did count as short of CPU, so one acceptor coalesced, and its machine was half idle. A shorter interval was no better, and a much shorter one failed.
