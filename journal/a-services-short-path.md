# A service's short path

**Problem.** Services took 400 of the 815 µs of CPU that a booking cost in `harborline`, where a stand-alone model took 243. A sketch prepared, synced and voted in one turn, outside the protocol's participant.
On 32 cores it took the p99 from 27 to 31 ms to 16 and 18, and the CPU from about 820 µs to 750.

But it had no window, spans, watching, pings or recovery of panics. Its parts settled in 1.3 s after a coordinator's death, against 0.3. A handler that blocked stopped its whole service, which broke P4 seven times in `slow-participant`.

## What the sketch saved

Two builds ran at once on the same four cores, with 18 services each at 1,100 bookings a second. The hold was fixed at 4 ms, and `GOMAXPROCS` was 32. All figures below were taken so, unless they say otherwise. These are µs a booking.

| | before | the sketch |
| --- | --: | --: |
| the protocol's participant | 35 | 7 |
| jobs and the worker pool | 31 | 16 |
| setting timers, in the kernel | 12 | 1 |
| the link's turns | 52 | 43 |
| **the services, in all** | **457** | **386** |

The first two rows are nearly all first touches of memory, and most of the first is the state that the skipped guards need. So we kept **one path, through the participant,** and went after the cost of the touches.
A second path with all the guards would have saved about 20 µs more, by our estimate. It was not built.

## Each change by itself

| change, on top of the one before | commit | services' CPU |
| --- | --- | --: |
| A quick store's prepares and their sync run back to back. | `0119a5b1` | −1.1%, −3.3% |
| [The busiest memory is fetched at once.](a-warm-start.md) | `d37e34b6` | about −10% |
| A step makes less garbage, and fewer lookups; for bookings in steps. | `6a6f851f` | −8.3% |
| A new epoch is not looked for in the store's tables. | `38f2ddde` | −6.8%, −5.6% |

### All four, on 32 cores

`harborline` ran for 10 s with and without them, in turn, on a machine of 32 cores that ran nothing else. The hold was free, and it spent part of the saving on shorter batches.

| | the host took | p50, ms | p99, ms | services' CPU, µs | their syncs a booking |
| --- | --: | --: | --: | --: | --: |
| without | 1.5% | 10.2 | 19.5 | 470 | 1.50 |
| with | 0.4% | 8.6 | 14.7 | 448 | 1.63 |
| without | 0.5% | 9.4 | 16.8 | 474 | 1.57 |
| with | 1.3% | 9.1 | 18.0 | 447 | 1.59 |

**So the CPU fell by 5%, and the p99 followed the host.** In a third pair the host took 18 and 19%, and both builds failed 14% of the bookings. A profiled run of 26 s with the changes had a p99 of 37 ms.
In steps at 30,000 a second, with 12 and 14% taken, 43% failed with the changes and 56% without. That is far from the target of 0.1%: the machine spent about 1,400 µs for each booking that it served, and has 1,070 to give.

Of the services' 443 µs in that profile, 191 were in the kernel, 46 in Go's scheduler, allocator and collector, and 26 in the lab. The link and the codec had 74, the store and its log 52, and the participant with its jobs 54.

### Back to back

A batch took three turns: one to read it, one to ask for its sync, and one to vote. Now the sync is asked for with the prepares, and covers those that have returned when it begins.
The first turn sends nothing and sets no alarm. The turn is not held while a handler runs, so any other goroutine can take the next, and nothing has to be unwound.

A handler that waits on its context is relieved at once, as before. One that blocks in another way, or spins, is relieved by the watchdog after 4 ms. That was 2 ms for the first and 12 for the second.
The watchdog cannot tell those from a thread that waits for a CPU, so on a machine that is short of CPU it waits for 12 ms. After any slow batch the next 16 go the old way.

On PostgreSQL, at 200 bookings a second, three alternating runs had a p99 of 30 to 32 ms, against 34 to 37.
In four alternating runs of a small `slow-participant`, the most transactions in doubt were 127, 128, 104 and 115, against 124, 111, 125 and 121.

The watchdog still takes two system calls a batch, or about 10 µs a booking. We found no way to do without them:

| option | why not |
| --- | --- |
| a Go timer, or a goroutine that stands by | To set or ready either wakes a second thread. |
| leaving the watchdog set between batches | Most services' batches are 7 to 12 ms apart. It would have to be 50 ms away to ring seldom, and a first stall would last as long. |
| a thread that sleeps on the process's CPU clock | It notices only a handler that spins. |

### Epochs

An epoch ends after 2,048 transactions, so `harborline` has fifteen a second. Every service searched Pebble for each, for about 100 µs, and they all did so at the same moment.
A scaled run hides that, since it has few epochs. With the limit scaled too it showed as 16 µs a booking. The store now knows the last epoch of each series that has any part.

### Steps

Steps run on the same path. Each took about twenty allocations, and the allocator, the collector and page faults came to 136 of the services' 1,150 µs.
Work is now one allocation in the table, its context is made on demand, and the embedded store uses its memory again.

## Periodic work was not joined

Reviews, the check of credentials and keepalives already share a wake-up. To see what the rest could save, we removed it: no notes of aborts, no reading of the profile, and reviews and checkpoints an eighth as often.
That saved 4.0%, and joining could have had perhaps half. With no garbage collection at all, services saved 3.9%.

## Wrong guesses

- We took the three turns for the cost. The second and third find their code and data warm, and were nearly free.
- We took the stores' checkpoints to fall in step, since all begin work together. In a profile by time they are spread evenly. Only the epochs were in step.
