# open-25. On very slow disks, locks outlast five seconds when two acceptors start empty

**Open.** Found by [the audit's `two-bad-disks-5`](../audit-findings.md#findings), with seed 2607939597 at a642f60.

**How it showed.** With syncs of up to 470 ms on a starved machine, the two took 8 and 10 s to serve, and locks lasted up to 8.9 s.

**Cause.** A start took many syncs, and closings and recoveries outbid each other. Both have been mended since. What remains has not been traced, and the audit has not run on such disks again.

**Test.** `TestP4HoldsWhenTwoAcceptorsStartEmptyOnVerySlowDisks` (`verify/sim`). Two of its eight seeds miss, by up to 0.15 s.

[The window at the store](../a-window-at-the-store.md) changed nothing here: two seeds still miss. Nothing else was tried.
