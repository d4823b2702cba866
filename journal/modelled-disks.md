# A disk for each process, in a lab that has one

**Problem.** Harborline has 400 service processes, each with a disk. The lab put all their logs on the machine's one disk, and so measured that disk's queue.
It also set `GOGC` and `GOMAXPROCS` and kept off one core, which a user would not do.

**The model** keeps each process's files in memory and makes every sync wait. These ways of waiting were weighed, and only the last was built.

| way | |
| --- | --- |
| `time.Sleep` | It frees the thread, so the runtime never has to hand the processor on as it does for a real sync. In an idle process it also rounds up to a millisecond. |
| Spinning | It is punctual, but would be counted as the system's CPU. |
| Changing the thread's timer slack | It would also change how the runtime sleeps, and is a setting that a user would not have. |
| **A blocking `select` with a time-out** | The thread is in a system call, as in a real sync. The kernel's timer makes it late: 200 µs was measured as 270. |

The lateness counts against the system, and the report gives the measured time.

**What the model leaves out** is stalls, any limit on throughput, and the driver's CPU. Hence the label on every such figure.

**Stalls of the real disk** are now seen by a probe in the lab's own process, which syncs one block every 20 ms. It is on the real disk even when the
processes' disks are modelled, since the database servers stay there.

**Loss by time** draws once for each slot in which a link sends, so it needs no timer. It cannot be combined with `loss_burst`, which counts packets.

Figures from before 0c91b2d had the runtime settings, and cannot be compared with later ones. That commit applies cleanly to 42e4503, for a fair comparison.

**Commits.** The model is in `0c91b2d`. The other options were only argued.
