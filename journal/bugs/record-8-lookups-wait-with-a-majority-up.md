# record-8. Lookups by id waited although a majority was up

**The price of an odd group,** and a known issue. `TestTheListedWaitsEndWhenTheAcceptorReturns` shows how the wait ends. A lookup by id alone still waits. The transaction is decided, and holds no lock.

**How it showed.** With one acceptor away and another's disk lost, a lookup took 6.8 s. Behind the agent, submitting again did not end the wait, as the guarantees said that it would.

**Cause.** Nobody in reach can name the transaction's services, and the agent had not kept them either.

**Fix.** The agent's `Begin` can return a copy of the transaction, and its `Submit` takes that back.

**Tests.** `TestSubmittingAgainEndsTheWaitOfALookup` (`internal/agent`). `TestALookupIsAnsweredInTimeThoughTheOnlyDiskInReachThatKnewOfItIsLost` (`verify/sim`) is expected to fail.

**Cost.** An optional field in each of those calls. The libraries' `lookup` still has only the id.

**Why the rest stays.** An id names only its first service, and [core-2](core-2-a-lying-service-changed-a-told-outcome.md) shows that one service's word can be false. An answer on that word alone could contradict what the missing acceptor has saved.
