# open-20. A service's invented transactions have others' work refused

**Fixed.** Found in [the work on floods](../floods-and-dead-operators.md).

**How it showed.** With the acceptors short of CPU, a service asks about thousands of transactions that nobody submitted. Other credentials' work is refused as *busy*.

**Cause.** Such a service looks like one that holds those parts after a blackout, so new transactions gave way to its recoveries. A first fix believed one credential only after a fault, which left every absence of an acceptor open.

**Fix.** One credential's word never makes another's work give way. Only that service's own new transactions do. After a fault it has 2,048 such parts recovered at the usual pace, which keeps P4 if they are real, and the rest at a fixed share. [The decision](../unknown-ids.md) has the figures.

**What stays.** Two credentials that ask about the same ids look honest. Revoking either ends it.

**Tests.** `TestAServicesInventedTransactionsShutOutNobodyElse` and `TestAServiceIsBelievedOfAFixedShareOfUnknownParts` (`internal/protocol/hostile`), and for P4 `TestAServicesOwnPartsAreReleasedInTimeBesideAnothersWork` (`verify/sim`).
