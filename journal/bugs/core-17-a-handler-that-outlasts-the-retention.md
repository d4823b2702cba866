# core-17. A handler that outlasted the retention could leave a part for an operator

**How it showed.** A handler ran for longer than the retention without being evicted, and then its part was held. If no process knew of the abort, the part kept its locks until `keelwright force --abort`.

**Cause.** Two fixes met. Since [time-2](time-2-one-hung-handler-shut-its-service-out.md), a hung handler does not keep its epoch from being settled. Since [core-3](core-3-a-store-discarded-a-commit-that-had-expired.md), a part that is held in a settled epoch is taken to come from a restored store.
And `Store` let a `Prepare` look at the floor only before its handler.

**Fix.** In the store's contract: after a handler that took over a second, `Prepare` looks at the floor again, unless `Held` has been listing the part. So no part comes to be held long after its epoch was settled.
The PostgreSQL store did not do that, and relied on eviction, which a replica that is cut off from the acceptors never asks for. The other stores and the agent's guide did already.

**Tests.** In the conformance suite, "a slow handler's part is not held once a review has passed it over", which the PostgreSQL store failed. `keelwright conform` has a case like it.
The store of `TestAHandlerThatReturnsAfterTheRetentionNeedsNoOperator` (`internal/protocol`) now keeps the contract; one that does not can still need an operator.

**Cost.** One more inspection in PostgreSQL, after a slow handler only.

**Rejected.** To discard whatever is held below the store's own floor would need floors that never pass a held part. A mistake there would discard a commit, where this one only kept a lock.
