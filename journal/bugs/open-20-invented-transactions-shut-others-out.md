# open-20. A service's invented transactions have others' work refused

**Open.** Found in [the work on floods](../floods-and-dead-operators.md).

**How it showed.** With the acceptors short of CPU, a service asks about thousands of transactions that nobody submitted. Other credentials' work is refused as *busy*.

**Cause.** Such a service looks like one that holds those parts after a blackout, so new transactions give way to its recoveries. No fix has been tried.

**Test.** `TestAServicesInventedTransactionsShutOutNobodyElse` (`internal/protocol/hostile`).
