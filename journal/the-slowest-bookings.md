# Which bookings make the p99

**Problem.** `harborline` has a median of 11 ms and a p99 of 21, against a target of 15. We expected the slowest bookings to have met a lost packet, or a busy service's collector.
**Mostly they have queued at the coordinator's one state machine.** Three changes to it look promising, but none has been kept yet.

One booking in 16 was traced at every hop, on top of `b309a1ef`, on otherwise idle 32-core virtual machines. The scaffolding and the trials are at `55b60d14`.

## Where the time goes

These are means along the path through the last voter, in one run whose p50 was 11.0 ms and whose p99 was 21.1. *Slow* is from the 97.5th percentile to the 99.8th. A hop includes the wait in the receiver's socket.

| step | median, ms | slow, ms |
| --- | --: | --: |
| in the client, until it sends | 0.6 | 0.8 |
| to the coordinator | 0.4 | 1.3 |
| **three passes through its state machine** | **2.0** | **6.2** |
| held by the coalescer, with any resend | 4.2 | 4.7 |
| to the service | 0.6 | 1.6 |
| its handler and sync | 0.7 | 1.0 |
| back to the coordinator | 0.5 | 1.9 |
| to another acceptor, its sync, and back | 1.5 | 1.9 |
| to the caller | 0.7 | 1.0 |

The coordinator collects garbage about once a second. Of the slow bookings, 55% began within 25 ms of the end of a collection, and of the median ones 1%. Without those the p99 was 18.6 ms.
Only 2% met a collection at their last service, and 24% one at their client, against 12% at the median.

A booking took 441 µs of CPU in services, 182 in acceptors and 177 in clients. In another run's profile the machine was 29% idle. The kernel's switches and its releases of spin locks took 13%, and no function of the product took 0.5%.

## Each change by itself

Runs of one build differ by more than these changes do. So the variants took turns within each run, for about a second at a time, with the interval fixed at 4 ms. Each p99 rests on about 4,000 bookings, and is noisy.
Each table is one machine, whose host was busiest in the first run.

| change | mean p50, ms | p99 in each run, ms | acceptors' CPU, µs |
| --- | --: | --- | --: |
| none | 11.3 | 25.1, 19.9, 17.6, 19.7, 21.7, 20.3 | 179 |
| A round takes submissions last. | 11.1 | 26.3, 19.2, 17.1, 16.4, 20.2, 17.1 | 181 |
| A busy state machine spins between rounds. | 10.7 | 21.9, 21.9, 16.0, 16.2, 18.4, 20.5 | 193 |
| An acceptor begins to collect at 70% of its allowance. | 11.3 | 22.4, 41.3, 18.5, 18.3, 17.2, 19.7 | 179 |
| **all three** | **10.4** | **20.2, 19.6, 15.6, 15.9, 20.6, 18.4** | 190 |

Together they won in all six runs, by 2.3 ms on average. They have no tests, and were not measured with a free interval, on fewer cores, or under any other load. That is what to do next, since [spinning lost once before](link-shards.md).

| change | mean p50, ms | p99 in each run, ms |
| --- | --: | --- |
| none | 10.4 | 18.0, 19.0, 18.1, 14.9 |
| Acceptors run at `nice -10`, which takes a privilege. | 10.0 | 18.5, 15.5, 15.4, 13.6 |
| Their time slice is 100 µs. | 11.1 | 24.2, 20.8, 20.1, 16.3 |
| They have `GOMAXPROCS=10`. | 10.3 | 18.9, 16.8, 18.3, 16.2 |
| A prepare's wait for the state machine counts towards its hold. | 10.9 | 26.6, 17.6, 20.7, 18.1 |
| A round takes votes first, in an earlier form. | 10.4 | 21.4, 17.4, 17.7, 15.9 |
| Copies get no packet of their own on a service's link. | 10.2 | 20.0, 15.9, 17.6, 18.4 |
| Acceptors and clients poll twice as often, for about 20 µs. | 9.7 | 18.6, 16.2, 19.5, 16.5 |
| the last five together | 9.5 | 27.7, 15.7, 15.0, 16.7 |

## Wrong guesses

- We thought that the busiest services' large batches made the tail. Sending theirs at 2,500 bytes gave 30.6 and 23.9 ms, against 31 to 39 and 15 to 19.
- Turning the services' collectors off gave 20.5 and 18.7 ms, which is no gain.
- A larger heap for acceptors brought spells with a p99 of 67 to 378 ms in some runs. We suspect the first touch of a virtual machine's memory, but did not trace it.

## At 50,000 a second

One short run held it with no failure, a p99 of 47 ms and 499 µs a booking. The hold was 10 ms of a median of 21. [Earlier runs](runs-at-35083f81.md) on another machine did not hold it, so this shows only that the limit is near.
