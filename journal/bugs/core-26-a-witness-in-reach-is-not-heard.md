# core-26. A service that applied a lost commit is in reach, and is not heard

**Open.** Like [core-8](core-8-more-than-f-old-disks.md), it takes more than F disks that silently lose writes. These are cases that its fix misses.

**How it showed.** A service that had applied its part was up throughout, and yet:

- A disputed part had waited for an operator beyond the retention. One acceptor restarted, and the part was discarded.
- An operator forced a commit while a service was away. It came back after the retention, and discarded its part.
- A lookup said *aborted* while the transaction's first service was down.

**Cause.** By reading: a dispute is in memory alone, so an acceptor that has none lets the services' floors rise, and the witness forgets. A saved order is not consulted before an abort is told. And a lookup has only the first service asked.

**Tests.** `TestADisputeOutlastsTheRestartOfOneAcceptor`, `TestAServiceThatMissedAForcedCommitIsNotToldToDiscard` and `TestALookupHearsOfACommitFromAServiceThatIsNotTheFirst` (`internal/protocol`), which are expected to fail.

**Not tried.** Any fix.
