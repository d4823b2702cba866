# check-20. After a majority of disks were lost, one lookup kept the group from retiring

**How it showed.** In the audit's `force-and-groups`, `retire` counted the clients' lookups among the transactions that were in doubt. The runbook says that it finishes once no connected *service* is waiting for one.
The guarantees tell a client to look an id up until it has an answer, and for a transaction that was lost or forced it never has one. So `retire` waited until every such client had given up.

**Cause.** `inDoubtInLostEpochs` (`acceptor/unrecoverable.go`) counted every coordination in a lost series, whoever had asked for it.

**Fix.** It counts only those that a service has asked about in the last six seconds, or that an operator is forcing.

**Test.** `TestALookupOfAForcedTransactionDoesNotHoldUpARetirement` (`internal/protocol`).

**Cost.** None.
