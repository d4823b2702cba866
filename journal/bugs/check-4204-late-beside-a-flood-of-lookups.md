# check-4204. Beside a client's flood of lookups, other work is refused and a lock is late

**Open.** Found by repeated runs of the audit's `vandal` (seed 1). No answer was wrong.

**How it showed.** Twice, both times on starved cores. In one run nine honest calls were refused as busy. In another, an acceptor was killed 0.3 s before a service voted at the deadline. The stores were then asked five times in 1.7 s, and the locks lasted 5.02 s.

**Cause.** The refusals come from the flood. Each invented id costs the acceptors a recovery, and once they are short of CPU an honest client's limit shrinks as if its own work had caused the queue.
In the simulator, with 200 transactions a second for 8 s and 4,000 lookups a second, one run each:

| acceptors slower by | refused of 1,600, with the flood | without it | longest lock with it, s |
| --: | --: | --: | --: |
| 30 | 0 | 0 | 0.7 |
| 60 | 225 | 0 | 1.2 |
| 100 | 1,196 | 0 | 2.4 |
| 150, with one away | 1,420 | 0 | 4.3 |

That shows the flood's part. Which limit refuses is inferred, and the lock of 5.02 s was not reproduced.

**Not tried,** for lack of time: to have lookups of unknown ids give way to new work, as a service's questions do since [open-20](open-20-invented-transactions-shut-others-out.md).

**Test.** `TestOneClientsLookupsDoNotHaveAnothersWorkRefused` (`verify/sim`) is expected to fail. The scenario's marks cover refusals, and locks of under 6 s, while a process queues for a processor for over a second in each. They cover no late answer.
