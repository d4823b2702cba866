# Benchmarks on separate machines

This is the record of every run at the commits named. [The results](../docs/results.md) have the current figures.

## One group and eight, at `30f7b83`

The goal is 600,000 bookings a second from eight groups. **That is missed: they committed 260,000 to 380,000 when offered more, and held none of the rates that we tried.**

There were 24 machines of 4 cores for acceptors, 40 of 6 with one service process each, and 16 of 4 with one client each. Services were drawn evenly, the lab dropped 5% of the packets,
and the MTU was 1500. Each rate lasted 3 s. Each row is part of one run, in the order in which they ran. All ran with `GOGC=100` and a thread for each core, and no run of `30f7b83` or `ea3cd28` had a violation.

| commit | groups | offered a second | fewest committed in a second | most | failed in the 3 s | worst second's p99, ms |
| --- | --: | --: | --: | --: | --: | --: |
| `30f7b83`, the machines' first run | 1 | 60,000 | 26,000 | 30,000 | 94,812 | ∞ |
| | 1 | 80,000 | 44,000 | 62,000 | 86,353 | ∞ |
| | 1 | 100,000 | 48,000 | 49,000 | 152,989 | ∞ |
| | 1 | 120,000 | 45,000 | 67,000 | 182,216 | ∞ |
| `30f7b83` | 8 | 400,000 | 289,000 | 321,000 | 281,939 | ∞ |
| | 8 | 500,000 | 300,000 | 382,000 | 441,992 | ∞ |
| | 8 | 600,000 | 338,000 | 359,000 | 749,198 | ∞ |
| `ea3cd28` | 1 | 40,000 | 39,000 | 39,000 | 0 | 95 |
| | 1 | 60,000 | 59,000 | 59,000 | 0 | 288 |
| | 1 | 80,000 | 60,000 | 79,000 | 21,356 | ∞ |
| `30f7b83` | 1 | 40,000 | 39,000 | 39,000 | 0 | 77 |
| | 1 | 60,000 | 58,000 | 59,000 | 0 | 131 |
| | 1 | 80,000 | 78,000 | 79,000 | 0 | 524 |
| `30f7b83` | 8 | 240,000 | 222,000 | 237,000 | 16,241 | ∞ |
| | 8 | 320,000 | 258,000 | 316,000 | 92,622 | ∞ |
| | 8 | 480,000 | 272,000 | 341,000 | 525,305 | ∞ |
| | 8 | 600,000 | 314,000 | 347,000 | 798,245 | ∞ |
| `42e4503` | 1 | 40,000 | 39,000 | 39,000 | 0 | 84 |
| | 1 | 60,000 | 55,000 | 58,000 | 5,811 | ∞ |
| | 1 | 80,000 | 64,000 | 68,000 | 37,844 | ∞ |

On the same machines one group now carries 80,000 with nothing failed, where `42e4503` began to fail at 60,000. Eight groups carried only about four times what one did. Even with one group, many of the
services' and clients' machines lost 0.4 to 1.6 cores to their hosts, and every client and service takes part in every group's bookings, so the slowest of them is the likely limit. We did not confirm that.
We also did not explain the first run, which was far worse than the later one of the same code. Two and four groups were not run.

## 400 processes and one group

[Batching at one coordinator](gathering.md) has later runs of this. These are from `0648242`. **Everything from [Older commits](#older-commits) on was measured on older code,** and on other machines.

`harborline` ran with real disks: 400 service processes on 20 machines of 4 cores, one group of acceptors on three of 8, and the clients on four of 4.
It offered 30,000 bookings a second for 24 s, and the lab dropped 5% of the packets. The MTU was 1500. Each run had a fresh seed, and its whole history was checked. None had a violation.

| target | measured | |
| --- | --- | --- |
| a p99 that is a quarter of `136a0c2`'s | 85 to 112 ms, and nothing failed. `136a0c2` failed 7.5 to 15%, so it had no p99 to divide. Its best seconds had 168 ms. | **not shown;** the median only halved, and a quarter of its 123 to 162 ms on other machines is 31 to 41 |
| a p99 of eight round trips | over 20, at the idle ping's 3.8 ms | **missed** |
| power lost on all three acceptors, and no told outcome lost | none lost | met |

The rows are in the order in which they ran. Times are in milliseconds, and CPU and context switches are for each booking.
`stolen` is the most that any one machine lost to its host, in cores. `ping` is the median and p99 of an ICMP ping to an acceptor, from the median machine. Both were sampled for 8 s of the load.

| commit | failed | p50 | p99 | p99.9 | lock p99 | CPU, µs | switches | stolen: acceptors, others | ping |
| --- | --: | --: | --: | --: | --: | --: | --: | --- | --- |
| `136a0c2` | 13.2% | 84 | ∞ | ∞ | 241 | 1,482 | 38.9 | 2.1, 1.9 | 5.7, 15.6 |
| **`0648242`** | 0.000% | 44 | 85 | 102 | 76 | 867 | 10.1 | 1.1, 1.2 | 4.3, 8.7 |
| `136a0c2` | 15.4% | 82 | ∞ | ∞ | 213 | 1,501 | 39.6 | 0.6, 1.9 | 5.1, 12.7 |
| **`0648242`** | 0.000% | 43 | 91 | 124 | 83 | 899 | 10.7 | 0.5, 2.0 | 4.0, 8.2 |
| `136a0c2` | 7.5% | 74 | ∞ | ∞ | 208 | 1,503 | 41.1 | 0.2, 1.9 | 5.4, 14.5 |
| **`0648242`** | 0.000% | 43 | 107 | 316 | 96 | 884 | 10.7 | 0.3, 1.8 | 4.1, 8.1 |
| `a3c0dac` | 0.000% | 58 | 176 | 279 | 141 | 1,124 | 18.3 | 2.6, 1.1 | 4.4, 10.3 |
| **`0648242`** | 0.000% | 55 | 112 | 149 | 98 | 848 | 9.4 | 2.0, 1.9 | 4.5, 9.6 |
| `a3c0dac` | 0.000% | 49 | 150 | 211 | 124 | 1,218 | 20.6 | 2.7, 1.2 | 4.4, 10.4 |
| **`0648242`** | 0.000% | 55 | 107 | 135 | 97 | 888 | 9.7 | 1.9, 2.0 | 4.5, 9.6 |

**These machines were slow.** They were virtual, on AMD EPYC hosts that had other work, and their traffic went through tunnels on their own cores.
A ping between two acceptors took 3.8 ms when idle, which is three times the round trip of the older runs below, and 6 to 10 ms under load. In every run some machine lost more than a core, and
a disk stalled for 33 to 173 ms. With `0648242` no acceptor had more than 3.2 of its 8 cores busy, and no other machine more than 2.2 of 4. We took no profile, so cannot say how much of the wait is the machines'.
A prototype had a p99 of 49 to 53 ms on another set of machines, and was not run on these.

`a3c0dac` is the code just before it began to [read at intervals](moderation.md) under CPU pressure. With that change the p99 and the CPU are about a quarter to a third lower, though the acceptors also lost less to their hosts in those runs.

**Power loss.** In one more run of `0648242`, all three acceptors lost power 10 s in, with whatever they had not synced, and were started again 3.4 s later. Every promise held in 666,395 transactions, of which
2,635 were also looked up. Nothing committed for 4.2 s, and 117,255 bookings were refused, which is 16%. None timed out or ended unknown. What was pending settled within 2.1 s of the acceptors' return.

To repeat these, follow [the lab's guide](../verify/lab/README.md#on-separate-machines) with:

    keelwright-lab prepare scenarios/harborline.toml --out run --set cluster.disk=shared --set duration=24s \
        --acceptors $ADDRESSES_OF_MACHINES_0_TO_2 --services-on 3-22 --clients-on 23-26

## Older commits

| target, at 5% loss and an MTU of 1500 | measured | |
| --- | --- | --- |
| 400 service processes at 30,000 bookings a second, with a p99 within ten round trips | 35 ms, or 28 round trips, and [later](#later-commits) 27 to 44 ms; nothing failed | **missed** |
| no gap over 250 ms when an acceptor loses power at peak | 0.5 ms with eight groups, 1.7 ms with one; no booking failed | met |
| power lost on every acceptor at once, and no told outcome lost | none lost | met |
| three zones 2 ms or more apart, one cut off and healed | every promise held | met |
| 1, 2, 4 and 8 groups at 80% of linear | 70,000, 115,000, 230,000 and 480,000: 82%, 82% and 86% | met, narrowly |
| 300,000 bookings a second | 480,000; with Harborline's skew, 240,000 | met |

**[Later commits](#later-commits), on other machines, did not repeat the scaling figures.** The most that they held was 200,000.

Each row below is one run with a fresh seed, on commit `90d9403` unless it says otherwise, and its whole history was
checked. Times are in milliseconds. Runs marked † seemed at first to break a promise; see [Clocks](#clocks).

## The machines

They were virtual machines on AMD EPYC processors, under Linux 6.18, on hosts that had other work: 24 with 4 cores for
the acceptors, up to 51 with 6 for services, and 15 with 4 for a client each. A sync took 0.2 to 0.6 ms, which is less
than many real disks need.

**Their traffic went through tunnels that ran on their own cores.** That made the network slow and packets dear:

- The round trip after the load was 1.0 to 1.8 ms. A busy machine passed about 150,000 packets a second, in and out, and little more.
- Under load it grew, and now and then a path stalled for up to a second. So every client's and service's machine pinged
  an acceptor 50 times a second during each run. The `ping` column has the median, p99 and maximum.
- The machines were not equal. Some lost more than a core's time to their host, and which ones changed.

The network itself dropped 5% of packets each way, and about 10% of pings went unanswered. `packets` is for each booking.

## Harborline

400 services, each in its own process, on 33 machines; 15 clients; eight groups on 24 machines; 30,000 bookings a second
for 20 or 24 s.

| run | seed | failed | p50 | p99 | packets | ping | longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no fault | 97699 | 0.00% | 8.5 | 35 | 48.5 | 1.4, 8, 271 | 0.5 |
| the same, started over 5 s | 82696 | 0.00% | 7.7 | 32 | 48.7 | 1.3, 10, 994 | 0.5 |
| an acceptor loses power for 6 s | 55278 | 0.00% | 8.0 | 34 | 48.2 | 1.4, 9, 290 | 0.5 |
| all 24 lose power for 3 s | 85364 | 13.92% | 8.7 | ∞ | 44.4 | 1.3, 17, 398 | 3,515.4 |
| one group, 16 processes; an acceptor loses power for 6 s | 76771 | 0.00% | 10.1 | 18.3 | 5.9 | 1.6, 4, 254 | 1.7 |

The round trip was 1.24 ms, so the target was 12.4 ms. The median was seven round trips and the p99 was 28.

The cause is packets. With 9,600 sessions between services and acceptors, hardly two messages share one, and each has a
spare copy and an acknowledgement: 48 a booking, 1.5 million a second. That is why this rate took eight groups where 16
processes need one, and it queued in the tunnels until a bare ping's p99 was itself seven round trips. A better network
should do better, but we have not shown that. Even with 16 processes the p99 was 17 round trips.

The worst seconds came five apart, which is how often eight groups send their floors to every participant. Starting the
machines at different moments spread those seconds out, and barely moved the p99.

**Power loss** killed a machine's processes and dropped what they had not synced. With one acceptor down no booking
failed, and no second's p99 was above 66 ms. With all down, they were started again 3.1 to 3.4 s later, and the gap was 3.5 s. Bookings were
refused meanwhile, 5 timed out, and whatever was pending settled within 1.1 s of the acceptors' return.

## Zones

Three zones had a round trip of 4 ms between them, and one member of every group each. One was cut off for 10 s of 28.

| run | seed | failed | p50 | p99 | packets | ping | longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Harborline; a zone with a third of everything is cut off | 44982 † | 30.69% | 18.2 | ∞ | 39.9 | 4.2, 8, 1002 | 2.8 |
| one group, 16 processes; the zone has only an acceptor | 66378 | 0.02% | 17.5 | 28 | 6.1 | 4.4, 7, 148 | 1.8 |

Harborline ran on 51 machines for services here, and its p99 was 29 to 56 ms in the seconds before and after. During the
cut about 4,100 bookings a second committed; the others had a service or their client in the lost zone. They were refused, but
for 866 that ended unknown and one timeout, and pending ones settled within 0.8 s of the healing. A service that lives in
one zone goes down with it, and no commit protocol can help that. In the second run, the cut cost 179 refusals, and a p99
of 178 ms in its first second.

## Scaling

![Held rate against groups](plots/scaling.svg)

Services were drawn evenly. There were always 48 service processes and 15 clients, each on its own machine, and only the
number of groups changed. A rate is *held* if at most 0.1% fail and the p99 is at most 100 ms, here for 16 s.

| groups | service processes | offered | seed | failed | p50 | p99 | packets | ping | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 48 | 60,000 | 52087 | 0.04% | 32 | 58 | 7.0 | 6.4, 12, 508 | **yes** |
| 1 | 48 | 70,000 | 19010 | 0.06% | 32 | 65 | 6.3 | 6.4, 11, 225 | **yes** |
| 1 | 48 | 80,000 | 39603 † | 8.95% | 66 | ∞ | 4.8 | 6.9, 13, 226 | no |
| 2 | 48 | 115,000 | 24358 † | 0.06% | 36 | 74 | 6.7 | 6.9, 14, 1005 | **yes** |
| 2 | 48 | 120,000 | 58754 | 0.11% | 36 | 80 | 6.5 | 6.8, 14, 469 | no |
| 4 | 48 | 230,000 | 22317 † | 0.02% | 36 | 68 | 6.8 | 7.0, 13, 502 | **yes** |
| 4 | 48 | 240,000 | 53247 | 0.11% | 36 | 79 | 6.4 | 7.0, 15, 243 | no |
| 4 | 48 | 280,000 | 31148 | 1.00% | 42 | 457 | 5.5 | 7.1, 17, 798 | no |
| 8 | 48 | 400,000 | 54243 | 0.00% | 34 | 65 | 7.5 | 6.7, 13, 211 | **yes** |
| 8 | 48 | 480,000 | 64804 | 0.03% | 35 | 75 | 6.5 | 6.8, 13, 981 | **yes** |
| 8 | 48 | 540,000 | 49707 † | 3.20% | 53 | ∞ | 5.5 | 7.0, 14, 1006 | no |

The acceptors' machines were the limit: at the held rate each passed 120,000 to 150,000 packets a second, whatever the
number of groups. The wait is mostly queueing behind that, as the pings show. The edge is not sharp: 60,000 for each
group held with eight, but just failed with two and four, so there we tried 57,500. The slowest acceptors' machines were
not in the first group, which makes the ratios look worse. But one group's true limit lies somewhere between 70,000 and
80,000, and against the top of that they would be 72% to 75%.

**The skewed ceiling** is 240,000, with `service_skew = 0.9`. The busiest service is then in 44% of bookings.

| groups | service processes | offered | seed | failed | p50 | p99 | packets | ping | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 48 | 240,000 | 51443 † | 0.00% | 30 | 65 | 11.7 | 5.6, 14, 987 | **yes** |

With 30 processes and the rate raised every 4 s, nothing failed up to 240,000, and 6% were refused at 270,000, while the
acceptors passed no more packets than before (seeds 81111, with 33 processes, and 12546).

### With too few services

We began with 33 processes, raising the rate every 4 s. One group refused 0.05% at 75,000 and 3% at 90,000 (seed 93183).
Eight groups had a p99 of 115 to 143 ms at 320,000 and collapsed at 400,000, with timeouts (seed 27263), behind a service's
machine that was losing 1.4 cores to its host. Without the three worst machines, another took their place:

| groups | service processes | offered | seed | failed | p50 | p99 | packets | ping | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 30 | 75,000 | 77030 | 0.47% | 24 | 101 | 4.4 | 4.0, 9, 499 | no |
| 2 | 30 | 130,000 | 45789 | 0.21% | 25 | 85 | 4.6 | 3.8, 10, 844 | no |
| 4 | 30 | 240,000 | 48654 | 0.02% | 26 | 54 | 4.9 | 4.1, 11, 992 | **yes** |
| 8 | 30 | 400,000 | 93700 | 0.70% | 34 | 580 | 5.5 | 3.7, 10, 473 | no |

So we added 18 machines. Those three stayed out of the scaling runs above.

## Later commits

`ac10a01` sends a spare copy at once, and shortens the beat, for the sake of one machine's p99. The first row is Harborline.

| groups | service processes | offered | seed | failed | p50 | p99 | packets | ping | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 400 | 30,000 | 75538 | 0.00% | 8.1 | 41 | 51.4 | 1.4, 11, 988 | **yes** |
| 1 | 48 | 70,000 | 24493 | 2.74% | 48 | ∞ | 6.5 | 7.5, 14, 513 | no |
| 8 | 48 | 480,000 | 65794 | 0.22% | 44 | 101 | 7.3 | 7.7, 15, 935 | no |

**It did worse here.** It sends more packets, and held neither 70,000 nor 480,000. These are single runs, and other results
were being copied off the machines during the first few seconds of the first two.

The near-final code ran on another set of such machines: 24 for acceptors, 41 or 48 for services, and 8 or 12 for clients. Their hosts
took more from them. `stolen` is the most that any one machine lost, in cores. The last two Harborline runs, and the scaling runs, left out
the eleven machines that had lost most. Here the lab dropped the 5%, and the scaling runs lasted 12 s, with two clients to a machine.

| commit | groups | service processes | offered | seed | failed | p50 | p99 | round trip | stolen | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `85ad717` | 8 | 400 | 30,000 | 21743 | 0.00% | 12.4 | 39 | 4.3 | 1.2 | Harborline |
| | 8 | 400 | 30,000 | 23890 | 0.00% | 13.2 | 44 | 2.0 | 2.8 | |
| | 8 | 400 | 30,000 | 27140 | 0.00% | 11.0 | 27 | 1.4 | 0.6 | |
| `65e1551` | 8 | 400 | 30,000 | 5563 | 0.00% | 10.6 | 29 | 1.3 | 1.0 | |
| `85ad717` | 1 | 41 | 70,000 | 1127 | 1.55% | 42 | ∞ | 1.6 | 0.2 | not held |
| | 2 | 41 | 115,000 | 24367 | 0.61% | 30 | 82 | 2.1 | 0.5 | not held |
| | 4 | 41 | 230,000 | 22404 | 0.102% | 32 | 60 | 1.4 | 0.3 | just not held |
| | 8 | 41 | 460,000 | 14970 | 5.16% | 46 | ∞ | 2.1 | 0.7 | **broke P4** |
| `65e1551` | 8 | 41 | 460,000 | 14970 † | 2.52% | 45 | ∞ | 1.7 | 0.4 | not held |
| | 1 | 41 | 60,000 | 31404 | 5.07% | 54 | ∞ | 1.6 | 0.8 | not held |
| | 2 | 41 | 100,000 | 5857 | 0.17% | 31 | 75 | 1.6 | 1.3 | not held |
| | 4 | 41 | 200,000 | 26313 | 0.00% | 31 | 59 | 1.5 | 1.5 | **held** |
| | 8 | 41 | 400,000 | 7087 | 0.27% | 41 | 89 | 1.7 | 1.4 | not held |

Bookings decided still grew with the groups, to 69,000, 114,000, 230,000 and 448,000 a second at best, but with too many refusals to count as held. We
did not run `90d9403` on these machines, so cannot say how much of that is the machines and how much the code. The run that broke P4 found
[a bug in an overloaded client](containment.md#when-the-client-is-what-is-overloaded), which `65e1551` fixes. The repeat of it
reported 35,020 violations of P1 until its [clocks](#clocks), up to 113 ms apart, were corrected by their measured offsets; the later runs were corrected from the start.

**Harborline's p99 follows what the hosts take.** The first run's round trip was an outlier, so we count all four as misses. On 114 smaller
machines, a quarter of which lost over 0.3 of a core, the p99 was 89 to 106 ms. To see the system without that, we ran one group's share alone
on 16 machines, with all 400 service processes, just after `4c4fed7`:

| offered | stolen from the acceptor that we watched | p50 | p99 | round trip |
| --- | --- | --- | --- | --- |
| 3,750 | 0.04 | 7.2 | 12.8 | 1.7 |
| 2,500 | 0.04 | 6.4 | 11.0 | 1.6 |
| 2,500 | 0.8 | 7.8 | 24.1 | 1.7 |
| 1,250 | 1.2 | 6.1 | 20.9 | 1.6 |

That is seven or eight round trips while the machines keep their cores. It is not Harborline, whose busiest services do eight times as much.

## Clocks

Nothing kept the machines' clocks in step, and `merge` was told that they were within 100 ms. After 20 minutes they were
not, and six runs (†) reported 50 to 37,125 violations of P1. A report lists only its first 100, so 550 of the 52,483 can
be examined. Each comes from a service's event that seemed to precede its submit by 100 to 110 ms: either as `membership`,
or as `all-prepared` because such a vote is not counted. All have one client's machine, and one of three services' machines.
ICMP timestamps, which owe nothing to the history, put the first 96 to 111 ms ahead of those three.

We neither ran these again nor allowed more. `merge --ahead` now corrects each machine's clock by its measured offset,
and the same recordings were checked again with 25 ms allowed. None has a violation, which is all the evidence there is about
the unlisted ones. The runs on the later commit were checked that way from the start. These limits remain:

- The offsets were measured within three minutes of a run, to the millisecond, and moved by up to 4 ms in three minutes.
- A wrong order across machines goes unseen if it is within the allowance and the clocks' remaining error. That is about 30 ms
  in the corrected runs and up to 200 ms in the others, and most bookings took less. Agreement, that every vote was cast, and
  applying once need no clock.
- In the nine corrected checks, `merge` took some machines that were ahead for killed in the last 37 ms of the 11 s drain.
  That is too late to excuse anything, and has been fixed. The recordings were not checked again after that fix.

## Other runs

- Two runs with eight groups never began, because we allowed less than the 2 s that each group takes to join.
- Twelve rehearsals, on earlier commits and other machines with a larger MTU, had no violation either. Harborline on 10
  machines for services and five groups had a p99 of about 300 ms at 30,000. Acceptors with 2 cores were held back by
  their hosts, and did not hold 30,000.
- In those we tried sending fewer, fuller packets on a path that has a queue (commit `12f01d7`). It held no higher rate,
  and was removed; see [the journal](separate-machines.md).

## To repeat it

[The lab's guide](../verify/lab/README.md#on-separate-machines) explains the commands. For eight groups:

    # On every machine, if the network loses nothing itself.
    tc qdisc add dev eth0 root netem loss 5%

    keelwright-lab prepare scenarios/peak.toml --out run --acceptors $ADDRESSES_OF_MACHINES_0_TO_23 \
        --services-on 24-71 --clients-on 72-86 --set network.loss=0 --set duration=16s \
        --set cluster.groups=8 --set cluster.service_processes=48 --set cluster.clients=15 \
        --set load.service_skew=0 --set load.rate=480000
    START=$(( $(date +%s) + 60 ))

    # On machine N.
    keelwright-lab host run --machine $N --start $START --data /var/tmp/lab --records /var/tmp/records

    keelwright-lab merge run results/$START-machine-*.tar.zst --out out

For Harborline, give 400 service processes and leave the skew and the rate alone. For a power loss, pull the plug, and
run `host` again afterwards. For zones, add a delay between them, cut one off, and declare that with `merge --faults`.
