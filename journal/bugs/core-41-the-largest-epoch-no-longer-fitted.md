# core-41. With longer ids, the largest epoch no longer fitted in a message or a record

**How it showed.** By arithmetic, and then by encoding one. Its promise had 8,390,698 bytes and its record 16,912,417, both just over their limits. So it would never have closed, or would have stopped its acceptor.
That takes a full epoch in which every transaction is listed, and then accepted again in a very high ballot. No run has come near it.

**Cause.** [core-13](core-13-two-transactions-with-one-id.md) added 8 bytes to each digest, and no test tied `paxos.MaxWeight` to those limits.

**Fix.** It is 122,880, where it was 131,072.

**Test.** `TestTheLargestEpochFitsInAMessageAndInARecord` (`internal/protocol/hostile`). It covers one member's state, and not a list that joins several members' full epochs with no transaction in common.

**Cost.** An epoch is full 6% sooner; see [guard-2](guard-2-credentials-overfill-an-epoch.md).
