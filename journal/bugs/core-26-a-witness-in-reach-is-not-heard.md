# core-26. A service that applied a lost commit was in reach, and was not heard

**How it showed.** More than F disks had silently lost writes, as in [core-8](core-8-more-than-f-old-disks.md). A service that had applied its part was up throughout, and yet:

- A disputed part was discarded when one acceptor restarted after the retention.
- A service that missed a forced commit came back after the retention, and discarded its part.
- A lookup said *aborted* while the transaction's first service was down, or if the client's credential did not cover that service.
- A successor told such an abort without asking, and so did a group that had lost the epoch's first list.

**Cause.** A dispute was in one acceptor's memory, and an order was never read back. Whether to ask was judged from the incarnations at each answer, and only the first service was asked.

**Fix.** The abort itself is marked as presumed, in a ballot or in a list, and every answer goes by that mark (`acceptor/doubt.go`). Disputes and orders are logged, and passed to the other members and the successor (`acceptor/findings.go`).
If the first service is silent, all the others are asked through `Store.Confirm`, which also sees below a floor.

**Tests.** `TestADisputeOutlastsTheRestartOfOneAcceptor`, `TestADisputeOutlastsADiskAndItsWitness`, `TestAServiceThatMissedAForcedCommitIsNotToldToDiscard`, `TestASuccessorAsksTheServicesToo`, `TestAnEarlyLookupDoesNotSayAbortedOfWhatAServiceHasApplied`
and the two `TestALookupHearsOfACommit…` (`internal/protocol`), `TestSeedsWithLostWrites` (`verify/sim`), the model in `verify/model/disputes`, and three planted bugs.

**Cost.** New messages. A lookup of a presumed abort waits up to 1.5 s for a service that is connected and silent. While its first service is down, it costs each service a read,
and any service that lies can hold it up, since an id does not show who else took part. That keeps no lock, and gives an operator no say.

**Tried.** Asking every service through `Store.Recover` left vetoes in stores that had no part, which the audit rejects.
