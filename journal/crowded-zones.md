# Crowded services in several zones, and when an acceptor fails

## The problem

With 400 processes in three zones 5 ms apart, `harborline` had a p99 of 332 ms. Each zone's clients kept their own coordinator, the direct path had every acceptor answer every service, and a long link spread its copies over a millisecond.
Each of those woke a service again, so the interval stood at its limit of 24 ms. And when an acceptor failed at peak, the worst second had a p99 of 221 ms.

All runs here are single ones of 5 s on a quiet 32-core machine, at 30,000 a second with 5% loss, unless they say otherwise.

## Zones

- A client goes to a far sole coordinator once its near one coalesces and is slower than the far one would be. It stays while that one coalesces, since the near one looks quick as soon as everybody has left it.
- A coordinator relays the votes while its interval exceeds the distance to its peers.
- While it coalesces, a service's link sends its copies as a short link does.

| | p50, ms | p99 | CPU, µs | interval, ms |
| --- | --: | --: | --: | --: |
| before, on a busy host | 154 | 347 | 902 | 24 |
| all three, two runs | 45, 42 | 63, 56 | 849, 859 | 7.2, 5.4 |

The three were not timed apart. Three round trips are 30 ms of what is left. With a core for each of 16 services nothing coalesces, and the p99 was 18.7 ms, or 1.9 round trips.

## The interval

| variant | interval, ms | p99, ms |
| --- | --: | --: |
| the link's shards share one interval (**kept**) | 5.0, 4.7 | 21.6, 21.5 |
| each has its own | 6.1, 4.4 | 27.1 on a busy host, 20.2 |
| it falls four times as fast | 4.1, 3.2 | 29.8, 20.0 |
| three times the queue, not five | 3.9, 3.1 | 22.3, 20.4 |
| fixed | 3, 3, 2 | 31.2 on a busy host, 21.3, 20.8 |

**None of these matters.** We had guessed that a tenth less CPU would halve the interval and take the p99 to 11 ms. But what a shorter interval saves, the queues for the CPU take back. The shared interval stays only because the choice of path needs one figure.

A crowded client now leaves its turns to its callers from 2,500 events a second, where it took 6,700. That saved about 0.4 packets a booking, and no measurable time.

## A failure at peak

A timeline in tenths of a second showed four things.

- **The lab itself stalled the machine.** At each event every process worked out its links to all 410 others. A slow disk, which delays nothing, thus gave a p99 of 74 ms for a tenth of a second. It now sets up only the links that exist. Figures from before that include the stall.
- **A return cost as much as a death:** 148 ms against 150. Four hundred handshakes came at once, and then the clients moved back one by one. Crowded services that have a majority now return over 1.5 s, and the clients together after 2 s.
- **A busy client took 40 ms to notice the death,** of which 16 allowed for a hold that never applies to it.
- **One client of eight could stay at the second coordinator for seconds,** going by its usual wait at the first, which it hardly sampled any more. It now goes by the latest too.

With all four, and the other savings of that time, the second of the death had a p99 of 75 ms and that of the return 29. They were not timed apart. What is left is the 25 ms until the death is noticed, and the work that is done twice on a full machine.

## The acceptor's own process

These were tried again on a later build. Its controls had a p99 of 19.8 and 21.0 ms. The host took 4 to 10 s of CPU from each pair of runs, but under 1 s from those marked *, which had no such control.

| option | p99, ms | CPU, µs |
| --- | --: | --: |
| `nice -10` | 23.3 | 795 |
| a time slice of 100 µs | 21.6, 18.9 | 772, 785 |
| polling twice as often, at acceptors and clients | 20.3 | 799 |
| `GOMAXPROCS=8` | 20.1, 15.7* | 786, 804 |
| 400 MiB between collections | 28.5, 16.1* | 778, 796 |
| two shards of the link for services, not four | 25.7 | 650 |

None was kept: the host mattered more than any. Two shards took a sixth less CPU in all, far more than their fewer batches explain, which is worth a look.
