# open-20. A service's invented transactions have others' work refused

**Open.** Found in [the work on floods](../floods-and-dead-operators.md).

**How it showed.** With the acceptors short of CPU, a service asks about thousands of transactions that nobody submitted. Other credentials' work is refused as *busy*.

**Cause.** Such a service looks like one that holds those parts after a blackout, so new transactions give way to its recoveries.

**Why it stays.** When the questions arrive, an acceptor sees the same in two histories. In one the service holds those parts, and P4 needs the CPU for them: `TestOnlyItsOwnTransactionsGiveWayToACredentialsLookups` demands that others give way. In the other it has invented them.
Only a probe that every member answers, none of them having restarted, could tell the two apart afterwards. A liar would choose an epoch from before a restart, or a time when one is away, so that was not built.

**Test.** `TestAServicesInventedTransactionsShutOutNobodyElse` (`internal/protocol/hostile`).
