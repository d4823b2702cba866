# Batching on purpose when a machine is short of CPU

This was replaced by [gathering at the acceptor](gathering.md).

**Problem.** With [the thrifty link](thrifty-link.md) and [one thread from packet to vote](run-to-completion.md), one 32-core machine carried 400 service processes at 30,000 bookings a
second, but with a p99 of 100 to 200 ms. Three measurements said why.

- The services' CPU was about 73 µs for each context switch, and only 14 µs for each part. At 10,000 a second they made 18 switches a booking, and there is room for about 6 at 30,000.
- So the wait grew until it had forced that much batching. It was always the same 26 cores' worth of work, whatever the rate.
- The wait was not in the services. A lock became a vote in 0.6 ms, while the last vote took 34 ms to become the client's answer, through acceptors alone. The scheduler favours a thread
  that has just woken, so the acceptors' busy threads were the ones that queued. Time spent there batches almost nothing at a service.

## What we tried

Single runs of 4 or 5 s at 30,000 a second, on 32-core machines whose hosts took little from them.

| option | p50, ms | p99, ms | services' switches | |
| --- | --: | --: | --: | --- |
| nothing | 40 to 64 | 93 to 206 | 7.5 | |
| later acknowledgements, pings and replacement of workers | 43 | 104 | | no better |
| a service reads its socket every 4 ms | 39 | 115 | 7.4 | too little |
| every 8 ms | 20 | 46 | 5.6 | but 8 ms more for everybody, always |
| an interval that follows the kernel's CPU pressure (`71093be`) | 40 | 93 | 7.6 | never came on |
| one that follows 4 times the queueing in its round trips | 38 | 123 | 5.9 | |
| 8 times (`0648242`) | 31 | 68 | 5.0 | see below |

The signal was then changed, for a reason given below, and the versions were run in turn on one machine. These are the p99s of three runs of 4 s; the first two rows' first run was in a cold machine.

| the interval follows | at 15,000 a second | at 30,000 |
| --- | --- | --- |
| nothing | 40, 21, 17 | 280, 157, 107 |
| 8 times the queueing in round trips (`0648242`) | 52, 41, 41 | 127, 60, 64 |
| 8 times the wait on the way out, beyond 1 ms | 26, 18, 20 | 84, 79, 85 |
| **16 times that wait, beyond 0.5 ms** (`f2fed31`, kept) | 26, 21, 22 | 63, 63, 56 |

The fixed interval did best here, and would be wrong on any machine with CPU to spare. [The benchmarks](benchmarks-one-machine.md) have longer runs of what we kept.

The interval applies only while two things are true: the service's packets queue on their way out, and the machine has about as many runnable threads as CPUs. Queueing alone is also what a jittery network looks like, and a
long run queue alone is what a batch job beside us looks like. Batching cures neither, and would add up to 12 ms. A service with fewer packets than one an interval does not do it at all.

## Wrong guesses

- We chose Linux's pressure stall information as the signal, and it read zero. The kernel seems to weight it by whole clock ticks since the last read by *anybody*, so a few hundred readers erase it, for
  the machine's monitoring too. It also told `peak` (0.36) poorly from saturation (0.6).
- We first required one runnable thread for each CPU. These machines' kernels left a quarter of the cores idle with 42 threads runnable, so the threshold is three for every four.
- `0648242` measured the queue in round trips, which include the service's own wait for its next read. So the interval stayed at its maximum once it had begun, and at 10,000 a second
  the p99 was 39 ms in place of 10. Since `f2fed31` it follows 16 times the wait on the way out alone.
- Resting between syncs had been tried before, with no gain. An interval of 4 ms or less does gain nothing, since most services get a packet less often than that.

## What it costs

On a machine whose host was taking a quarter of its CPU, one pair of `peak` runs had a p99 of 73 ms with it and 52 without. Sixteen processes batch well enough by themselves. It works only on Linux.

**Commits.** Options with figures and no commit were trials that were not committed.
