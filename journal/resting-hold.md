# A hold that rests

**Problem.** An acceptor [holds](holding.md) its messages to busy services, so that each wakes less often. The hold followed five times the mean queue. So whenever the CPU got cheaper, the hold fell until the machine
was nearly full again. With the short paths' prototype it gave a p99 of 15 to 17 ms at 790 µs a booking, where a fixed hold of 4 ms gave 13 ms at 700.
A fixed hold will not do either. That prototype failed up to 68% of its bookings when the host took 16 to 45% of the CPU.

## How it was measured

Two runs of one build differ by more than these settings do. So the settings took turns within one run of `harborline`, in random order, for 0.8 s at a time and four times each.
The machines had 32 cores and ran nothing else. The switches and the scripts are at `9e73b5e3`, on top of the prototype.

| fixed hold, ms | p50, ms | p99, ms | CPU a booking, µs | mean queue, ms |
| --: | --: | --: | --: | --: |
| 1 | 11.7 | 25 | 806 | 1.69 |
| 2 | 9.6 | 21 | 790 | 1.14 |
| 3 | 8.9 | 16 | 776 | 0.75 |
| 4 | 9.3 | 14 | 751 | 0.59 |
| 6 | 10.7 | 21 | 698 | 0.54 |

The host took 1.5% of the CPU in that run. On a quiet one, holds of 2 and 3 ms gave 12.5 and 11.5 ms with four shards for the services, and 12.2 and 10.1 with six. The old rule settled near 2 ms there.
At 12,000 bookings a second, holds of 0.3, 1 and 2 ms gave 6.9, 7.4 and 7.5 ms, for 1,522, 1,382 and 1,255 µs.

So the p99 rises by about ten times the mean queue, and **too short a hold costs far more than too long a one.**

## What we built

The hold tends to 25 times the queue until it reaches 3 ms, rests there, and follows the old line once that is higher (`internal/transport/coalesce.go`).

- The steep part is scaled by the share of services that have a message in every 25 ms. A hold saves the others nothing, so a light load on a busy machine is held no longer than before.
- Above 3 ms the queue must show in two windows in a row. A collection is over before a longer hold could help, and that hold would last for a second.
- Acceptors no longer poll half as often while they hold. That saved 4 µs a booking, and cost 0.7 ms at the median and 1.3 at the p99.

## What we did not build

| option | why not |
| --- | --- |
| Services report how busy their machines are, and the hold keeps that at about 60%. | It needs a new flag, and a machine's idle time says nothing of a container's or a cpuset's. The queue shows all of those. |
| The hold never falls below 3 ms while services say that they are short of CPU. | They say so from about half load, where 3 ms would add more than it saves. |
| A shorter hold for the busiest services, by sending at 2,400 bytes. | Tried: no gain. |
