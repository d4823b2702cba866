# The last milliseconds of the main job

**Problem.** On a quiet host `harborline` had a p99 of 11.3 to 12.5 ms at 791 µs a booking, and the targets are 10 ms and 550 µs. **Both are still missed.**
Two small changes were kept, which save about 1% of the CPU and under 0.1 ms of the median. Every other poll, hold and copy that we varied was already near its best.

## How it was measured

There were three sets of eight full-size runs, of 14, 14 and 19 s, on 32 cores that ran nothing else. The host took 0.1 to 3.5% of the CPU.
Each switch was drawn anew for every slice of 134 ms, alike in all processes, and `scripts/trials/slices` fitted all their effects together. It left out slices in which the host took over 0.9%.
The sets ran at `9cb2f32f`, `54e94aa0` and `b845ad7f`, and kept 681, 555 and 923 slices.

**A p99 in these tables is that of a typical slice.** It leaves out the rare slow spells, and so is below a whole run's: in the third set it was 10.6 ms, and whole runs had 11.7 to 13.9, and 28.7 in the first warm-up.
Its error is about 0.18, 0.09 and 0.06 ms in the three sets, and the median's is a third of that. Slices are not independent, so the true errors are larger.

## A service's periodic work

Each eighth of the services ran a variant of its own in the first set, and the eighths changed places between runs. The figures are CPU for each sync, against a service that checks its profile's stamp.

| variant | median of eight runs | range | |
| --- | --: | --- | --- |
| The profile is read twice a second, as before. | +2.1% | +1.2 to +2.8% | So **stamps were kept** (`846ed371`). They save about 9 µs a booking. |
| It is never looked at. | −0.3% | −0.9 to +0.4% | That is all that is left to gain there. |
| The store is reviewed every 4 s, not twice a second. | −0.7% | −1.2 to −0.4% | It would delay the release of a dead replica's locks. |
| The mark is raised every 4 s, not every second. | −1.1% | −1.9 to −0.7% | It would widen the window in which a restored store goes unnoticed. |
| A quiet store's checkpoint comes every 4 s. | +1.0% | −0.1 to +3.3% | |
| Posts of marks are lazy. | +0.1% | −0.4 to +0.7% | |
| Reviews, marks and checkpoints are all put off. | −1.3% | −1.7 to +1.0% | So joining them into one wake-up could save no more than this, and was not built. |

A stamp is a file's device, inode, size and time of change. A turn takes it with `openat2` and `RESOLVE_CACHED`, which fails where it would have to wait, so a disk that hangs still holds up no revocation.
A stamp is believed only on a local file system, only once it has been the same for 2 s, and for at most 10 s. A change is noticed in the same half second as before.
We did not use `inotify`, which allows a user 128 instances by default, and would have to watch every link above the file.

## Polls, holds and copies

Each row is the change from one switch. The CPU is that of all roles, for each booking.

| switch | set | p50, ms | p99, ms | from the last vote to the answer, ms | CPU, µs |
| --- | --: | --: | --: | --: | --: |
| **The state machine polls every 60 µs, not 100.** | 1 | −0.10 | −0.13 | −0.05 | +1 |
| | 2 | −0.09 | −0.24 | −0.06 | −1 |
| | 3 | −0.04 | −0.01 | −0.03 | +2 |
| Acceptors wait for a sync on their thread. | 1 | −0.03 | −0.06 | −0.05 | −3 |
| | 2 | −0.06 | −0.13 | −0.04 | −4 |
| | 3 | −0.07 | −0.03 | −0.05 | −4 |
| The state machine keeps one thread. | 1 | −0.07 | −0.10 | −0.01 | 0 |
| The hold is 2.25 ms, not 3. | 1 | −0.22 | +0.17 | +0.22 | +24 |
| It is 3.5 ms. | 2 | +0.25 | −0.02 | −0.10 | −16 |
| Clients take a turn every 200 µs, not 400. | 1 | −0.14 | +0.36 | −0.07 | +9 |
| They take one every 600 µs. | 2 | +0.14 | +0.11 | +0.06 | −9 |
| The acceptors' own shard polls every 90 µs, not 150. | 1 | −0.06 | +0.17 | −0.06 | +1 |
| It polls every 250 µs. | 2 | +0.06 | 0.00 | +0.09 | −6 |
| The other shards poll every 250 µs. | 1 | +0.10 | −0.09 | +0.03 | −8 |
| | 2 | +0.24 | +0.09 | +0.09 | −7 |
| They wait 150 µs longer between polls. | 2 | +0.32 | +0.16 | +0.12 | −12 |
| An acceptor first probes a service after one deviation of the round trip, not three. | 1 | +0.04 | −0.07 | −0.02 | +2 |
| A service sends each new packet once more. | 1 | +0.10 | +0.28 | +0.10 | +8 |
| An acceptor does, to a service. | 1 | +0.31 | +0.50 | +0.09 | +8 |

Only the first was kept. To wait for a sync on its thread also gained in each set, but only half a percent, and only the modelled disk was tried. It needs a rule for slow disks, and a thread that slept unannounced has [hurt the tail before](an-acceptors-cost.md#polling-on-the-logs-thread-hurt-the-tail).
To keep each shard on one thread crashed an acceptor, since a handshake's coroutine must be resumed as it was made.

**A shorter hold loses.** It takes 0.75 ms off the hold and gives back 0.5 in queues. In the first set, where half the slices had it and other switches that cost CPU, whole runs had a p99 of 22 to 72 ms.
In the second they had 14 to 17 ms after the warm-ups. The sets ran on different machines, but we take that for spells of overload, which a typical slice does not show.

**The way from the vote to the answer has no one long wait.** It takes 2.6 ms and passes about ten hand-overs. No switch of a poll took more than 0.07 ms off it, and 24 µs more CPU added 0.22.

## The slow spells

Acceptors and clients noted their collections and their long turns, which were then laid beside the slowest 1%. These are the second and third sets, without their warm-ups.

| what a booking was near | of the slowest 1% | of all |
| --- | --: | --: |
| one of the coordinator's collections, which come about every 3 s | 17 to 44% | under 1% |
| the first tenth of a second of the measured window | 5 to 22% | under 1% |
| some client's collection | 20 to 51% | about 30% |

The second row is probably the lab's own doing, since every process then wakes to read its meter. It counts for less in a run of 40 s, and was left.
Nearly every round of a state machine that took over 2 ms had lost its core. Few had met a page fault, and runs without huge pages were no better.

A collection puts a worker on each idle thread, on a machine with only eight cores to spare. So in the third set the acceptors had another `GOMAXPROCS` for each collection.

| threads | collections | bookings that each made 5 ms late: median | range | p99 less p50 between collections, ms |
| --: | --: | --: | --- | --: |
| 32 | 15 | 309 | 199 to 809 | 3.1 |
| 16 | 16 | 297 | 105 to 694 | 3.6 |
| 12 | 16 | 137 | 10 to 490 | 3.5 |

Twelve threads halve the harm of a collection, and may lengthen the tail at other times. They leave only three beside the shards, the state machine and the log, and were not tried in a failover or a storm of handshakes. That was left out, and is the best lead.

## What stands in the way

- **The CPU.** Services take 430 µs, acceptors 220 and clients 147. A target of 550 needs a third less, and all of a service's periodic work that is left is about 1% of a booking.
  Profiles of a client and of the acceptors, at a smaller scale, were as flat as [before](client-calls.md), and we found no system call or allocation worth removing. They were not profiled at full size again.
- **The p99.** Even a typical slice has 10.6 ms, on the quietest host. Slow spells add about 1 ms to that, so removing them all would not reach 10.

## Wrong guesses

- About 2.5% of bookings lose both copies of some packet and wait for a timer, so we expected a third copy to cut the p99. It cost more in queues than it saved.
- We took the long rounds of the first set for first touches of huge pages.
