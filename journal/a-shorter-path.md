# A shorter path for a part

**Problem.** `harborline` is limited by the machine's CPU, and its services take about 500 of a booking's 820 µs. [The last attempt](a-cold-service.md) saved 13% of a service's CPU, and left a flat profile.
The aim was again to halve the cost. **These changes save 12 to 15% of it.**

## Where it went

This is `perf` over 60 service processes at 2,000 bookings a second, on three cores of a busy machine, with two batches a booking.

| for each booking | µs |
| --- | --: |
| the kernel: sending | 52 |
| the kernel: sleeping and waking, in the poller and for the disk | 59 |
| the kernel: the durable write | 24 |
| the kernel: receiving | 18 |
| the kernel: setting timers | 18 |
| the kernel: the rest | 54 |
| Go's allocator | 47 |
| Go's collector | 43 |
| everything else | about 365 |
| **in all** | **681** |

No function of ours took over 5 µs by itself. One that did nothing but follow a pointer took 1.5 µs at each wake-up. So we counted a microsecond for each page that a wake-up touches, and removed pages.
A call of the allocator touches about three, and a lookup in a Go map two to four. The machine has no hardware counters that could confirm this.

## What each change gained

Two builds ran at once on the same three cores for 10 s, each with 24 services at 1,200 bookings a second and `GOMAXPROCS=32`. Both had the coalescing interval fixed at 8 ms, which gives about 3.3 parts a batch, as at peak.
A build against itself gave 0.0%, but repeats of one pair differed by up to three points. So a single row is weak evidence, and only the total is firm.

| change, on top of the one before | commit | services' CPU |
| --- | --- | --: |
| The log writes a batch from where it laid it out, and its padding stays zero. | `6869827a` | −2.1% |
| The participant and the store reuse a finished part's memory. | `39982b30` | −3.1% |
| Sessions, peers and pending parts are in small tables within their owners. | `6c59b1b3` | −2.1% |
| A prepare, a vote and a decision are not boxed in an interface. | `6c9a23bb` | −3.0% |
| A socket's first few messages share a page. | `7ec9f8de` | −1.1% |
| Rows and the fence have an open-addressed index, and the fence keeps each part once. | `b48ef97a` | −2.1% |
| Periodic conditions are tested in the loop's turns. A nearly idle service saves 10%. | `4cf8cbae` | 0.0%, −2.2% |
| Envelopes and rosters are cut from blocks of 4 KiB. | `19ed8db4` | −2.4%, −3.0% |
| So are jobs' contexts and a handler's `Tx`. | `ecfc3874` | +0.1%, −2.0% |
| **All of them, on `c6c7c0d1`** | | **−14.6%, −11.8%, −14.1%** |

They saved 12.6% in two warm processes, and 7.6% with payloads of 4 KB. A small `slow-participant` failed the same bookings, and its bystanders' p99 was 18.9 ms against 18.5.
One service's allocations in five seconds fell from 6.3 MB to 2.3. After the first five changes, the simulator printed the same report for 230 seeds as before them.

Then the whole of `harborline` ran for 8 s on a quiet 32-core machine, in turn with and without these changes alone. The build with them also had the two changes to the client that are listed below. No booking failed.

| | p50, ms | p99, ms | worst second's p99, ms | CPU, µs | batches a booking |
| --- | --- | --- | --- | --- | --- |
| `c6c7c0d1` | 12.9, 11.4, 11.1 | 23.3, 19.6, 20.0 | 27.0, 23.7, 23.5 | 796, 815, 819 | 1.28, 1.40, 1.41 |
| with the changes | 10.4, 10.5, 9.6 | 18.2, 18.4, 16.6 | 20.6, 21.0, 18.1 | 797, 801, 798 | 1.48, 1.47, 1.58 |

The warm-up runs had a p99 of 309 and 27 ms. The coalescer spends the saving on shorter batches, so the CPU hardly moves.

## What reuse must not reach

A handler may keep its `Tx`, and a store its context, payload and roster. So those are never reused, and only come from blocks. One that is kept holds its block in memory.
A part's state in the participant is not reused once a recovery has referred to it, nor its record in the store once a checkpoint has.

## What lost, or was not worth its price

Those without a commit were throwaway trials, most of which only removed something to find the most that it could save.

| trial | commit | CPU |
| --- | --- | --: |
| A client reuses what a call waits with, and indexes its recent commits lazily. | `c9abc5c4` | the client's: +1% in three pairs |
| A client's caller always takes its own turn, unless the loop is polling. | `54ecd770` | the client's: 0 to +4% in four pairs |
| No alarm or watchdog while a batch runs, so a handler that blocks goes unnoticed. | | −2.2% |
| The bell is not asked before each wait, so a packet can go unnoticed. | | −1.5% |
| A store at work leaves out up to seven of eight small checkpoints. | | −1.2% |
| `GOGC=200` before the changes, which is the host's choice. | | −3.0% |
| `GOMAXPROCS=2` after the first seven, likewise. | | −8.4% |

## Wrong guesses

- We took garbage to cost by its bytes, through the collector. Halving the collections saved 3%, and so did removing two calls of the allocator and no bytes at all.
- The earlier entry found reuse useless. Its batches had one part, so the wake-up hid the parts.
- We took the client's second wake-up for a handover that could be removed. It came from the loop not counting as busy, and once that was mended there was nothing left to save.

## What is left

About two fifths of a service's time is now in the kernel, and Go's scheduler and the lab's own recording take nearly another fifth. No item in the rest is over 3%. So we do not expect a shorter path to reach 500 µs a booking.
That would take fewer wake-ups, or processes that stay on their cores.
