# join-23. A relay that was started with a transaction's context published an event that aborted

**How it showed.** Found by reading. A service started its relay with the context in which it had just added an event.

**Cause.** The relay's reads joined that transaction, and saw what it had not committed.

**Fix.** `Relay` drops the values of such a context.

**Tests.** `TestARelayThatIsStartedInATransactionPublishesOnlyWhatCommits` (`verify/e2e/brokers`).

**Cost.** None.
