# open-26. A process is given more than its store can finish in five seconds

**Partly open.** What remains is a first burst, at a store that prepares quickly and applies fewer than about 110 outcomes a second. Found by [the lab's runs with saturated hosts](../saturated-hosts.md).

**How it showed.** Four groups once took 6.9 s for 183 transactions. The same is the stores' share of the late locks on a starved machine (open-23), and with 400 processes on eight cores (open-27). Those runs were not repeated.

**Cause.** Each coordinator lets a first burst of 1,024 parts through, and frees a place at the vote. Nobody limited what a store still owed.

**Fix.** [A window at the store](../a-window-at-the-store.md), which also has the cost.

**Tests.** `TestASlowProcessIsNotGivenMoreThanItCanSettleInTime` (`verify/sim`), `TestAStoreIsGivenOnlyWhatItCanFinishInTime` (`participant`) and `TestWorkInStepsLeavesAStoreNoMoreThanItCanCommitInTime` (`keelwrighttest`).
`TestAFirstBurstIsFinishedInTimeByAStoreThatCommitsFiftyASecond` (`participant`) is expected to fail. On real processes such a store held a lock for 8.4 s after a burst of 500.

**Why the rest stays.** Until outcomes have queued in it, that store looks like one that applies any number at once. The window lets in 544 parts before then, and a whole burst whose handlers take over 100 ms.
A smaller first window was in effect tried, and aborted healthy work: [core-4102](core-4102-a-trickle-shrank-the-window.md).
