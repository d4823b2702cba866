# open-20. A service's invented transactions have others' work refused

**Partly open.** It remains while an acceptor is away, and for epochs from before a restart. Found in [the work on floods](../floods-and-dead-operators.md).

**How it showed.** With the acceptors short of CPU, a service asks about thousands of transactions that nobody submitted. Other credentials' work is refused as *busy*.

**Cause.** Such a service looks like one that holds those parts after a blackout, so new transactions give way to its recoveries.

**Fix.** While every member is within reach and none has restarted, no transaction should lack a coordinator. One credential's word alone then counts as a mere lookup, to which others do not give way (`isMereLookup`, in `acceptor/takeover.go`).
The cost is that on starved acceptors such a recovery is slower, until its client or another service asks too.

**Why the rest stays.** After a fault, an acceptor sees the same in two histories. In one the service holds those parts, and P4 needs the CPU for them. In the other it has invented them. Two credentials that ask together also look honest.

**Test.** `TestAServicesInventedTransactionsShutOutNobodyElse` (`internal/protocol/hostile`). Its case with an acceptor away is expected to fail.
