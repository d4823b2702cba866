# join-17. What a store's handler did with its context survived an abort

**How it showed.** Found by looking for siblings of join-8. Under `Commit` and `Exec`, a handler made a joined call, or wrote through `OpenDB`, and then declined. Both were kept.

**Cause.** Only a step's context showed that it belonged to a transaction.

**Fix.** Every prepare's context has the mark of join-4.

**Tests.** `TestWhatAStoresHandlerDoesWithItsContextAbortsWithTheTransaction` (`verify/e2e/middleware`).

**Cost.** A handler that only reads from another service must use a plain client for that.
