# One thread from the packet to the vote

**Problem.** A quiet service has three things to wake for: a prepare, the end of its sync, and the outcome. It woke far more often than that, and on a virtual machine each
wake-up costs 50 to 70 µs, most of it in cold caches. The profile was flat, and a service's CPU followed its context switches almost exactly. There were two causes.

1. The goroutine that read the packet handed the job to a worker, and Go woke a second thread for that.
2. A thread that blocks in `fdatasync` wakes Go's monitor thread, which takes its processor away and hands it on.

## The participant borrows the goroutine (`231f339`)

The goroutine that the packet woke runs the prepare, the sync and the turn that sends the vote. If a job blocks, it keeps that goroutine, and a new one watches the socket: at
once if the job asks for `ctx.Done()`, and otherwise after 2 ms. The next 128 jobs then go to workers, so a store that always blocks does not start a goroutine for each.

At first a slow *sync* did the same. On a saturated machine a sync often seems slow, because its thread waits for a CPU, so services gave up borrowing just when it mattered.
Without that, single runs at 20,000 a second had a p99 of 48 ms against 59.

## The log writes asynchronously (`82364b3`)

One `io_submit` with `O_DIRECT|O_DSYNC`, whose end is signalled through Go's poller. `BenchmarkDurableWrite`, on an idle 32-core machine:

| one block | time, µs | CPU, µs | switches |
| --- | --: | --: | --: |
| real disk, write and `fdatasync` | 140 | 78 | 3.0 |
| real disk, asynchronous | 217 | 37 | 1.0 |
| the lab's model, blocking | 293 | 68 | 4.0 |
| the lab's model, asynchronous | 297 | 37 | 1.0 |

So the model costs its process what the real call does. It makes the same system calls on a file in memory, and a timer stands in for the disk's interrupt. On that disk the
asynchronous write was also 77 µs *slower*, probably because the kernel hands its flush to a worker thread, whose CPU is not counted here. On three other machines the two took the same time.

Go's scheduler is not told of `io_submit`, since telling it is what wakes the monitor thread. The call can block when a file system is in trouble, and a garbage collection would then
stop the process. After one slow submission the log writes in the plain way for five seconds, which limits that to the first stall.

We did not build `io_uring`, which container runtimes often forbid. Hiding a plain `fdatasync` from the scheduler is quick, but a collection beside one slow sync stopped the process for 70 to 134 ms.

## What is left

A part at a quiet service takes 3.7 switches, against the floor of 3. Dozing on the alarm between beats, in place of napping on the thread, saved clients and acceptors a fifth of
`peak`'s switches and 3% of its CPU. Its p99 was 11.7 and 13.2 ms against 11.3 and 11.8, so the nap stays.

Part of the measured gain is the lab's own. It no longer keeps an undo log for a process that no fault kills, nor has such a service report ten times a second (`9399552`).
