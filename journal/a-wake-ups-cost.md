# What a service's wake-up costs

**Problem.** Services took 443 of the 810 µs of CPU that a booking cost in `harborline`, and the aim was 300. **We missed it.** The changes below saved 14% in scaled runs, and **2.5% at full size.**

## Where it goes

These are the services of one full-size run of `6240f1a8`, by their rank in the load. That host was quicker, and they took 398 µs in all.

| ranks | parts in a sync | µs for a sync | µs of each booking |
| --- | --: | --: | --: |
| 1 | 35.0 | 682 | 11 |
| 2 to 10 | 11 to 22 | 381 to 555 | 39 |
| 11 to 100 | 2.5 to 5.0 | 219 to 273 | 135 |
| 101 to 400 | 1.3 to 1.6 | 214 to 231 | 212 |

So a batch costs about 190 µs, and each part in it about 15. Four fifths of the whole is the price of waking.

We then single-stepped batches of quiet services with `ptrace`, and noted the first touch of each line of memory. The clock was held still, and each read was cut to two packets.

| one batch | to the sync | from there to the vote | back to sleep |
| --- | --: | --: | --: |
| lines of code | 1,870 | 1,070 | 220 |
| pages of code | 200 | 140 | 20 |
| lines that were prefetched | 280 | 250 | |
| other lines of the heap | 250 | 180 | 30 |
| lines of the stack | 90 | 60 | 40 |
| lines of constants and globals | 110 | 45 | 20 |

It ran about 55,000 instructions, of which 8,000 were Go's search of 32 idle processors for work. It made ten or eleven system calls: one read, three for the modelled sync, one send,
two or three for timers, and three for the poller. The model makes no call for timers, and one fewer for the poller. No second thread woke in it.
The code is spread evenly: the link has 555 lines, Go's runtime 323, the participant 237, the jobs and their pool 282, the store and its log 265, and the codec 124. No function has over 54.

## Each change by itself

Two or three builds ran at once on the same four cores of a busy machine, with 18 services each, a hold fixed at 3 ms and `GOMAXPROCS=32`. Each figure is one such run. Differences under 2% show little.

| change, on top of the one before | commit | services' CPU |
| --- | --- | --: |
| The prefetch takes whole objects, the stack, and the lab's own memory. | `b42b7252` | −5.9%, −6.3% |
| The watcher stays inside one wait, a sync on its thread signals no eventfd, and the second prefetch comes sooner. | `f16a4c59` | −2.2%, −2.3% |
| A short batch runs the protocol's timers once. | `12c582b6` | −0.7%, +2.1% |
| Chores reuse a stack, an abort's note rides in its job, and small checkpoints are put off for up to 4 s. | `1d26935e` | +0.5%, −5.2%, −4.1% |
| A short name is compared within its row, and rows come from blocks. | `f6eb7957` | −1.9%, −1.2% |
| **all five** | | **−14.2%, −14.6%, −15.5%** |
| all five, without the lab's own lists | | −16.3%, −11.9% |

With the hold free, one run each showed −7% at a light load, −5% over TCP, −5% in steps, and no change with payloads of 16 KiB or with two busy processes.

**The second change at first lost on a real disk.** A write that outlasted its hold of 1 ms had no signal, and had to block a thread. On a busy disk that cost services 5 and 14% more than before any change.
After such a write the next 256 now have a signal, and the same runs gave −2 and −5%. The modelled disk is never late, and had hidden it.

### At full size

These ran in turn for 6 s, on 32 cores that ran nothing else. The new build also had the acceptors' [runs](runs.md).

| pair | build | stolen, % | syncs a booking | services' CPU, µs | p99, ms |
| --- | --- | --: | --: | --: | --: |
| 1 | old | 3.3 | 1.21 | 435 | 36.1 |
| | new | 0.5 | 1.59 | 436 | 16.0 |
| 2 | old | 0.1 | 1.64 | 443 | 13.6 |
| | new | 0.1 | 1.65 | 431 | 13.8 |
| 3 | old | 0.1 | 1.69 | 444 | 12.8 |
| | new | 0.1 | 1.69 | 433 | 13.1 |

**Scaled runs have now overstated a gain twice,** as [the short path's](a-services-short-path.md) did. Do not trust them for anything that concerns caches.

### A better method: variants within one run

At `aa3353c7` each eighth of the services runs a variant of its own, and `scripts/trials/variants` compares their CPU for each sync. With no variants the eighths agreed within 0.5%.
These are full-size runs of 10 s. The host took 18 and 3.8% of the CPU in the two runs of the upper rows, and 2% in the one run of the rest.

| variant | CPU for a sync | |
| --- | --: | --- |
| no prefetch at all | +4.6%, +5.1% | |
| only the first line of each object | 0.0%, −0.2% | So whole objects gain nothing here. They stay for what they gained on busy cores. |
| no prefetch of the stack | +0.3%, −0.8% | likewise |
| no prefetch after the sync | +1.0%, +2.0% | |
| no watchdog | −0.3%, −1.4% | It is needed, and is cheaper than we thought. |
| *the heap on huge pages* | −4.8%, −1.3% | not the library's to set |
| *`GOMAXPROCS=2`* | −6.3%, −3.6% | likewise |
| *`GOGC=400`* | −3.2% | likewise |
| every write signals its eventfd | +0.9% | |
| no checkpoint is put off | −0.5% | So putting them off was taken out again. |
| a short batch runs the timers twice | −0.1% | So that change was taken out too. |
| the machine's demand is sampled a fifth as often | −0.4% | |
| the profile is never read again | −2.7% | **The best lead.** Reading it twice a second wakes two threads. Not built. |

## What lost

| option | result |
| --- | --- |
| prefetching exactly the 2,900 lines of code that a batch runs, with its constants (`4fd0f4f4`) | +1.0%, −1.9% |
| only the 147 lines of constants and globals | −1.1%, +0.2% |
| asking for huge pages for the code | +0.6%. A program that Go has just linked had them already, and a copy of it had none. |
| outcomes wait 48 ms for a prepare to travel with, and not 16 (`e14432c0`) | One full-size run had 431 µs as before, and the locks' p99 rose from 20 ms to 30. |
| one timer for the alarm and the watchdog | Not built. It saves about 3 µs of system calls, and each ring would then wake Go's monitor, for about 4. |
| a path for prepares with no jobs | Not built. Jobs and the pool are a tenth of the code, and some of that is needed. |

## Steps

At 30,000 a second the machine is full even at the longest hold, and has two states. In one, nothing fails and the p99 is 300 to 600 ms. In the other, the services spend their time on work that is then given up.
The host took at most 2% in these runs of 6 s, and `e14432c0` has the switches. *Fewer turns* means that clients and acceptors exchange packets every 600 µs.

| switches | failed, % | p50, ms | p99, ms | packets |
| --- | --: | --: | --: | --: |
| `6240f1a8` | 8.8 | 488 | | 12.5 |
| none | 16 | 383 | | 11.4 |
| none, later | 0 | 142 | 330 | 13.8 |
| copies wait 800 µs for a packet to share | 0 | 152 | 389 | 13.1 |
| polling every 400 µs | 0 | 127 | 410 | 14.2 |
| fewer turns | 7.3 | 321 | | 11.9 |
| fewer turns, and copies wait | 14 | 325 | | 11.0 |
| those, with slower polling | 2.1 | 278 | | 12.1 |
| those two, with one follower as the only relay | 0 | 87 | 160 | 13.0 |
| those two, with the coordinator as the only relay | 3.8 | 266 | | 12.0 |
| those two, with holds of at most 10 ms, and 3 for every step | 0 | 167 | 369 | 13.3 |

A second set, at `aa3353c7`, had a host that took up to 10%. Its controls failed 21 and 16%, one relay alone 23 and 12%, and one relay with fewer turns and waiting copies 21% and under 0.01%.
That last combination was the best in both sets, and needs alternating runs on a quiet host.

The controls differ by more than the switches do, so **none was kept.** At the longest hold, services take about 510 µs, and clients and acceptors 215 each. A p99 of 50 ms leaves a step
about 5 ms, so it needs shorter holds and a third less CPU at once. No function in any role has more than a tenth, but for sending packets.

## Wrong guesses

- We expected stray threads and system calls to be the difference from the model. They were about 5%.
- We took cold data for the rest. With nearly all of it prefetched, most of the time stayed, and prefetching code did not move it either. We suspect cold branch predictors and translations, and have no counters to show it.
