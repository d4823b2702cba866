# check-20. After a majority of disks are lost, one lookup keeps the group from retiring

**Open.** No outcome changes, and no lock waits.

**How it showed.** In the audit's `force-and-groups`, `retire` counted the clients' lookups among the transactions that were in doubt. The runbook says that it finishes once no connected *service* is waiting for one.
The guarantees tell a client to look an id up until it has an answer, and for a transaction that was lost or forced it never has one. So `retire` waits until every such client has given up.

**Cause.** `inDoubtInLostEpochs` (`acceptor/unrecoverable.go`) counts every coordination in a lost series, whoever asked for it.

**Test.** `TestALookupOfAForcedTransactionDoesNotHoldUpARetirement` (`internal/protocol`), which is expected to fail.

**Left to try.** Count only those for which a service is waiting. It has not been attempted.
