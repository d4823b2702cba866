# check-4204. Beside a client's flood of lookups, other work is refused and a lock is late

**Fixed.** Found by repeated runs of the audit's `vandal` (seed 1). No answer was wrong.

**How it showed.** Twice, both times on starved cores. In one run nine honest calls were refused as busy. In another, an acceptor was killed 0.3 s before a service voted at the deadline. The stores were then asked five times in 1.7 s, and the locks lasted 5.02 s.

**Cause.** The refusals come from the flood. Each invented id costs the acceptors a recovery, and once they are short of CPU an honest client's limit shrinks as if its own work had caused the queue.
In the simulator, with 200 transactions a second for 8 s and 4,000 lookups a second, one run each:

| acceptors slower by | refused of 1,600, with the flood | without it | longest lock with it, s |
| --: | --: | --: | --: |
| 30 | 0 | 0 | 0.7 |
| 60 | 225 | 0 | 1.2 |
| 100 | 1,196 | 0 | 2.4 |
| 150, with one away | 1,420 | 0 | 4.3 |

The limit was the honest client's window, which closes when its link is 150 ms behind. The lock of 5.02 s was never reproduced.

**Fix.** Lookups of unknown ids get a fixed share of an acceptor that is short of CPU, and the client library holds back the rest. [The decision](../unknown-ids.md) has the figures, and what a flood still costs.

**Tests.** `TestOneClientsLookupsDoNotHaveAnothersWorkRefused`, and for P4 `TestHonestLookupsAreAnsweredInTimeBesideAnothersWork` (`verify/sim`). The audit's `vandal` has no marks now.
