# Wake-ups, not packets, are the cost

**Problem.** The baseline (`8ec046c`) held 30,000 bookings a second with a p99 of 60 ms or more, using 17 to 21 cores.
We had guessed at 6. Its profile had no hot spot in our code. On a 32-core virtual machine the kernel's top entries
were all scheduling (`_raw_spin_unlock_irqrestore` 14% of all samples, `finish_task_switch` 4%), at 290,000 context
switches a second, and `sendmmsg` was 38% of an acceptor. Most of that is not the packet: it is the interrupt that wakes
the receiver, which the sender pays for. And Go answers each wake-up with a second, of a thread that looks for work.

All figures below are `peak`, a few seconds a run, on machines that had other work or lost time to their host. They
show directions. `journal/benchmarks-one-machine.md` has the careful ones.

## What we tried

| step | p50, p99 in ms | CPU a booking |
| --- | --- | --- |
| a goroutine for each prepare, commit and sync | 21.5, 121 | 709 µs |
| one worker runs them in batches (`068fd09`) | 10.4, 72 | 675 µs |
| a busy loop stops listening and goes by a beat; the worker also syncs (`6384c0c`) | 6.2 to 7.1, 29 to 32 | 427 to 455 µs |

**Batches.** A handler that hangs must cost one transaction only, which is why each had a goroutine. The worker is now
relieved when its job asks for `ctx.Done()`, as anything about to wait does, or after 2 ms. After an unannounced block
the next jobs get a worker each, so a store that always blocks loses nothing.

**The beat.** The socket is kept out of Go's poller, behind a one-shot epoll. A loop with more than one event a beat does
not arm it, so its senders wake nobody. Beats of 100, 200 and 400 µs gave a p50 of 6.0, 6.2 and 6.7 ms for 119, 109 and
97 µs of acceptor CPU. Later, on a quiet machine, 100 against 200 gave a p99 of 6.5 against 7.1 ms, for 17.6
packets a booking against 15.5. We took 150. A quiet loop still answers each packet at once.

**One thread with the disk.** A busy participant reads, prepares, syncs and votes in a circle, and sleeps only in
`fdatasync`. The price is that an outcome can wait for the sync under way, which lengthens locks by half a sync on
average.

**A nap in place of the alarm.** With a timerfd each beat woke two threads, and the turn ran on whichever core they
landed. A busy loop with a thread to spare now sleeps on it. In two pairs of runs the p99 went from 35 and 30 ms to 18 and
21, and acceptor CPU from 115 to 106 µs.

**Spare copies at once.** Once a packet wakes nobody it is cheap, and a spare that waits for a ride can miss the peer's next
sync. Sending it at once took the p99 from 7.9 to 7.1 ms, and the packets from 8 to 15 a booking, for 3% more CPU.

## The core that takes the disk's interrupts

When the machine was at last quiet and the lab had all 32 cores, the p99 was *worse* than on 20 busy ones: 12 to 45 ms.
The stalls were in every stage and every kind of process. The virtual disk has one queue, and all its interrupts go to
core 31. At 26,000 syncs a second they nearly fill it, and a thread that is woken there starves. The same binary, in
consecutive runs:

| cores | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| 0 to 31 | 4.4 | 19.5 | 48.6 |
| 0 to 30 | 4.0 | 7.1 | 8.6 |
| 0 to 19 | 4.2 | 7.4 | 9.3 |

This comes of putting 19 logs on one disk, which only the lab does. So the lab, not the product, now keeps off such a core,
for every system that it runs, and says so (`5b22044`; `--all-cores` undoes it). **The p99 that we publish depends on it.**
It probably explains much of the tail in the first table, too. (The lab has [since stopped pinning](modelled-disks.md), because a user would not.)

## Tried, and left out

- Holding a participant's syncs 900 µs apart, to relieve the shared disk: p99 6.8 against 7.1 ms. It would cost a service
  with a disk of its own, which is every real one. Resting for 30% of each sync's time gained nothing.
- Letting a busy participant sync on a second thread while the first prepares: no gain at peak, and no clear one at
  150,000 a second, where the acceptors are the limit.

## Wrong guesses

- We thought that the acceptor's loop was saturated, because it used 90% of a core. Timing its turns showed it idle two
  fifths of the time; the rest was its other threads.
- After the beat the median *rose* to 7 ms, and no knob moved it. Adding up the stages left 2 ms unexplained. Prepares
  that ran just before a sync were reported just after it, so every one waited for a second sync that it did not need.
  `Participant.SyncBegan` fixed that: 7.1 → 4.5 ms.
- Turning the collector off made things worse (p99 57 ms): fresh memory costs more than collecting.
- A short scheduler slice (`sched_setattr`, 100 µs) made no difference that we could tell from noise.
- With two threads the Go runtime takes a syncing thread's processor away at once, and its monitor woke 47,000 times a
  second across the lab. The lab now gives a service four, and a client one: 465 → 384 µs a booking.

## A handler that spins

A quiet participant runs its jobs on the thread that the packet woke, and an alarm has it replaced after 2 ms. But that thread was the only one in
Go's poller, and the runtime's monitor sleeps until the next Go timer. So nobody heard the alarm while a handler kept computing. A handler that
blocks in cgo or a system call should not have this effect, since entering one wakes the monitor, but that was not measured.

A real service on the embedded store spun for 700 ms in one transaction, and a second was submitted 3 ms later, 20 times in each run, on a crowded machine.

| the second's wait | median | worst |
| --- | --: | --: |
| before, three runs | 7 to 46 ms | 175, 515 and 955 ms |
| with a watchdog, two runs | 6 to 10 ms | 18 and 45 ms |

A Go timer for each job would wake the poller each time that it was set. The watchdog is a second timerfd, with a thread that blocks in reading it. It is set
while the participant is occupied and cleared afterwards, which is two system calls and no wake-up.

**Commits.** Options with figures and no commit were trials that were not committed.
